//! Brings hot copies up to date. Keys that are new or have changed go to new parts, and the others stay.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use tercet_data::effect::{DigestBuilder, Effect, decode_effects};
use tercet_log::EpochHistory;
use tercet_log::message::{HotKeyList, ReadItem};

use super::copy::{HotEntry, find_min_base_lsn, get_prefix_range};
use super::stored::{PartId, StoredCopy};
use super::{HotCopy, HotCopyBatch, HotKey};
use crate::engine::Engine;
use crate::error::{EngineError, Result};
use crate::format::{FileKind, compute_checksum};
use crate::fs::FileSystem;
use crate::memtable::Memtable;
use crate::read::{ScanRequest, ScanSnapshot, Scanner, SlotSnapshot, select_newest_sections};
use crate::run::{CacheAccess, RunWriter, Section, SectionHeader};
use crate::selection::Selection;

/// Sizes in blocks. Small keys have files of their own, since they change most and are loaded first.
const MAX_SMALL_KEY_BLOCK_COUNT: usize = 2;
/// A larger key is read efficiently where it is.
const MAX_KEY_BLOCK_COUNT: usize = 256;
/// Smaller parts are combined once a slot has more than `MAX_SHORT_PART_COUNT`, since each costs a read.
const MIN_PART_BLOCK_COUNT: u64 = 16;
const MAX_SHORT_PART_COUNT: usize = 2;

/// The files of one batch. That of the small keys also has the slots' indexes, which refer to both.
struct Outputs<'a, F: FileSystem> {
    large: RunWriter<F>,
    small: RunWriter<F>,
    pace: &'a mut dyn FnMut(usize),
}

/// One slot at the start of its update.
struct SlotInput<F: FileSystem> {
    list: Arc<HotKeyList>,
    sections: Vec<Section<F>>,
    copy: Option<HotCopy<F>>,
}

impl<F: FileSystem> SlotInput<F> {
    /// That of the new parts.
    fn get_header(&self) -> SectionHeader {
        let SectionHeader { slot, generation, last_lsn, .. } =
            *self.sections[self.sections.len() - 1];
        SectionHeader { slot, generation, last_lsn, ..SectionHeader::default() }
    }
}

/// A listed prefix, and where the new copy takes it from.
enum Source<F: FileSystem> {
    Entry(HotEntry),
    Read(u32, Option<HotKey<F>>),
}

impl<F: FileSystem> Engine<F> {
    /// Updates the copies of `batch`. The batches of one plan may run concurrently.
    pub fn update_hot_copies(
        &self,
        batch: &HotCopyBatch,
        pace: &mut dyn FnMut(usize),
    ) -> Result<()> {
        let shared = &self.shared;
        if self.measure_hot_copy_budget()? == 0 {
            return Ok(());
        }
        let create_writer =
            || RunWriter::create_file(shared, FileKind::HotCopy, shared.hot_files.next_id.add(1));
        let mut outputs = Outputs { large: create_writer()?, small: create_writer()?, pace };
        let (mut scanner, mut updates) = (self.create_scanner(self.step_pacer.clone()), Vec::new());
        for &(ref list, can_grow) in &batch.lists {
            let data = shared.slots.lock_sections(list.slot);
            let (sections, copy) = (data.sections().to_vec(), data.hot_copy.clone());
            drop(data);
            if sections.is_empty() {
                continue;
            }
            let copy = copy.map(|copy| copy.advance_entries(&sections));
            let input = SlotInput { list: list.clone(), sections, copy };
            let sources = self.select_sources(&input, batch, can_grow);
            match self.write_slot(&input, sources, &mut scanner, &mut outputs) {
                // The old copy keeps the files of the parts that stay.
                Ok(update) => updates.push((update, input.copy)),
                // The scanner has marked the slot, or discarded its copy.
                Err(error)
                    if error.is_unreadable()
                        || matches!(error, EngineError::InvalidEffects { .. }) =>
                {
                    tracing::warn!(%error, slot = list.slot, "cannot copy hot keys");
                }
                Err(error) => return Err(error),
            }
        }
        let mut runs = BTreeMap::new();
        let index_run_id = outputs.small.id();
        for writer in [outputs.large, outputs.small] {
            if writer.section_count() > 0 {
                let run = writer.finish(outputs.pace)?;
                runs.insert(run.id, run.clone());
                shared.add_hot_file(run);
            }
        }
        for ((stored, index), old_copy) in updates {
            let old_parts = old_copy.iter().flat_map(|copy| &copy.parts);
            runs.extend(old_parts.map(|part| (part.run.id, part.run.clone())));
            shared.install_hot_copy(stored, Section::new(&runs[&index_run_id], index), &runs);
        }
        Ok(())
    }

    fn select_sources(
        &self,
        SlotInput { list, sections, copy }: &SlotInput<F>,
        batch: &HotCopyBatch,
        can_grow: bool,
    ) -> Vec<Source<F>> {
        let min_part_bytes = MIN_PART_BLOCK_COUNT * self.shared.config.block_bytes as u64;
        let live_bytes = copy.as_ref().map(HotCopy::count_live_bytes).unwrap_or_default();
        let short_count = live_bytes.iter().filter(|&&bytes| bytes < min_part_bytes).count();
        let must_move = |copy: &HotCopy<F>, index: usize| {
            batch.sparse_ids.contains(&copy.parts[index].run.id)
                || short_count > MAX_SHORT_PART_COUNT && live_bytes[index] < min_part_bytes
        };
        let select_source = |&prefix: &u32| {
            let Some((copy, entry)) =
                copy.as_ref().and_then(|copy| Some((copy, copy.find_entry(prefix)?)))
            else {
                return can_grow.then_some(Source::Read(prefix, None));
            };
            let is_kept = entry.lsn == sections[sections.len() - 1].last_lsn
                && entry.part_index.is_none_or(|index| !must_move(copy, index.into()));
            Some(match is_kept {
                true => Source::Entry(*entry),
                false => Source::Read(prefix, copy.select_key(sections, prefix)),
            })
        };
        list.hash_prefixes.iter().filter_map(select_source).collect()
    }

    /// Returns the new index, and which section of the small keys' file it is.
    fn write_slot(
        &self,
        input: &SlotInput<F>,
        sources: Vec<Source<F>>,
        scanner: &mut Scanner<F>,
        outputs: &mut Outputs<'_, F>,
    ) -> Result<(StoredCopy, usize)> {
        let (header, block_bytes) = (input.get_header(), self.shared.config.block_bytes);
        let reads = Vec::from_iter(sources.iter().filter_map(|source| match source {
            Source::Entry(_) => None,
            Source::Read(_, Some(key)) => Some((key.get_hash_range(), key.sections.clone())),
            &Source::Read(prefix, None) => {
                let range = get_prefix_range(prefix);
                Some((range, select_newest_sections(&input.sections, range)))
            }
        }));
        let reads = reads.iter().map(|(range, sections)| (*range, &sections[..]));
        scanner.pool.plan_key_reads(reads, &self.shared.config);
        outputs.large.start_section(true);
        outputs.small.start_section(true);
        let mut stored = StoredCopy::new(self.shared.wal.salt, &input.list);
        for source in sources {
            let (prefix, hot_key) = match source {
                Source::Entry(entry) => {
                    let part = (input.copy.as_ref().zip(entry.part_index))
                        .map(|(copy, index)| copy.parts[usize::from(index)].get_id());
                    stored.add_entry(entry, part);
                    continue;
                }
                Source::Read(prefix, hot_key) => (prefix, hot_key),
            };
            let effects = self.read_key(input, (prefix, hot_key), scanner)?;
            let is_small = effects.len() <= MAX_SMALL_KEY_BLOCK_COUNT * block_bytes;
            let writer = if is_small { &mut outputs.small } else { &mut outputs.large };
            let (entry, part) = write_key(input, prefix, &effects, writer)?;
            writer.write_pending(outputs.pace)?;
            stored.add_entry(entry, part);
        }
        for writer in [&mut outputs.large, &mut outputs.small] {
            if !writer.is_section_empty() {
                writer.finish_section(header);
            }
        }
        let index = outputs.small.section_count();
        stored.write_section(header, &mut outputs.small);
        outputs.small.write_pending(outputs.pace)?;
        Ok((stored, index))
    }

    /// Returns the reduced effects of one key with `prefix` in the sections, or none if the key is large.
    fn read_key(
        &self,
        input: &SlotInput<F>,
        (prefix, hot_key): (u32, Option<HotKey<F>>),
        scanner: &mut Scanner<F>,
    ) -> Result<Vec<u8>> {
        let SectionHeader { slot, generation, last_lsn: lsn, .. } = input.get_header();
        let snapshot = SlotSnapshot {
            slot,
            generation,
            lsn,
            is_confirmed: false,
            history: EpochHistory::default(),
            memtable: Memtable::new(lsn).create_snapshot(),
            cache: Some(CacheAccess { cache: self.shared.block_cache.clone(), can_add: false }),
            sections: if hot_key.is_some() { Vec::new() } else { input.sections.clone() },
        };
        let request = ScanRequest {
            slot,
            commit_lsn: lsn,
            min_lsn: lsn,
            max_lsn: lsn,
            selection: Selection::Range(get_prefix_range(prefix)),
            max_key_bytes: Some((MAX_KEY_BLOCK_COUNT * self.shared.config.block_bytes) as u64),
        };
        let mut key_effects = Vec::new();
        scanner.scan_one_key(ScanSnapshot(snapshot, hot_key), request, &mut |item| {
            if let ReadItem::Effects { effects, .. } = item {
                key_effects.extend_from_slice(&effects);
            }
            ControlFlow::Continue(())
        })?;
        Ok(key_effects)
    }
}

/// Adds `effects` to the current section of `writer`, unless there are none.
fn write_key<F: FileSystem>(
    input: &SlotInput<F>,
    prefix: u32,
    effects: &[u8],
    writer: &mut RunWriter<F>,
) -> Result<(HotEntry, Option<PartId>)> {
    let SectionHeader { slot, last_lsn: lsn, .. } = input.get_header();
    let convert_error = |error| EngineError::invalid_effects(slot, error);
    let mut builder = DigestBuilder::new(0..=u64::MAX);
    builder.add_effects(effects).map_err(convert_error)?;
    builder.finish_key();
    let [(key_hash, digest)] = Vec::from_iter(builder.drain_digests())[..] else {
        let key_hash = get_prefix_range(prefix).first;
        return Ok((HotEntry { key_hash, lsn, ..HotEntry::default() }, None));
    };
    for effect in decode_effects(effects) {
        let effect = effect.map_err(convert_error)?;
        writer.add_effect(effect);
        // A peer confirms each read of a copy, so no second computation is needed.
        writer.expect_effect(effect);
    }
    let first_effect = Effect::decode(effects).map_err(convert_error)?;
    let entry = HotEntry {
        key_hash,
        name_checksum: compute_checksum(first_effect.key),
        lsn,
        min_base_lsn: find_min_base_lsn(first_effect, &input.sections),
        part_index: None,
        byte_count: effects.len() as u32,
        digest,
    };
    Ok((entry, Some((writer.id(), writer.section_count()))))
}
