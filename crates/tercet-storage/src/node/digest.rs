//! Digests of a slot's contents, which reveal differences that checksums cannot.
//!
//! A busy slot is never at one LSN on two replicas, so a digest has buckets by key hash, and a comparison
//! skips the buckets written between the two LSNs.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use tercet_data::effect::{DigestBuilder, EffectClass, decode_effects};
use tercet_engine::Pacer;
use tercet_engine::fs::FileSystem;
use tercet_log::message::{
    ReadClass, ReadItem, ReadOperation, ReadRequest, ReadSelection, ReadTarget,
};
use tercet_log::{Lsn, Slot};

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
        let mut builder = DigestBuilder::new(0..=u64::MAX);
        let (mut buckets, mut snapshot_lsn) = (BTreeMap::<u8, u64>::new(), None);
        let target = ReadTarget { slot, owner_epoch: None, min_lsn: 0 };
        let commit_lsn = self.lock_replica().admit_read(&target).ok()?;
        let selection = ReadSelection::ALL;
        let scan = self.build_scan(slot, commit_lsn, &selection);
        let mut visit_item = |item| {
            match item {
                ReadItem::Effects { effects, .. } => {
                    let result = builder.add_effects(&effects);
                    result
                        .inspect_err(
                            |error| tracing::error!(slot, %error, "cannot compute a digest"),
                        )
                        .ok()?;
                }
                ReadItem::SnapshotEnd { lsn, .. } => {
                    builder.finish_key();
                    snapshot_lsn = Some(lsn);
                }
                _ => return None,
            }
            for (key_hash, digest) in builder.drain_digests() {
                let sum = buckets.entry(select_bucket(key_hash)).or_default();
                *sum = sum.wrapping_add(digest);
            }
            Some(())
        };
        let emit =
            &mut |item| visit_item(item).map_or(ControlFlow::Break(()), ControlFlow::Continue);
        let mut scanner = self.engine.create_scanner(pacer);
        scanner.plan_slots([slot].into_iter());
        scanner.scan(scan, emit).ok()?;
        Some(SlotDigest { lsn: snapshot_lsn?, buckets })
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
