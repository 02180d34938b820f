//! Finds large keys from the run directories and the memtable, mostly without reading the disk.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use tercet_data::effect::{EffectClass, Opcode};
use tercet_log::HashRange;
use tercet_log::message::ReadItem;

use super::output::ItemOutput;
use super::scan::WholeSnapshot;
use super::{ScanRequest, Scanner};
use crate::error::Result;
use crate::fs::FileSystem;
use crate::run::{FilterEntry, KeyContent};
use crate::selection::Selection;

/// The size of a key's unflushed members is estimated from one member in this many.
const MEMBER_SAMPLING_FACTOR: u64 = 64;
const MIN_SAMPLED_MEMBER_COUNT: usize = 32;
/// Indexing more records than this would delay a listing by over a few milliseconds.
const MAX_LISTING_INDEX_BYTES: u64 = 4 << 20;

impl<F: FileSystem> Scanner<F> {
    /// Emits a `LargeKey` item for each key whose estimated size exceeds `min_key_bytes`, then
    /// `SlotSize` and `SnapshotEnd`. A key's parts below 16 blocks in a section are not counted,
    /// and a key with a small share of a large memtable can be missed.
    pub fn list_large_keys(
        &mut self,
        request: ScanRequest<'_>,
        min_key_bytes: u64,
        emit: &mut dyn FnMut(ReadItem) -> ControlFlow<()>,
    ) -> Result<()> {
        let snapshot = self.engine.create_snapshot(&request, |data| data.sections().to_vec())?;
        let request = ScanRequest { max_key_bytes: Some(min_key_bytes), ..request };
        let mut output = ItemOutput::new(&request, emit);
        let mut slot_bytes = snapshot.memtable.count_bytes(snapshot.lsn);
        // Upper estimates of each hash's size, and the name if it is known.
        let mut candidates = BTreeMap::<u64, (u64, Option<&[u8]>)>::new();
        let mut add_candidate = |hash, byte_count, name| {
            let candidate = candidates.entry(hash).or_default();
            *candidate = (candidate.0 + byte_count, candidate.1.or(name));
        };
        if slot_bytes >= min_key_bytes / 4 {
            for ((hash, name), byte_count) in snapshot.memtable.sample_key_sizes() {
                add_candidate(hash, byte_count, Some(name));
            }
        }
        for contents in snapshot.sections.iter().map(|section| section.contents()) {
            slot_bytes += contents.uncompressed_bytes;
            for key in &contents.large_keys {
                add_candidate(key.hash, key.byte_count, key.name.as_deref());
            }
        }
        candidates.retain(|_, &mut (byte_count, _)| byte_count > min_key_bytes);
        let can_search = snapshot.memtable.count_unindexed_bytes() <= MAX_LISTING_INDEX_BYTES;
        for (key_hash, (byte_count, name)) in candidates {
            match name {
                Some(key) if can_search => {
                    let selection = Selection::Key { key_hash, key, member_range: HashRange::ALL };
                    self.report_large_key(&snapshot, selection, &mut output)?;
                }
                Some(key) => output.emit_large_key(key, byte_count),
                None => {
                    let selection = Selection::Range(HashRange { first: key_hash, last: key_hash });
                    let mut add_item = |item| {
                        if let ReadItem::LargeKey { key, estimated_bytes, .. } = item {
                            output.emit_large_key(&key, estimated_bytes);
                        }
                        ControlFlow::Continue(())
                    };
                    self.read_snapshot(
                        &snapshot,
                        selection,
                        &mut ItemOutput::new(&request, &mut add_item),
                    )?;
                }
            }
        }
        output.emit_item(ReadItem::SlotSize { slot: request.slot, estimated_bytes: slot_bytes });
        output.finish(snapshot.lsn, snapshot.history.clone());
        Ok(())
    }

    /// Emits `LargeKey` if `selection` is a key whose estimated size exceeds the limit of `output`.
    /// Returns whether it did.
    pub(super) fn report_large_key(
        &mut self,
        snapshot: &WholeSnapshot<F>,
        selection: Selection<'_>,
        output: &mut ItemOutput<'_>,
    ) -> Result<bool> {
        let Selection::Key { key_hash, key, .. } = selection else { return Ok(false) };
        let large_keys = (snapshot.sections.iter())
            .filter_map(|section| section.contents().find_large_key(key_hash, key));
        let max_flushed_bytes: u64 = large_keys.map(|large_key| large_key.byte_count).sum();
        if !output.exceeds_limit(max_flushed_bytes + snapshot.memtable.count_bytes(snapshot.lsn)) {
            return Ok(false);
        }
        let (mut key_bytes, is_replaced) = estimate_unflushed_bytes(snapshot, key_hash, key)?;
        if !is_replaced && output.exceeds_limit(key_bytes + max_flushed_bytes) {
            key_bytes += self.estimate_flushed_bytes(snapshot, key_hash, key)?;
        }
        let is_large = output.exceeds_limit(key_bytes);
        if is_large {
            output.emit_large_key(key, output.scale_estimate(key_bytes));
        }
        Ok(is_large)
    }

    /// Sums the key's large parts since its last replacement.
    fn estimate_flushed_bytes(
        &mut self,
        snapshot: &WholeSnapshot<F>,
        key_hash: u64,
        key: &[u8],
    ) -> Result<u64> {
        let replacement = FilterEntry::for_key(key_hash, KeyContent::Replacement);
        let selection = Selection::Key { key_hash, key, member_range: HashRange::ALL };
        let mut key_bytes = 0;
        for section in snapshot.sections.iter().rev() {
            let large_key = section.contents().find_large_key(key_hash, key);
            key_bytes += large_key.map_or(0, |large_key| large_key.byte_count);
            let has_replacement = match large_key.filter(|large_key| large_key.name.is_some()) {
                Some(large_key) => large_key.has_replacement,
                None if section.base_lsn > 0 && section.may_contain(key_hash, replacement) => {
                    let cursor =
                        self.pool.open(section.clone(), selection).inspect_err(|error| {
                            self.engine.shared.record_slot_error(
                                section.slot,
                                section.generation,
                                error,
                            );
                        })?;
                    cursor
                        .head()
                        .is_some_and(|head| head.opcode.class() == EffectClass::Replacement)
                }
                None => false,
            };
            if has_replacement {
                break;
            }
        }
        Ok(key_bytes)
    }
}

/// Returns the size of the key's unflushed effects, and whether they supersede the sections. Each
/// member counts once, and a few members not at all.
fn estimate_unflushed_bytes<F: FileSystem>(
    snapshot: &WholeSnapshot<F>,
    key_hash: u64,
    key: &[u8],
) -> Result<(u64, bool)> {
    let member_range = HashRange { first: 0, last: u64::MAX / MEMBER_SAMPLING_FACTOR };
    let sorted = (snapshot.memtable)
        .sort_effects(snapshot.lsn, Selection::Key { key_hash, key, member_range })
        .map_err(|error| error.into_engine_error(snapshot.slot))?;
    let (mut key_level_bytes, mut member_bytes, mut member_count) = (0, 0, 0);
    let mut previous_member = None;
    for effect in sorted.iterate_effects().filter(|effect| effect.opcode != Opcode::Delete) {
        if effect.member.is_none() {
            key_level_bytes += effect.encoded.len() as u64;
        } else if std::mem::replace(&mut previous_member, effect.member) != effect.member {
            member_bytes += effect.encoded.len() as u64 * MEMBER_SAMPLING_FACTOR;
            member_count += 1;
        }
    }
    member_bytes *= u64::from(member_count >= MIN_SAMPLED_MEMBER_COUNT);
    Ok((key_level_bytes + member_bytes, sorted.is_complete))
}
