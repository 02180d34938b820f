//! Combines the histories of recorders whose clocks differ.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};

use crate::history::{History, PartInfo, Timestamp};

/// Converts every time to the reference clock. Time 0 is the start of the last recorder.
///
/// In a slot that several recorders used, each operation is widened by the uncertainty of its
/// recorder's clock, so that no offset can cause a violation. Other slots keep their exact order.
pub fn merge_histories(histories: Vec<History>) -> anyhow::Result<History> {
    let parts = validate_parts(&histories)?;
    let start_time = parts.iter().map(|part| *part.start_time.end()).max().unwrap_or(0);
    let mut recorder_counts = BTreeMap::<u16, usize>::new();
    for &slot in histories.iter().flat_map(|history| &history.slots) {
        *recorder_counts.entry(slot).or_default() += 1;
    }
    let mut addresses: Vec<_> =
        histories.iter().flat_map(|history| history.addresses.clone()).collect();
    addresses.sort_unstable();
    addresses.dedup();
    let mut merged = History {
        start_unix_micros: start_time as u64,
        addresses,
        slots: recorder_counts.keys().copied().collect(),
        load_end_time: Timestamp::MAX,
        ..History::default()
    };
    let mut connection_count = 0;
    for (mut history, part) in histories.into_iter().zip(parts) {
        let min_offset = part.start_time.start() - start_time;
        let max_offset = part.start_time.end() - start_time;
        let find_index = |address| merged.addresses.partition_point(|other| other < address) as u16;
        let node_indexes: Vec<_> = history.addresses.iter().map(find_index).collect();
        let first_connection_id = connection_count;
        for operation in &mut history.operations {
            let is_shared = recorder_counts.get(&operation.group.slot) > Some(&1);
            operation.call_time += min_offset;
            operation.return_time += if is_shared { max_offset } else { min_offset };
            operation.node_index = *(node_indexes.get(usize::from(operation.node_index)))
                .context("an operation's node_index is out of range")?;
            operation.connection_id += first_connection_id;
            connection_count = connection_count.max(operation.connection_id + 1);
        }
        merged.load_end_time = merged.load_end_time.min(history.load_end_time + min_offset);
        merged.operations.append(&mut history.operations);
    }
    Ok(merged)
}

/// Without one part, the reads of its writes would look like violations.
fn validate_parts(histories: &[History]) -> anyhow::Result<Vec<PartInfo>> {
    let parts: Option<Vec<_>> = histories.iter().map(|history| history.part.clone()).collect();
    let parts = parts.context("only histories recorded with --part can be merged")?;
    let first = parts.first().context("there is no history to merge")?;
    ensure!(
        parts.iter().all(|part| (part.run_id, part.count) == (first.run_id, first.count)),
        "the histories differ in --run-id or in the count of --part"
    );
    let mut indexes: Vec<_> = parts.iter().map(|part| part.index).collect();
    indexes.sort_unstable();
    ensure!(
        indexes.iter().copied().eq(0..first.count),
        "expected each of {} parts once, found {indexes:?}",
        first.count
    );
    Ok(parts)
}
