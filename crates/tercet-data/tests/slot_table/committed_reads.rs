//! The committed view shows exactly the state at the commit LSN.

use std::collections::VecDeque;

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
