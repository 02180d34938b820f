//! `Scan` and `Fetch`.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use tercet_data::effect::{Effect, EffectClass};
use tercet_log::message::{READ_RESPONSE_BYTES, ReadItem};
use tercet_log::{EpochHistory, HashRange, Lsn, Slot};

use crate::engine::Engine;
use crate::error::{EngineError, Result};
use crate::fs::FileSystem;
use crate::memtable::MemtableSnapshot;
use crate::merge::{MergeOutput, merge_cursors};
use crate::run::{Cursor, CursorPool, Section};
use crate::selection::Selection;
use crate::slot::SlotData;

/// The size of a key's unflushed members is estimated from one member in this many.
const MEMBER_SAMPLING_FACTOR: u64 = 64;
const MIN_SAMPLED_MEMBER_COUNT: usize = 32;

/// Which part of which state of a slot to read.
#[derive(Clone, Copy, Debug)]
pub struct ScanRequest<'a> {
    pub slot: Slot,
    /// The caller knows that the durable records up to this LSN are committed.
    pub commit_lsn: Lsn,
    /// The scan fails with `Behind` if the committed, durable prefix ends before this LSN.
    pub min_lsn: Lsn,
    pub selection: Selection<'a>,
    /// A key that exceeds this size is reported as a `LargeKey` item.
    pub max_key_bytes: Option<u64>,
}

/// Reads slots. It keeps buffers and readahead between calls, so it should be reused, with slots
/// in ascending order. It pins no file between calls.
pub struct Scanner<F: FileSystem> {
    engine: Engine<F>,
    pool: CursorPool,
}

/// A slot's committed state at one LSN.
struct SlotSnapshot<F: FileSystem> {
    slot: Slot,
    generation: u64,
    lsn: Lsn,
    history: EpochHistory,
    memtable: MemtableSnapshot,
    sections: Vec<Section<F>>,
}

impl<F: FileSystem> SlotSnapshot<F> {
    fn new(slot: Slot, data: &mut SlotData<F>, lsn: Lsn) -> Self {
        let mut history = data.state.log.history.clone();
        history.truncate(lsn);
        Self {
            slot,
            generation: data.state.generation,
            lsn,
            history,
            memtable: data.memtable.create_snapshot_for_fetch(),
            sections: data.sections().to_vec(),
        }
    }

    /// Sizes by key hash, from the run directories and, unless it is small, from the memtable.
    fn estimate_key_sizes(&self, min_memtable_bytes: u64) -> Result<BTreeMap<u64, u64>> {
        let mut sizes = BTreeMap::new();
        for &(hash, key_bytes) in
            self.sections.iter().flat_map(|section| &section.contents().large_keys)
        {
            *sizes.entry(hash).or_default() += key_bytes;
        }
        if self.memtable.count_bytes(self.lsn) >= min_memtable_bytes {
            let mut add_effect = |effect: Effect<'_>| {
                let length = effect.encoded.len() as u64;
                if effect.class() == EffectClass::Replacement {
                    sizes.remove(&effect.key_hash);
                    if length < min_memtable_bytes {
                        return;
                    }
                }
                *sizes.entry(effect.key_hash).or_default() += length;
            };
            self.memtable
                .sort_effects(self.lsn, Selection::ALL)
                .and_then(|sorted| sorted.reduce(&mut add_effect))
                .map_err(|error| EngineError::invalid_effects(self.slot, error))?;
        }
        Ok(sizes)
    }

    /// The reduced size of the key's unflushed member updates, or 0 if there are few.
    fn estimate_unflushed_bytes(&self, key_hash: u64, key: &[u8]) -> Result<u64> {
        let member_range = HashRange { first: 0, last: u64::MAX / MEMBER_SAMPLING_FACTOR };
        let (mut member_count, mut key_bytes) = (0, 0);
        let mut add_effect = |effect: Effect<'_>| {
            if effect.member.is_some() {
                member_count += 1;
                key_bytes += effect.encoded.len() as u64 * MEMBER_SAMPLING_FACTOR;
            }
        };
        self.memtable
            .sort_effects(self.lsn, Selection::Key { key_hash, key, member_range })
            .and_then(|sorted| sorted.reduce(&mut add_effect))
            .map_err(|error| EngineError::invalid_effects(self.slot, error))?;
        Ok(if member_count < MIN_SAMPLED_MEMBER_COUNT { 0 } else { key_bytes })
    }
}

impl<F: FileSystem> Engine<F> {
    pub fn create_scanner(&self) -> Scanner<F> {
        Scanner { engine: self.clone(), pool: CursorPool::default() }
    }

    /// A scanner that takes turns with the other bulk scanners to read the disk.
    pub fn create_bulk_scanner(&self) -> Scanner<F> {
        let mut scanner = self.create_scanner();
        scanner.pool.limiter = Some(self.shared.scan_limiter.clone());
        scanner
    }
}

impl<F: FileSystem> Scanner<F> {
    /// Emits `Effects` and `LargeKey` items, then `SnapshotEnd`. After an error, the items emitted
    /// so far are void. If `emit` returns `Break`, the scan ends with `Ok`.
    pub fn scan(
        &mut self,
        request: ScanRequest<'_>,
        emit: &mut dyn FnMut(ReadItem) -> ControlFlow<()>,
    ) -> Result<()> {
        self.scan_snapshot(request, None, emit)
    }

    /// Like `scan`, but only of the keys whose estimated size exceeds `min_key_bytes`. A slot
    /// without such keys costs no I/O. A key's parts below 16 blocks in a section are not counted.
    pub fn scan_large_keys(
        &mut self,
        request: ScanRequest<'_>,
        min_key_bytes: u64,
        emit: &mut dyn FnMut(ReadItem) -> ControlFlow<()>,
    ) -> Result<()> {
        self.scan_snapshot(request, Some(min_key_bytes), emit)
    }

    fn scan_snapshot(
        &mut self,
        request: ScanRequest<'_>,
        min_key_bytes: Option<u64>,
        emit: &mut dyn FnMut(ReadItem) -> ControlFlow<()>,
    ) -> Result<()> {
        let ScanRequest { slot, min_lsn, selection, max_key_bytes, .. } = request;
        let snapshot = {
            let mut data = self.engine.shared.slots.lock(slot);
            let commit_lsn =
                request.commit_lsn.clamp(data.state.log.commit_lsn, data.state.log.last_lsn);
            if commit_lsn < min_lsn {
                return Err(EngineError::Behind { slot, commit_lsn, min_lsn });
            }
            SlotSnapshot::new(slot, &mut data, commit_lsn)
        };
        let member_range = selection.member_range();
        let mut output = ItemOutput {
            slot,
            max_key_bytes,
            member_fraction: member_range.last.saturating_sub(member_range.first) as f64
                / u64::MAX as f64,
            effects: Vec::new(),
            key_offset: None,
            emit,
            flow: ControlFlow::Continue(()),
        };
        if let Some(min_key_bytes) = min_key_bytes {
            for (hash, key_bytes) in snapshot.estimate_key_sizes(min_key_bytes / 4)? {
                if key_bytes > min_key_bytes && selection.key_range().contains(hash) {
                    let selection = Selection::Range(HashRange { first: hash, last: hash });
                    self.read_snapshot(&snapshot, selection, &mut output)?;
                }
            }
            let sections = snapshot.sections.iter();
            let estimated_bytes = snapshot.memtable.count_bytes(snapshot.lsn)
                + sections.map(|section| section.contents().uncompressed_bytes).sum::<u64>();
            output.emit_effects();
            output.emit_item(ReadItem::SlotSize { slot, estimated_bytes });
        } else if !self.report_large_key(&snapshot, selection, &mut output)? {
            self.read_snapshot(&snapshot, selection, &mut output)?;
        }
        output.emit_effects();
        output.emit_item(ReadItem::SnapshotEnd {
            slot,
            lsn: snapshot.lsn,
            history: snapshot.history,
        });
        Ok(())
    }

    /// Answers a fetch with `LargeKey` if the key's estimated size exceeds `max_key_bytes`, without
    /// sorting all its unflushed member updates. Returns whether it did.
    fn report_large_key(
        &mut self,
        snapshot: &SlotSnapshot<F>,
        selection: Selection<'_>,
        output: &mut ItemOutput<'_>,
    ) -> Result<bool> {
        let (Selection::Key { key_hash, key, .. }, Some(max_key_bytes)) =
            (selection, output.max_key_bytes)
        else {
            return Ok(false);
        };
        let exceeds_limit = |key_bytes| output.scale_estimate(key_bytes) > max_key_bytes;
        let unflushed_bytes = match exceeds_limit(snapshot.memtable.count_bytes(snapshot.lsn)) {
            true => snapshot.estimate_unflushed_bytes(key_hash, key)?,
            false => 0,
        };
        let sizes = snapshot
            .sections
            .iter()
            .filter_map(|section| section.contents().find_large_key_bytes(key_hash));
        if !exceeds_limit(unflushed_bytes + sizes.sum::<u64>()) {
            return Ok(false);
        }
        // The key-level effects determine which of those sections a replacement supersedes.
        let member_range = HashRange { first: 0, last: 0 };
        let mut estimate = SizeEstimate(0);
        self.read_snapshot(
            snapshot,
            Selection::Key { key_hash, key, member_range },
            &mut estimate,
        )?;
        Ok(!output.start_key(key, unflushed_bytes + estimate.0))
    }

    fn read_snapshot(
        &mut self,
        snapshot: &SlotSnapshot<F>,
        selection: Selection<'_>,
        output: &mut impl MergeOutput,
    ) -> Result<()> {
        let result = self.open_cursors(snapshot, selection).and_then(|mut cursors| {
            let result = merge_cursors(snapshot.slot, &mut cursors, selection, true, output);
            cursors.into_iter().for_each(|cursor| self.pool.release(cursor));
            result
        });
        result.map(drop).inspect_err(|error| {
            self.engine.shared.record_slot_error(snapshot.slot, snapshot.generation, error);
        })
    }

    /// Returns cursors, oldest first, on the sources that are not wholly superseded.
    fn open_cursors(
        &mut self,
        snapshot: &SlotSnapshot<F>,
        selection: Selection<'_>,
    ) -> Result<Vec<Cursor<F>>> {
        let convert_error = |error| EngineError::invalid_effects(snapshot.slot, error);
        let mut sorted =
            snapshot.memtable.sort_effects(snapshot.lsn, selection).map_err(convert_error)?;
        sorted.is_complete |= snapshot.sections.is_empty();
        let is_complete = sorted.is_complete;
        let mut effects = Vec::new();
        sorted
            .reduce(&mut |effect| effects.extend_from_slice(effect.encoded))
            .map_err(convert_error)?;

        let mut cursors = vec![Cursor::from_effects(effects, is_complete)?];
        for section in snapshot.sections.iter().rev().filter(|_| !is_complete) {
            let cursor = self.pool.open(section.clone(), selection)?;
            let is_replaced = matches!(selection, Selection::Key { .. })
                && cursor
                    .head()
                    .is_some_and(|head| head.opcode.class() == EffectClass::Replacement);
            cursors.push(cursor);
            if is_replaced {
                break;
            }
        }
        cursors.reverse();
        Ok(cursors)
    }
}

/// Records a key's estimated size and reads none of its effects.
struct SizeEstimate(u64);

impl MergeOutput for SizeEstimate {
    fn start_key(&mut self, _key: &[u8], estimated_bytes: u64) -> bool {
        self.0 = estimated_bytes;
        false
    }

    fn add_effect(&mut self, _effect: Effect<'_>) {}

    fn drain(&mut self) -> Result<ControlFlow<()>> {
        Ok(ControlFlow::Continue(()))
    }
}

struct ItemOutput<'a> {
    slot: Slot,
    max_key_bytes: Option<u64>,
    /// The selected share of a key's members.
    member_fraction: f64,
    effects: Vec<u8>,
    /// Where the current key starts in `effects`, while it may yet exceed `max_key_bytes`.
    key_offset: Option<usize>,
    emit: &'a mut dyn FnMut(ReadItem) -> ControlFlow<()>,
    flow: ControlFlow<()>,
}

impl ItemOutput<'_> {
    fn scale_estimate(&self, key_bytes: u64) -> u64 {
        (key_bytes as f64 * self.member_fraction) as u64
    }

    fn emit_item(&mut self, item: ReadItem) {
        if self.flow.is_continue() {
            self.flow = (self.emit)(item);
        }
    }

    fn emit_effects(&mut self) {
        if !self.effects.is_empty() {
            let effects = std::mem::take(&mut self.effects).into();
            self.emit_item(ReadItem::Effects { slot: self.slot, effects });
        }
    }

    fn emit_large_key(&mut self, key: &[u8], estimated_bytes: u64) {
        self.emit_effects();
        let key = Bytes::copy_from_slice(key);
        self.emit_item(ReadItem::LargeKey { slot: self.slot, key, estimated_bytes });
    }
}

impl MergeOutput for ItemOutput<'_> {
    #[inline]
    fn start_key(&mut self, key: &[u8], estimated_bytes: u64) -> bool {
        let Some(max_key_bytes) = self.max_key_bytes else { return true };
        let estimated_bytes = self.scale_estimate(estimated_bytes);
        if estimated_bytes > max_key_bytes {
            self.emit_large_key(key, estimated_bytes);
            return false;
        }
        self.key_offset = Some(self.effects.len());
        true
    }

    #[inline]
    fn add_effect(&mut self, effect: Effect<'_>) {
        self.effects.extend_from_slice(effect.encoded);
    }

    #[inline]
    fn finish_key(&mut self, key: &[u8]) {
        let Some(key_offset) = self.key_offset.take() else { return };
        let key_bytes = (self.effects.len() - key_offset) as u64;
        if Some(key_bytes) > self.max_key_bytes {
            self.effects.truncate(key_offset);
            self.emit_large_key(key, key_bytes);
        }
    }

    #[inline]
    fn drain(&mut self) -> Result<ControlFlow<()>> {
        if self.effects.len() >= READ_RESPONSE_BYTES && self.key_offset.is_none() {
            self.emit_effects();
            self.effects.reserve(READ_RESPONSE_BYTES + READ_RESPONSE_BYTES / 8);
        }
        Ok(self.flow)
    }
}
