//! Divides the slots that need a copy into requests.
//!
//! Each peer serves one request of each [`CopyKind`] at a time, so a short gap, on which a takeover may be
//! waiting, never queues behind bulk data. Snapshots have several, because one request waits in turn for a
//! disk read, a core and a disk write (`journal/storage-rebuild.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::catch_up::ActiveCopy;
use super::copy_choice::CopyKind;
use crate::{NodeId, Slot};

const MAX_SNAPSHOT_REQUESTS_PER_PEER: usize = 4;
const MAX_SNAPSHOT_REQUEST_COUNT: usize = 24;
/// The intended size of an answer, which becomes one file. A failure wastes at most that much.
const SNAPSHOT_REQUEST_BYTES: u64 = 64 << 20;
/// On a slow disk an answer is smaller, so that it takes this long. A flush at a source meanwhile outdates
/// the positions that its peer has digested, and moves the slots' later records to the WAL on its disk.
const SNAPSHOT_REQUEST_DURATION: Duration = Duration::from_secs(2);
/// Bounds the number of files if the duration has another cause than the size.
const MIN_SNAPSHOT_REQUEST_BYTES: u64 = 256 << 10;
/// The slots of a first request, and the most by which that number is multiplied in one step.
const SLOT_COUNT_FACTOR: usize = 8;

/// The number of slots whose snapshots should fill one request. One that is too long
/// gets cut off, which wastes all that its two peers have read ahead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct SnapshotSlotCount(pub usize);

impl Default for SnapshotSlotCount {
    fn default() -> Self {
        Self(SLOT_COUNT_FACTOR)
    }
}

impl SnapshotSlotCount {
    pub fn record_answer(&mut self, slot_count: usize, byte_count: u64, duration: Duration) {
        let timely_bytes = byte_count as f64 * SNAPSHOT_REQUEST_DURATION.div_duration_f64(duration);
        let request_bytes =
            (timely_bytes as u64).clamp(MIN_SNAPSHOT_REQUEST_BYTES, SNAPSHOT_REQUEST_BYTES);
        let estimate = request_bytes * slot_count as u64 / byte_count.max(1);
        let max_count = self.0.max(slot_count * SLOT_COUNT_FACTOR);
        self.0 = estimate.clamp(1, max_count as u64) as usize;
    }
}

#[derive(Default)]
struct Lane {
    active_count: usize,
    batches: Vec<BTreeSet<Slot>>,
}

pub(super) struct CopyBatches {
    lanes: BTreeMap<(NodeId, CopyKind), Lane>,
    snapshot_request_count: usize,
    snapshot_slot_count: usize,
    is_disk_full: bool,
}

impl CopyBatches {
    pub fn new(
        active_copies: impl Iterator<Item = (NodeId, CopyKind)>,
        snapshot_slot_count: usize,
        is_disk_full: bool,
    ) -> Self {
        let (mut lanes, mut snapshot_request_count) = (BTreeMap::<_, Lane>::new(), 0);
        for (peer, kind) in active_copies {
            lanes.entry((peer, kind)).or_default().active_count += 1;
            snapshot_request_count += usize::from(kind == CopyKind::Snapshot);
        }
        Self { lanes, snapshot_request_count, snapshot_slot_count, is_disk_full }
    }

    /// Adds `slot` to a request for one of `peers`, unless none has room. Returns whether it did.
    pub fn add_slot(&mut self, slot: Slot, kind: CopyKind, peers: &[NodeId]) -> bool {
        let (max_slot_count, max_request_count) = match kind {
            // The slots' old contents take their space until the installation.
            CopyKind::Snapshot if self.is_disk_full => (self.snapshot_slot_count, 1),
            CopyKind::Snapshot => (self.snapshot_slot_count, MAX_SNAPSHOT_REQUESTS_PER_PEER),
            CopyKind::SlowSnapshot => (1, 1),
            _ => (usize::MAX, 1),
        };
        for &peer in peers {
            let batch = self.lanes.entry((peer, kind)).or_default().batches.last_mut();
            if let Some(batch) = batch.filter(|batch| batch.len() < max_slot_count) {
                batch.insert(slot);
                return true;
            }
        }
        let count_requests = |&peer: &NodeId| {
            let lane = &self.lanes[&(peer, kind)];
            (lane.active_count + lane.batches.len(), peer)
        };
        let Some((request_count, peer)) =
            peers.iter().map(count_requests).min_by_key(|pair| pair.0)
        else {
            return false;
        };
        let is_snapshot = kind == CopyKind::Snapshot;
        if request_count >= max_request_count
            || (is_snapshot && self.snapshot_request_count >= MAX_SNAPSHOT_REQUEST_COUNT)
        {
            return false;
        }
        self.snapshot_request_count += usize::from(is_snapshot);
        self.lanes.entry((peer, kind)).or_default().batches.push(BTreeSet::from([slot]));
        true
    }

    pub fn into_copies(self) -> impl Iterator<Item = ActiveCopy> {
        self.lanes.into_iter().flat_map(|((peer, kind), lane)| {
            lane.batches.into_iter().map(move |slots| ActiveCopy::new(peer, kind, slots))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_answer_shortens_the_next_request_down_to_the_minimum_size() {
        for (slot_bytes, seconds, expected_count) in
            [(1 << 20, 1, 16), (1 << 20, 8, 2), (64 << 10, 60, 4)]
        {
            let mut count = SnapshotSlotCount::default();
            count.record_answer(8, 8 * slot_bytes, Duration::from_secs(seconds));
            assert_eq!(count.0, expected_count);
        }
    }
}
