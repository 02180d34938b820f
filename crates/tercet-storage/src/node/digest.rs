//! Digests of a slot's contents, which reveal differences that checksums cannot.
//!
//! Replicas fold effects at different times, so a digest covers values, not their encoding. A busy
//! slot is never at one LSN on two replicas, so a digest has buckets by key hash, and a comparison
//! skips the buckets written between the two LSNs.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use tercet_data::effect::{Effect, EffectClass, EffectEncoder, Opcode, decode_effects};
use tercet_data::stream::StreamId;
use tercet_data::{EffectError, KeyHasher, SlotTable, ValueView};
use tercet_engine::Selection;
use tercet_engine::fs::FileSystem;
use tercet_log::message::{ReadClass, ReadItem, ReadOperation, ReadRequest, ReadTarget};
use tercet_log::{Lsn, Slot};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::StorageNode;
use super::read::admit_unchecked_scan;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotDigest {
    lsn: Lsn,
    /// Sums of hashes. An empty bucket is omitted.
    buckets: BTreeMap<u8, u64>,
}

/// Only digests of one scope are comparable.
#[derive(Clone, Copy, PartialEq)]
pub enum DigestScope {
    /// What cluster version 4 compares: of a stream's consumer groups, only the names.
    WithoutConsumers,
    Complete,
}

fn select_bucket(key_hash: u64) -> u8 {
    (key_hash >> 56) as u8
}

/// Consumes the effects of a scan. Member updates are hashed as they pass, so a large sorted set
/// needs no memory.
struct DigestBuilder {
    scope: DigestScope,
    buckets: BTreeMap<u8, u64>,
    key: Option<(u64, Vec<u8>)>,
    /// Holds the result of the current key's replacement and deltas.
    table: SlotTable,
    /// The hashes of that value's members, which member updates can supersede.
    base_members: BTreeMap<Vec<u8>, u64>,
}

impl DigestBuilder {
    fn new(hasher: KeyHasher, scope: DigestScope) -> Self {
        let (buckets, key, base_members) = Default::default();
        Self { scope, buckets, key, table: SlotTable::new(hasher), base_members }
    }

    fn add_hash(&mut self, key_hash: u64, hash: u64) {
        let sum = self.buckets.entry(select_bucket(key_hash)).or_default();
        *sum = sum.wrapping_add(hash);
    }

    fn add_effects(&mut self, effects: &[u8]) -> Result<(), EffectError> {
        decode_effects(effects).try_for_each(|effect| self.add_effect(effect?))
    }

    fn add_effect(&mut self, effect: Effect<'_>) -> Result<(), EffectError> {
        if self.key.as_ref().is_none_or(|(_, key)| key != effect.key) {
            self.finish_key();
            self.key = Some((effect.key_hash, effect.key.to_vec()));
        }
        let Some(member) = effect.member else { return self.table.apply_effect(effect) };
        self.hash_base_value();
        self.base_members.remove(member);
        if effect.opcode != Opcode::RemoveMember {
            self.add_hash(effect.key_hash, xxh3_64(effect.encoded));
        }
        Ok(())
    }

    /// Moves the value out of `table`. Each member is hashed as the update that would add it.
    fn hash_base_value(&mut self) {
        let Some((key_hash, ref key)) = self.key else { return };
        let mut unused_effects = Vec::new();
        let mut transaction = self.table.begin(0, &mut unused_effects);
        let Ok(Some(metadata)) = transaction.get_metadata(key) else { return };
        let mut hash = key_hash ^ metadata.deadline_ms.unwrap_or(0);
        let mut add_bytes = |bytes: &[u8]| hash = xxh3_64_with_seed(bytes, hash);
        add_bytes(metadata.value_type.name().as_bytes());
        let mut encoded = Vec::new();
        let mut add_member = |member: &[u8], encode: &dyn Fn(&mut EffectEncoder<'_>)| {
            encoded.clear();
            encode(&mut EffectEncoder::new(&mut encoded, key_hash, key));
            self.base_members.insert(member.to_vec(), xxh3_64(&encoded));
        };
        match transaction.get_value(key).ok().flatten().expect("the key has metadata") {
            ValueView::String(value) => add_bytes(value),
            ValueView::List(list) => list.iter().for_each(add_bytes),
            ValueView::Hash(map) => map.iter().for_each(|(field, value)| {
                add_member(field, &|encoder| {
                    encoder.set_field(field, value, map.get_deadline(field))
                });
            }),
            ValueView::Set(set) => set
                .iter()
                .for_each(|member| add_member(member, &|encoder| encoder.add_member(member))),
            ValueView::SortedSet(set) => set.iter().for_each(|(member, score)| {
                add_member(member, &|encoder| encoder.set_score(member, score));
            }),
            ValueView::Stream(stream) => {
                for entry in stream.iter_from(StreamId::default()) {
                    add_bytes(&entry.id.milliseconds.to_le_bytes());
                    add_bytes(&entry.id.sequence.to_le_bytes());
                    entry
                        .iter_fields()
                        .flat_map(|(field, value)| [field, value])
                        .for_each(&mut add_bytes);
                }
                match self.scope {
                    DigestScope::Complete => stream.encode_groups_as_deltas(add_bytes),
                    _ => stream.get_groups().keys().for_each(|name| add_bytes(name)),
                }
            }
        }
        transaction.delete(key).expect("the key is resident");
        drop(transaction);
        self.table.take_garbage();
        self.add_hash(key_hash, hash);
    }

    fn finish_key(&mut self) {
        self.hash_base_value();
        if let Some((key_hash, _)) = self.key.take() {
            let hashes = std::mem::take(&mut self.base_members).into_values();
            self.add_hash(key_hash, hashes.fold(0, u64::wrapping_add));
        }
    }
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

    /// Returns `None` if the replica cannot serve the slot. `pace` is called with the bytes read.
    pub fn compute_digest(
        &self,
        slot: Slot,
        scope: DigestScope,
        pace: &mut dyn FnMut(usize),
    ) -> Option<SlotDigest> {
        let (mut builder, mut snapshot_lsn) = (DigestBuilder::new(self.hasher, scope), None);
        let target = ReadTarget { slot, owner_epoch: None, min_lsn: 0 };
        let scan = admit_unchecked_scan(&mut self.lock_replica(), &target, Selection::ALL).ok()?;
        let mut visit_item = |item| match item {
            ReadItem::Effects { effects, .. } => {
                pace(effects.len());
                let result = builder.add_effects(&effects);
                result
                    .inspect_err(|error| tracing::error!(slot, %error, "cannot compute a digest"))
                    .ok()
            }
            ReadItem::SnapshotEnd { lsn, .. } => {
                snapshot_lsn = Some(lsn);
                Some(())
            }
            _ => None,
        };
        let emit =
            &mut |item| visit_item(item).map_or(ControlFlow::Break(()), ControlFlow::Continue);
        self.engine.create_scanner(Default::default()).scan(scan, emit).ok()?;
        builder.finish_key();
        Some(SlotDigest { lsn: snapshot_lsn?, buckets: builder.buckets })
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
    use std::sync::Arc;

    use tercet_cluster::{ClusterId, Owner, Placement, Topology};
    use tercet_log::durable::LogWrite;
    use tercet_log::{
        Epoch, Incarnation, NodeId, Record, RecordHeader, RecordKind, SlotRange, Time,
    };
    use tercet_simdisk::{SimulatedDisk, SimulatedFileSystem};

    use super::*;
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
        let placement = Placement {
            replicas: [1, 2, 3].map(NodeId),
            replica_change: None,
            assigned_owner: Owner { node: NodeId(4), incarnation: Incarnation(1), epoch: Epoch(1) },
            advertised_owner: None,
            handoff: None,
            preferred_node: NodeId(4),
        };
        let slots = Arc::new(vec![(SlotRange::ALL, placement)].try_into().unwrap());
        StorageNode::start(disk, NodeId(1), &Topology { slots, ..Topology::default() }, Time(0)).0
    }

    #[test]
    fn comparison_ignores_only_keys_written_between_lsns() {
        let newer = create_node(&[("cold", "1"), ("hot", "1"), ("hot", "2")]);
        for (cold_value, expected) in [("1", true), ("wrong", false)] {
            let older = create_node(&[("cold", cold_value), ("hot", "1")]);
            let digests = [&newer, &older]
                .map(|node| node.compute_digest(0, DigestScope::Complete, &mut drop).unwrap());
            assert_eq!(newer.compare_digests(0, digests.clone()), Some(expected));
            assert_eq!(older.compare_digests(0, digests), None);
        }
    }

    #[test]
    fn slot_is_replaced_only_if_both_peers_agree_against_it() {
        for (peer_values, expected) in
            [(["b", "b"], true), (["b", "a"], false), (["b", "c"], false)]
        {
            let compute_digest = |value| {
                create_node(&[("key", value)])
                    .compute_digest(0, DigestScope::Complete, &mut drop)
                    .unwrap()
            };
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

    fn compute_buckets(effects: &[u8]) -> BTreeMap<u8, u64> {
        let mut builder = DigestBuilder::new(KeyHasher::new(1), DigestScope::Complete);
        builder.add_effects(effects).unwrap();
        builder.finish_key();
        builder.buckets
    }

    #[test]
    fn digest_depends_on_value_and_not_on_encoding() {
        let hasher = KeyHasher::new(1);
        let encode_updates = |score| {
            let mut effects = Vec::new();
            let mut encoder = EffectEncoder::new(&mut effects, hasher.hash_key(b"key"), b"key");
            encoder.put_empty_value(Opcode::PutSortedSet, None);
            encoder.set_score(b"kept", 1.0);
            encoder.set_score(b"changed", score);
            effects
        };
        let (mut table, mut source_effects, mut packed) =
            (SlotTable::new(hasher), Vec::new(), Vec::new());
        for member in [b"kept".as_slice(), b"changed", b"removed"] {
            table
                .begin(0, &mut source_effects)
                .write_sorted_set(b"source")
                .unwrap()
                .insert(member, 1.0);
        }
        table.begin(0, &mut packed).copy(b"source", b"key").unwrap();
        let mut encoder = EffectEncoder::new(&mut packed, hasher.hash_key(b"key"), b"key");
        encoder.set_score(b"changed", 2.0);
        encoder.remove_member(b"removed");

        assert_eq!(compute_buckets(&packed), compute_buckets(&encode_updates(2.0)));
        assert_ne!(compute_buckets(&packed), compute_buckets(&encode_updates(3.0)));
    }
}
