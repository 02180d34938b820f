//! Digests of a slot's contents, which reveal differences that checksums cannot.
//!
//! A busy slot is never at one LSN on two replicas, so a digest has buckets by key hash, and a comparison
//! skips the buckets written between the two LSNs.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use tercet_data::effect::{DigestBuilder, EffectClass, decode_effects};
use tercet_engine::fs::FileSystem;
use tercet_engine::{ComparedState, Pacer, ScanRequest, ScanSnapshot, Scanner};
use tercet_log::message::{
    ReadClass, ReadItem, ReadOperation, ReadRequest, ReadSelection, ReadTarget,
};
use tercet_log::{LogPosition, Lsn, Slot};

use super::StorageNode;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotDigest {
    lsn: Lsn,
    /// Sums of hashes. An empty bucket is omitted.
    buckets: BTreeMap<u8, u64>,
}

fn select_bucket(key_hash: u64) -> u8 {
    (key_hash >> 56) as u8
}

/// Calls `visit` with the hash and the digest of each key. Returns `None` unless it has visited all.
fn visit_key_digests<F: FileSystem>(
    scanner: &mut Scanner<F>,
    snapshot: ScanSnapshot<F>,
    scan: ScanRequest<'_>,
    mut visit: impl FnMut(u64, u64),
) -> Option<()> {
    let (mut builder, mut is_complete) = (DigestBuilder::new(0..=u64::MAX), false);
    let result = scanner.scan_snapshot(snapshot, scan, &mut |item| {
        match item {
            ReadItem::Effects { slot, effects } => {
                if let Err(error) = builder.add_effects(&effects) {
                    tracing::error!(slot, %error, "cannot compute a digest");
                    return ControlFlow::Break(());
                }
            }
            ReadItem::SnapshotEnd { .. } => {
                builder.finish_key();
                is_complete = true;
            }
            _ => return ControlFlow::Break(()),
        }
        builder.drain_digests().for_each(|(key_hash, digest)| visit(key_hash, digest));
        ControlFlow::Continue(())
    });
    result.ok().filter(|()| is_complete)
}

impl<F: FileSystem> StorageNode<F> {
    /// Answers `operation` locally. `visit_item` returns `None` to end the read.
    fn visit_items(
        &self,
        operation: ReadOperation,
        mut visit_item: impl FnMut(ReadItem) -> Option<()>,
    ) {
        let request = ReadRequest {
            request_id: 0,
            storage_node: self.id,
            class: ReadClass::Maintenance,
            operation,
        };
        self.serve_read(&request, &mut |response| {
            let result = response.items.into_iter().try_for_each(&mut visit_item);
            result.map_or(ControlFlow::Break(()), ControlFlow::Continue)
        });
    }

    /// Returns `None` if the replica cannot serve the slot.
    pub fn compute_digest(&self, slot: Slot, pacer: Pacer) -> Option<SlotDigest> {
        let target = ReadTarget { slot, owner_epoch: None, min_lsn: 0 };
        let commit_lsn = self.lock_replica().admit_read(&target).ok()?;
        let scan = self.build_scan(slot, commit_lsn, const { &ReadSelection::ALL });
        let mut scanner = self.engine.create_scanner(pacer);
        scanner.plan_slots([slot].into_iter());
        let (snapshot, mut buckets) = (scanner.open_snapshot(&scan).ok()?, BTreeMap::new());
        let lsn = snapshot.lsn();
        visit_key_digests(&mut scanner, snapshot, scan, |key_hash, digest| {
            let sum: &mut u64 = buckets.entry(select_bucket(key_hash)).or_default();
            *sum = sum.wrapping_add(digest);
        })?;
        Some(SlotDigest { lsn, buckets })
    }

    /// For each of `positions`, which are committed, returns the sum of the digests of the slot's keys
    /// there, and the state that a peer with the same sum confirms. A result is `None` if this replica
    /// lacks that state, or disputes it.
    pub fn sum_digests(
        &self,
        positions: &[(Slot, LogPosition)],
        pacer: Pacer,
    ) -> Vec<Option<(u64, ComparedState)>> {
        let mut scanner = self.engine.create_scanner(pacer.clone());
        scanner.plan_slots(positions.iter().map(|&(slot, _)| slot));
        let sum_slot = |&(slot, position): &(Slot, LogPosition)| {
            pacer.pace_work(0).ok()?;
            let mut replica = self.lock_replica();
            replica.admit_position(slot, position).ok().filter(|()| !replica.is_disputed(slot))?;
            drop(replica);
            let scan = self.build_scan(slot, position.lsn, const { &ReadSelection::ALL });
            let scan = ScanRequest { max_lsn: position.lsn, ..scan };
            let snapshot = scanner.open_snapshot(&scan).ok();
            let snapshot = snapshot.filter(|snapshot| snapshot.lsn() == position.lsn)?;
            let (mut sum, state) = (0_u64, snapshot.get_compared_state());
            visit_key_digests(&mut scanner, snapshot, scan, |_, digest| {
                sum = sum.wrapping_add(digest);
            })?;
            Some((sum, state))
        };
        positions.iter().map(sum_slot).collect()
    }

    /// Returns whether two digests of `slot` agree, or `None` if this replica's log lacks records
    /// between their LSNs.
    pub fn compare_digests(&self, slot: Slot, mut digests: [SlotDigest; 2]) -> Option<bool> {
        digests.sort_by_key(|digest| digest.lsn);
        let [mut older, mut newer] = digests;
        if older.lsn < newer.lsn {
            let starts = vec![(slot, older.lsn + 1)];
            self.visit_items(ReadOperation::ReadLog { starts, committed_only: true }, |item| {
                let ReadItem::Records(batch) = item else { return None };
                for record in batch.decode() {
                    let record = record.ok().filter(|record| record.header().lsn <= newer.lsn)?;
                    for effect in decode_effects(record.payload()) {
                        let effect = effect.ok()?;
                        for buckets in [&mut older.buckets, &mut newer.buckets] {
                            buckets.remove(&select_bucket(effect.key_hash));
                            if effect.class() == EffectClass::Clear {
                                buckets.clear();
                            }
                        }
                    }
                    older.lsn = record.header().lsn;
                }
                Some(())
            });
        }
        (older.lsn == newer.lsn).then(|| older == newer)
    }

    /// Decides on a slot whose `local` digest differs from the first of `peers`. Its contents are not
    /// served unless the second confirms them, and are replaced by a snapshot if both peers agree.
    /// Returns whether they are replaced.
    pub fn resolve_difference(
        &self,
        slot: Slot,
        local: &SlotDigest,
        peers: (SlotDigest, Option<SlotDigest>),
    ) -> bool {
        let compare =
            |digest: &SlotDigest| self.compare_digests(slot, [digest.clone(), peers.1.clone()?]);
        let is_confirmed = compare(local);
        let is_outvoted = is_confirmed == Some(false) && compare(&peers.0) == Some(true);
        let mut replica = self.lock_replica();
        replica.set_disputed(slot, is_confirmed != Some(true));
        if is_outvoted {
            replica.handle_corrupt_slot(slot);
        }
        is_outvoted
    }
}

#[cfg(test)]
mod tests {
    use tercet_cluster::ClusterId;
    use tercet_data::KeyHasher;
    use tercet_data::effect::EffectEncoder;
    use tercet_log::durable::LogWrite;
    use tercet_log::{Epoch, Record, RecordHeader, RecordKind, Time};
    use tercet_simdisk::{SimulatedDisk, SimulatedFileSystem};

    use super::*;
    use crate::node::recovery_tests::start_member;
    use crate::node::{NodeOptions, RecoveredDisk};

    /// A replica whose slot 0 has one committed record for each key and value of `writes`.
    fn create_node(writes: &[(&str, &str)]) -> StorageNode<SimulatedFileSystem> {
        let mut disk =
            RecoveredDisk::open(SimulatedDisk::new(0).mount(), NodeOptions::default(), 0).unwrap();
        disk.start_boot(ClusterId(1), None).unwrap();
        let mut header = RecordHeader {
            slot: 0,
            epoch: Epoch(1),
            lsn: 1,
            kind: RecordKind::EpochStart,
            timestamp_ms: 0,
        };
        disk.writer.write(&[LogWrite::Append(Record::new(header, &[]))]).unwrap();
        for (key, value) in writes {
            let (mut effects, key) = (Vec::new(), key.as_bytes());
            EffectEncoder::new(&mut effects, KeyHasher::new(0).hash_key(key), key)
                .put_string(value.as_bytes(), None);
            (header.lsn, header.kind) = (header.lsn + 1, RecordKind::Effects);
            let commit = LogWrite::Commit { slot: 0, lsn: header.lsn };
            disk.writer.write(&[LogWrite::Append(Record::new(header, &effects)), commit]).unwrap();
        }
        start_member(disk)
    }

    #[test]
    fn comparison_ignores_only_keys_written_between_lsns() {
        let newer = create_node(&[("cold", "1"), ("hot", "1"), ("hot", "2")]);
        for (cold_value, expected) in [("1", true), ("wrong", false)] {
            let older = create_node(&[("cold", cold_value), ("hot", "1")]);
            let digests =
                [&newer, &older].map(|node| node.compute_digest(0, Pacer::default()).unwrap());
            assert_eq!(newer.compare_digests(0, digests.clone()), Some(expected));
            assert_eq!(older.compare_digests(0, digests), None);
        }
    }

    #[test]
    fn sum_covers_the_requested_position_of_an_undisputed_slot() {
        let compute_sum = |node: &StorageNode<_>, lsn| {
            let positions = [(0, LogPosition { epoch: Epoch(1), lsn })];
            node.sum_digests(&positions, Pacer::default()).remove(0).map(|(sum, _)| sum)
        };
        let [older, newer, swapped] = [
            &[("a", "1"), ("b", "2")][..],
            &[("a", "1"), ("b", "2"), ("b", "3")],
            &[("a", "2"), ("b", "1")],
        ]
        .map(create_node);
        let expected = Some(compute_sum(&older, 3).unwrap());
        assert_eq!(compute_sum(&newer, 3), expected);
        assert_ne!(Some(compute_sum(&newer, 4).unwrap()), expected);
        assert_ne!(Some(compute_sum(&swapped, 3).unwrap()), expected);
        assert_eq!(compute_sum(&older, 4), None);
        older.lock_replica().set_disputed(0, true);
        assert_eq!(compute_sum(&older, 3), None);
    }

    #[test]
    fn slot_is_replaced_only_if_both_peers_agree_against_it() {
        for (peer_values, expected) in
            [(["b", "b"], true), (["b", "a"], false), (["b", "c"], false)]
        {
            let compute_digest =
                |value| create_node(&[("key", value)]).compute_digest(0, Pacer::default()).unwrap();
            let node = create_node(&[("key", "a")]);
            let peers = (compute_digest(peer_values[0]), Some(compute_digest(peer_values[1])));
            assert_eq!(node.resolve_difference(0, &compute_digest("a"), peers), expected);
            assert_eq!(node.lock_replica().is_disputed(0), peer_values[1] != "a");
            let requests = node.lock_replica().poll_copy_requests(Time(0));
            let is_scan =
                |request: &ReadRequest| matches!(request.operation, ReadOperation::Scan { .. });
            assert_eq!(requests.iter().any(is_scan), expected);
        }
    }
}
