//! The committed view shows exactly the state at the commit LSN.

use std::collections::VecDeque;

use tercet_data::stream::{StreamDelta, StreamMetadata};
use tercet_data::{ExpiryUpdate, SlotTable};

use crate::HASHER;
use crate::model::{Model, normalize_model, read_key};
use crate::workload::Workload;

#[test]
fn committed_view_matches_the_model_at_the_commit_lsn() {
    let (mut stale_read_count, mut refused_read_count) = (0, 0);
    for seed in 0..30 {
        let (mut workload, mut table) = (Workload::new(seed), SlotTable::new(HASHER));
        table.enable_versions();
        let (mut committed, mut uncommitted) = (Model::new(), VecDeque::new());
        for lsn in (0..1000).step_by(2) {
            workload.write_record(&mut table);
            table.seal_record(lsn);
            uncommitted.push_back((lsn, workload.model.clone()));
            while uncommitted.len() > workload.draw_index(30) {
                let (commit_lsn, model) = uncommitted.pop_front().unwrap();
                table.advance_commit(commit_lsn);
                committed = model;
            }
            let key = workload.draw_key();
            if !table.can_read_committed(&key, workload.now_ms) {
                refused_read_count += 1;
                continue;
            }
            normalize_model(&mut committed, workload.now_ms);
            let mut effects = Vec::new();
            let mut transaction = table.begin(workload.now_ms, &mut effects);
            transaction.use_committed_view();
            assert!(read_key(&mut transaction, &key).as_ref() == committed.get(&key), "lsn {lsn}");
            table.seal_record(lsn + 1);
            stale_read_count += usize::from(committed.get(&key) != workload.model.get(&key));
        }
        table.advance_commit(1000);
        assert!(!table.has_uncommitted_writes());
    }
    assert!(
        stale_read_count > 2 * refused_read_count,
        "{stale_read_count} stale, {refused_read_count} refused"
    );
}

#[test]
fn uncommitted_renewal_prevents_expiry_at_the_old_deadline() {
    let (mut table, mut effects) = (SlotTable::new(HASHER), Vec::new());
    table.begin(1, &mut effects).set_string(b"session", b"value", ExpiryUpdate::At(100)).unwrap();
    table.enable_versions();
    table.begin(99, &mut effects).set_deadline(b"session", Some(500)).unwrap();
    table.seal_record(1);

    assert!(table.can_read_committed(b"session", 100));
    assert!(!table.can_read_committed(b"session", 101));
    let mut transaction = table.begin(101, &mut effects);
    assert_eq!(transaction.expire_due(10), 0);
    assert_eq!(transaction.get_string(b"session"), Ok(Some(&b"value"[..])));
}

#[test]
fn small_stream_has_a_version_for_each_record() {
    let (mut table, mut effects) = (SlotTable::new(HASHER), Vec::new());
    table.enable_versions();
    for lsn in 1..=3 {
        let delta =
            StreamDelta::SetMetadata(StreamMetadata { added_count: lsn, ..Default::default() });
        table.begin(1, &mut effects).apply_stream_delta(b"stream", &delta.encode()).unwrap();
        table.seal_record(lsn);
    }
    for (commit_lsn, expected) in [(0, None), (1, Some(1)), (2, Some(2)), (3, Some(3))] {
        table.advance_commit(commit_lsn);
        assert!(table.can_read_committed(b"stream", 1));
        let mut transaction = table.begin(1, &mut effects);
        transaction.use_committed_view();
        let stream = transaction.get_stream(b"stream").unwrap();
        assert_eq!(stream.map(|stream| stream.get_metadata().added_count), expected);
    }
}

/// Unlike the random workload, this has few changes relative to the size, and ranges far from
/// both ends.
#[test]
fn busy_leaderboard_and_queue_match_a_replica_at_the_commit_lsn() {
    let (mut workload, mut table) = (Workload::new(0), SlotTable::new(HASHER));
    let (mut replica, mut records) = (SlotTable::new(HASHER), VecDeque::new());
    table.enable_versions();
    for lsn in 0..30_000 {
        let (member, mut effects) = (workload.draw_index(2000).to_le_bytes(), Vec::new());
        let end = [tercet_data::End::Front, tercet_data::End::Back][workload.draw_index(2)];
        let mut transaction = table.begin(1, &mut effects);
        if workload.draw_index(5) == 0 {
            transaction.write_sorted_set(b"scores").unwrap().remove(&member);
            transaction.write_list(b"queue").unwrap().pop(end, 3);
        } else {
            transaction
                .write_sorted_set(b"scores")
                .unwrap()
                .insert(&member, workload.draw_index(300) as f64);
            transaction.write_list(b"queue").unwrap().push(end, &member);
        }
        table.seal_record(lsn);
        records.push_back((lsn, effects));
        while records.len() > workload.draw_index(150) {
            let (commit_lsn, effects) = records.pop_front().unwrap();
            table.advance_commit(commit_lsn);
            replica.apply_effects(&effects).unwrap();
        }

        let start = workload.draw_index(1700);
        let [actual, expected] = [&mut table, &mut replica].map(|table| {
            assert!(
                table.can_read_committed(b"scores", 1) && table.can_read_committed(b"queue", 1)
            );
            let mut effects = Vec::new();
            let mut transaction = table.begin(1, &mut effects);
            transaction.use_committed_view();
            let scores = transaction.get_sorted_set(b"scores").unwrap().map(|set| {
                let elements =
                    set.range(start..start + 10).map(|(member, score)| (member.to_vec(), score));
                // Longer than a window, and compared with the replica's plain iterator.
                let ranks = start.min(set.len())..set.len().min(start + lsn as usize % 600);
                let mut visited = Vec::new();
                set.visit_range(ranks.clone(), end, |batch| visited.extend_from_slice(batch));
                if end == tercet_data::End::Back {
                    visited.reverse();
                }
                assert!(visited.iter().copied().eq(set.range(ranks)), "lsn {lsn}");
                let scores = Vec::from_iter(visited.iter().map(|element| element.1));
                (set.len(), set.get_rank(&member), elements.rev().collect::<Vec<_>>(), scores)
            });
            let queue = transaction.get_list(b"queue").unwrap().map(|list| {
                let ends = list.iter().take(10).chain(list.iter().rev().take(10));
                (list.len(), ends.collect::<Vec<_>>().concat())
            });
            (scores, queue)
        });
        assert_eq!(actual, expected, "lsn {lsn}");
    }
}
