//! Reads of any size, which block on the disk.

use std::ops::ControlFlow;

use tercet_data::effect::{Effect, EffectClass, EffectEncoder};
use tercet_log::message::ReadItem;
use tercet_log::{EpochHistory, HashRange, Lsn, Slot};

use super::output::ItemOutput;
use crate::engine::Engine;
use crate::error::{EngineError, Result};
use crate::fs::FileSystem;
use crate::hot::HotKey;
use crate::memtable::MemtableSnapshot;
use crate::merge::{EffectSink, merge_cursors};
use crate::pacer::Pacer;
use crate::run::{CacheAccess, Cursor, CursorPool, Section, SlotPlan};
use crate::selection::Selection;
use crate::slot::SlotData;

/// Which part of which state of a slot to read.
#[derive(Clone, Copy, Debug)]
pub struct ScanRequest<'a> {
    pub slot: Slot,
    /// The caller knows that the durable records up to this LSN are committed.
    pub commit_lsn: Lsn,
    /// The scan fails with `Behind` if the committed, durable prefix ends before this LSN.
    pub min_lsn: Lsn,
    /// Later records are omitted, unless they are flushed or the history before them is pruned.
    pub max_lsn: Lsn,
    pub selection: Selection<'a>,
    /// A key that exceeds this size is reported as a `LargeKey` item.
    pub max_key_bytes: Option<u64>,
}

/// Reads slots. It keeps buffers and readahead between calls, so it should be reused, with slots
/// in ascending order. It pins no file between calls.
pub struct Scanner<F: FileSystem> {
    pub(super) engine: Engine<F>,
    pub(crate) pool: CursorPool,
    pub(super) uses_hot_copies: bool,
}

/// A slot's committed state at one LSN.
pub(crate) struct SlotSnapshot<S> {
    pub slot: Slot,
    pub generation: u64,
    pub lsn: Lsn,
    pub is_confirmed: bool,
    pub history: EpochHistory,
    pub memtable: MemtableSnapshot,
    pub cache: Option<CacheAccess>,
    /// The sections, or what the reader needs of them.
    pub sections: S,
}

pub(crate) type WholeSnapshot<F> = SlotSnapshot<Vec<Section<F>>>;

/// Pins the state that [`Scanner::scan_snapshot`] reads. A hot key replaces the sections.
pub struct ScanSnapshot<F: FileSystem>(pub(crate) WholeSnapshot<F>, pub(crate) Option<HotKey<F>>);

impl<F: FileSystem> ScanSnapshot<F> {
    pub fn lsn(&self) -> Lsn {
        self.0.lsn
    }
}

impl<F: FileSystem> Engine<F> {
    pub fn create_scanner(&self, pacer: Pacer) -> Scanner<F> {
        let mut pool = CursorPool::default();
        (pool.max_readahead_bytes, pool.pacer) = (self.shared.config.scan_read_bytes, pacer);
        Scanner { engine: self.clone(), pool, uses_hot_copies: false }
    }

    /// `select_sections` runs under the slot's lock.
    pub(super) fn create_snapshot<S>(
        &self,
        request: &ScanRequest<'_>,
        select_sections: impl FnOnce(&SlotData<F>) -> S,
    ) -> Result<SlotSnapshot<S>> {
        let ScanRequest { slot, min_lsn, .. } = *request;
        let mut data = self.shared.slots.lock(slot);
        let lsn = request.commit_lsn.clamp(data.state.log.commit_lsn, data.state.log.last_lsn);
        if lsn < min_lsn {
            return Err(EngineError::Behind { slot, commit_lsn: lsn, min_lsn });
        }
        let mut history = data.state.log.history.clone();
        let first_history_lsn = history.entries().first().map_or(0, |start| start.lsn);
        let lsn = lsn.min(request.max_lsn.max(data.memtable.base_lsn()).max(first_history_lsn));
        history.truncate(lsn);
        Ok(SlotSnapshot {
            slot,
            generation: data.state.generation,
            lsn,
            is_confirmed: data.confirmation.covers_lsn(lsn),
            history,
            memtable: data.memtable.create_snapshot(),
            cache: (data.may_copy_later(request.selection))
                .then(|| CacheAccess { cache: self.shared.block_cache.clone(), can_add: true }),
            sections: select_sections(&data),
        })
    }
}

impl<F: FileSystem> Scanner<F> {
    /// Announces the slots of all its scans. It then reads nothing that follows them in a file, which
    /// for small slots in many files would be most of the bytes (`journal/storage-amplification.md`).
    pub fn plan_slots(&mut self, slots: impl ExactSizeIterator<Item = Slot> + Clone) {
        let (slot_count, bounds) = (slots.len(), slots.clone().min().zip(slots.max()));
        self.pool.plan = bounds.map(|(first_slot, last_slot)| SlotPlan {
            last_slot,
            is_dense: 2 * slot_count > usize::from(last_slot - first_slot),
        });
    }

    /// Emits `Effects` and `LargeKey` items, then `SnapshotEnd`. After an error, the items emitted
    /// so far are void. If `emit` returns `Break`, the scan ends with `Ok`.
    pub fn scan(
        &mut self,
        request: ScanRequest<'_>,
        emit: &mut dyn FnMut(ReadItem) -> ControlFlow<()>,
    ) -> Result<()> {
        self.scan_snapshot(self.open_snapshot(&request)?, request, emit)
    }

    pub fn open_snapshot(&self, request: &ScanRequest<'_>) -> Result<ScanSnapshot<F>> {
        let mut hot_key = None;
        let select_sections = |data: &SlotData<F>| {
            hot_key =
                self.uses_hot_copies.then(|| data.select_hot_key(request.selection)).flatten();
            if hot_key.is_some() { Vec::new() } else { data.sections().to_vec() }
        };
        let snapshot = self.engine.create_snapshot(request, select_sections)?;
        Ok(ScanSnapshot(snapshot, hot_key))
    }

    /// Like [`Self::scan`], for the `snapshot` of `request`.
    pub fn scan_snapshot(
        &mut self,
        ScanSnapshot(mut snapshot, hot_key): ScanSnapshot<F>,
        request: ScanRequest<'_>,
        emit: &mut dyn FnMut(ReadItem) -> ControlFlow<()>,
    ) -> Result<()> {
        let mut output = ItemOutput::new(&request, emit);
        if let Some(hot_key) = hot_key {
            self.read_hot_key(&mut snapshot, hot_key, &mut output)?;
        } else if !self.report_large_key(&snapshot, request.selection, &mut output)? {
            self.read_snapshot(&snapshot, request.selection, &mut output)?;
        }
        output.finish(snapshot.lsn, snapshot.history);
        Ok(())
    }

    /// Like [`Self::scan_snapshot`] for a range, but may omit all of its keys but one. A read of one key
    /// stops at its last replacement, where that of a range needs every section.
    pub fn scan_one_key(
        &mut self,
        snapshot: ScanSnapshot<F>,
        request: ScanRequest<'_>,
        emit: &mut dyn FnMut(ReadItem) -> ControlFlow<()>,
    ) -> Result<()> {
        let newest_key = match snapshot.is_from_hot_copy() {
            true => None,
            false => self.find_newest_key(&snapshot, request.selection.key_range())?,
        };
        let selection = newest_key.as_ref().map_or(request.selection, |(key_hash, key)| {
            Selection::Key { key_hash: *key_hash, key, member_range: HashRange::ALL }
        });
        self.scan_snapshot(snapshot, ScanRequest { selection, ..request }, emit)
    }

    /// Returns the hash and the name of a key of `key_range` in the newest source that has one. The
    /// blocks that it reads are kept for a scan of that key.
    pub fn find_newest_key(
        &mut self,
        ScanSnapshot(snapshot, _): &ScanSnapshot<F>,
        key_range: HashRange,
    ) -> Result<Option<(u64, Vec<u8>)>> {
        let selection = Selection::Range(key_range);
        let copy_key = |effect: Effect<'_>| {
            key_range.contains(effect.key_hash).then(|| (effect.key_hash, effect.key.to_vec()))
        };
        let mut find_key = || {
            let sorted = (snapshot.memtable.sort_effects(snapshot.lsn, selection))
                .map_err(|error| error.into_engine_error(snapshot.slot))?;
            let mut key = sorted.iterate_effects().find_map(copy_key);
            let mut sections = snapshot.sections.iter().rev().filter(|_| !sorted.is_complete);
            while key.is_none()
                && let Some(section) = sections.next()
            {
                let cursor =
                    self.pool.open_cached(section.clone(), selection, snapshot.cache.as_ref())?;
                key = cursor.head().and_then(|_| copy_key(cursor.effect()));
                self.pool.release(cursor);
            }
            Ok(key)
        };
        find_key().inspect_err(|error| {
            self.engine.shared.record_slot_error(snapshot.slot, snapshot.generation, error);
        })
    }

    pub(super) fn read_snapshot(
        &mut self,
        snapshot: &WholeSnapshot<F>,
        selection: Selection<'_>,
        output: &mut ItemOutput<'_>,
    ) -> Result<()> {
        self.merge_snapshot(snapshot, selection, output).map(drop).inspect_err(|error| {
            self.engine.shared.record_slot_error(snapshot.slot, snapshot.generation, error);
        })
    }

    pub(super) fn merge_snapshot(
        &mut self,
        snapshot: &WholeSnapshot<F>,
        selection: Selection<'_>,
        output: &mut ItemOutput<'_>,
    ) -> Result<ControlFlow<()>> {
        let convert_error = |error| EngineError::invalid_effects(snapshot.slot, error);
        let mut progress = Ok(());
        let mut should_continue = || {
            if progress.is_ok() {
                progress = self.pool.pacer.pace_work(0);
            }
            progress.is_ok()
        };
        let mut sorted = (snapshot.memtable)
            .sort_effects_while(snapshot.lsn, selection, &mut should_continue)
            .map_err(|error| error.into_engine_error(snapshot.slot))?;
        sorted.is_complete |= snapshot.sections.is_empty();
        let (is_complete, max_key_bytes) = (sorted.is_complete, output.get_whole_key_limit());
        if is_complete && output.max_key_bytes.is_none() {
            // Nothing remains to merge or to measure, so the effects need no second copy.
            let mut sink = EffectSink::new(output);
            let result =
                sorted.reduce_while(&mut |effect| sink.add_effect(effect), &mut should_continue);
            return result.map_err(convert_error).and(progress).and(sink.result);
        }

        let omitted_keys =
            max_key_bytes.map(|bytes| sorted.remove_large_keys(bytes)).unwrap_or_default();
        // All keys are held at once here, so the merge adds their padding, for one key at a time.
        sorted.defers_padding = true;
        let (mut effects, mut has_padding) = (Vec::new(), false);
        let mut add_effect = |effect: Effect<'_>| {
            has_padding |= effect.get_padded_length() > 0;
            let is_omitted =
                omitted_keys.binary_search_by_key(&effect.key_hash, |key| key.0).is_ok();
            if is_omitted && effect.class() == EffectClass::Replacement {
                EffectEncoder::new(&mut effects, effect.key_hash, effect.key).delete_key();
            } else {
                effects.extend_from_slice(effect.encoded);
            }
        };
        sorted.reduce_while(&mut add_effect, &mut should_continue).map_err(convert_error)?;
        progress?;

        let mut cursors = vec![Cursor::from_effects(effects, is_complete)?];
        (cursors[0].omitted_keys, cursors[0].is_reduced) = (omitted_keys, !has_padding);
        for section in snapshot.sections.iter().rev().filter(|_| !is_complete) {
            let cursor =
                self.pool.open_cached(section.clone(), selection, snapshot.cache.as_ref())?;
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
        let result = merge_cursors(snapshot.slot, &mut cursors, selection, true, output);
        cursors.into_iter().for_each(|cursor| self.pool.release(cursor));
        result
    }
}
