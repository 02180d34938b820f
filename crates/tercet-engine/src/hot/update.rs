//! Brings hot copies up to date. Keys that are new or have changed go to new parts, and the others stay.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use tercet_data::effect::{DigestBuilder, Effect, decode_effects};
use tercet_log::message::HotKeyList;

use super::copy::{HotEntry, get_prefix_range};
use super::stored::{PartId, StoredCopy};
use super::{HotCopy, HotCopyBatch};
use crate::engine::Engine;
use crate::error::{EngineError, Result};
use crate::format::FileKind;
use crate::fs::FileSystem;
use crate::merge::{MergeOutput, merge_cursors};
use crate::run::{CursorPool, RunWriter, Section, SectionHeader};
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

/// A listed prefix, and where the new copy takes it from.
enum Source<F: FileSystem> {
    Entry(HotEntry),
    Sections(u32, Vec<Section<F>>),
}

impl<F: FileSystem> Engine<F> {
    /// Updates the copies of `batch`. The batches of one plan may run concurrently.
    pub fn update_hot_copies(
        &self,
        batch: &HotCopyBatch,
        pace: &mut dyn FnMut(usize),
    ) -> Result<()> {
        let shared = &self.shared;
        let budget_bytes = self.measure_hot_copy_budget()?;
        if budget_bytes == 0 {
            return Ok(());
        }
        let can_grow = shared.counters.hot_copy_bytes.get() < budget_bytes;
        let create_writer =
            || RunWriter::create_file(shared, FileKind::HotCopy, shared.hot_files.next_id.add(1));
        let mut outputs = Outputs { large: create_writer()?, small: create_writer()?, pace };
        let (mut pool, mut updates) = (CursorPool::default(), Vec::new());
        pool.pacer = self.step_pacer.clone();
        for list in &batch.lists {
            let data = shared.slots.lock_sections(list.slot);
            let (sections, copy) = (data.sections().to_vec(), data.hot_copy.clone());
            drop(data);
            if sections.is_empty() {
                continue;
            }
            let copy = copy.map(|copy| copy.advance_entries(&sections));
            let input = SlotInput { list: list.clone(), sections, copy };
            let sources = self.select_sources(&input, batch, can_grow);
            match self.write_slot(&input, &sources, &mut pool, &mut outputs) {
                // The old copy keeps the files of the parts that stay.
                Ok(update) => updates.push((update, input.copy)),
                Err(
                    error @ (EngineError::Corrupt { .. }
                    | EngineError::InvalidEffects { .. }
                    | EngineError::Io { operation: "read", .. }),
                ) if input.copy.is_some() => {
                    tracing::warn!(%error, slot = list.slot, "discarding a hot copy");
                    self.discard_hot_copy(list.slot);
                }
                Err(error) => {
                    if !shared.record_slot_error(list.slot, input.sections[0].generation, &error) {
                        return Err(error);
                    }
                }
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
            let range = get_prefix_range(prefix);
            let entry = copy.as_ref().and_then(|copy| Some((copy, copy.find_entry(prefix)?)));
            let selected = match entry {
                None if !can_grow => return None,
                None => None,
                Some((copy, entry))
                    if entry.lsn == sections[sections.len() - 1].last_lsn
                        && entry.part_index.is_none_or(|index| !must_move(copy, index.into())) =>
                {
                    return Some(Source::Entry(*entry));
                }
                Some((copy, _)) => copy.select_sections(sections, range),
            };
            let select_all =
                || sections.iter().filter(|next| next.may_contain_range(range)).cloned().collect();
            Some(Source::Sections(prefix, selected.map_or_else(select_all, |found| found.1)))
        };
        list.hash_prefixes.iter().filter_map(select_source).collect()
    }

    /// Returns the new index, and which section of the small keys' file it is.
    fn write_slot(
        &self,
        input: &SlotInput<F>,
        sources: &[Source<F>],
        pool: &mut CursorPool,
        outputs: &mut Outputs<'_, F>,
    ) -> Result<(StoredCopy, usize)> {
        let SectionHeader { slot, generation, last_lsn, .. } =
            *input.sections[input.sections.len() - 1];
        let header = SectionHeader { slot, generation, last_lsn, ..SectionHeader::default() };
        let block_bytes = self.shared.config.block_bytes;
        let reads = sources.iter().filter_map(|source| match source {
            Source::Sections(prefix, sections) => Some((get_prefix_range(*prefix), &sections[..])),
            Source::Entry(_) => None,
        });
        pool.plan_key_reads(reads, &self.shared.config);
        outputs.large.start_section(true);
        outputs.small.start_section(true);
        let mut stored = StoredCopy::new(self.shared.wal.salt, &input.list);
        for source in sources {
            let (prefix, sections) = match source {
                Source::Entry(entry) => {
                    let part = (input.copy.as_ref().zip(entry.part_index))
                        .map(|(copy, index)| copy.parts[usize::from(index)].get_id());
                    stored.add_entry(*entry, part);
                    continue;
                }
                Source::Sections(prefix, sections) => (*prefix, sections),
            };
            let effects = read_prefix(prefix, sections, pool, MAX_KEY_BLOCK_COUNT * block_bytes)?;
            let is_small = effects.len() <= MAX_SMALL_KEY_BLOCK_COUNT * block_bytes;
            let writer = if is_small { &mut outputs.small } else { &mut outputs.large };
            let (entry, part) = write_key(prefix, &effects, header, writer)?;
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
}

/// Adds `effects` to the current section of `writer`, if they are those of one key.
fn write_key<F: FileSystem>(
    prefix: u32,
    effects: &[u8],
    header: SectionHeader,
    writer: &mut RunWriter<F>,
) -> Result<(HotEntry, Option<PartId>)> {
    let convert_error = |error| EngineError::invalid_effects(header.slot, error);
    let mut builder = DigestBuilder::new(0..=u64::MAX);
    builder.add_effects(effects).map_err(convert_error)?;
    builder.finish_key();
    let (key_hash, lsn) = (get_prefix_range(prefix).first, header.last_lsn);
    let entry = HotEntry { key_hash, lsn, part_index: None, byte_count: 0, digest: 0 };
    let [(key_hash, digest)] = Vec::from_iter(builder.drain_digests())[..] else {
        return Ok((entry, None));
    };
    for effect in decode_effects(effects) {
        let effect = effect.map_err(convert_error)?;
        writer.add_effect(effect);
        // A peer confirms each read of a copy, so no second computation is needed.
        writer.expect_effect(effect);
    }
    let entry = HotEntry { key_hash, digest, byte_count: effects.len() as u32, ..entry };
    Ok((entry, Some((writer.id(), writer.section_count()))))
}

/// Returns the reduced effects of the keys with `prefix`, or none if they exceed `max_bytes`.
fn read_prefix<F: FileSystem>(
    prefix: u32,
    sections: &[Section<F>],
    pool: &mut CursorPool,
    max_bytes: usize,
) -> Result<Vec<u8>> {
    let Some(slot) = sections.first().map(|section| section.slot) else { return Ok(Vec::new()) };
    let selection = Selection::Range(get_prefix_range(prefix));
    let open_cursor = |section: &Section<F>| pool.open(section.clone(), selection);
    let mut cursors = sections.iter().map(open_cursor).collect::<Result<Vec<_>>>()?;
    let mut output = BoundedOutput { effects: Vec::new(), max_bytes, is_too_large: false };
    let flow = merge_cursors(slot, &mut cursors, selection, true, &mut output)?;
    cursors.into_iter().for_each(|cursor| pool.release(cursor));
    Ok(if flow.is_break() { Vec::new() } else { output.effects })
}

struct BoundedOutput {
    effects: Vec<u8>,
    max_bytes: usize,
    is_too_large: bool,
}

impl MergeOutput for BoundedOutput {
    fn start_key(&mut self, _key: &[u8], estimated_bytes: u64) -> bool {
        self.is_too_large |= estimated_bytes > self.max_bytes as u64;
        !self.is_too_large
    }

    fn get_max_padded_length(&self) -> u64 {
        self.max_bytes as u64
    }

    fn skip_key(&mut self, _key: &[u8], _estimated_bytes: u64) {
        self.is_too_large = true;
    }

    fn add_effect(&mut self, effect: Effect<'_>) {
        self.effects.extend_from_slice(effect.encoded);
    }

    fn drain(&mut self) -> Result<ControlFlow<()>> {
        Ok(match self.is_too_large || self.effects.len() > self.max_bytes {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        })
    }
}
