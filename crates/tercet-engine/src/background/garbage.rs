//! Estimates what a checkpoint would free.
//!
//! The directory alone cannot tell a new key from an overwrite, so the estimate first takes each key
//! for an overwrite. Before a checkpoint that may free little, a few of its blocks are compared with the
//! newer sections' filters, and the estimate is corrected (`journal/storage-amplification.md`).

use std::collections::BTreeMap;

use tercet_data::effect::{Effect, Opcode};
use tercet_log::{Lsn, Slot};

use super::planner::sum_disk_bytes;
use crate::fs::FileSystem;
use crate::pacer::Pacer;
use crate::run::{FilterEntry, KeyContent, ReadBuffer, Section};

/// The standard error is then at most 6% of the sampled bytes.
const SAMPLE_COUNT: u64 = 64;

/// The part of a slot's estimate that a sample has shown to be new keys.
struct Correction {
    generation: u64,
    /// The correction ends when the oldest section is rewritten with a later one.
    oldest_section_lsn: Lsn,
    live_bytes: u64,
    /// The result of [`sum_superseded_large_key_bytes`] at that time.
    superseded_large_key_bytes: u64,
}

#[derive(Default)]
pub struct GarbageEstimator {
    corrections: BTreeMap<Slot, Correction>,
}

impl GarbageEstimator {
    /// `sections` are all of one slot.
    pub fn estimate_bytes<F: FileSystem>(&self, sections: &[Section<F>]) -> u64 {
        let max_bytes = estimate_max_bytes(sections);
        let Some(correction) = self.corrections.get(&sections[0].slot) else { return max_bytes };
        // Deleting the sampled keys does not raise `max_bytes`, which has counted their size already.
        let superseded_bytes = sum_superseded_large_key_bytes(sections)
            .saturating_sub(correction.superseded_large_key_bytes);
        max_bytes.saturating_sub(correction.live_bytes).max(superseded_bytes.min(max_bytes))
    }

    /// Sets the estimate of the slot with `sections`, as far as that lowers it.
    pub fn correct_estimate<F: FileSystem>(&mut self, sections: &[Section<F>], garbage_bytes: u64) {
        let correction = Correction {
            generation: sections[0].generation,
            oldest_section_lsn: sections[0].last_lsn,
            live_bytes: estimate_max_bytes(sections).saturating_sub(garbage_bytes),
            superseded_large_key_bytes: sum_superseded_large_key_bytes(sections),
        };
        self.corrections.insert(sections[0].slot, correction);
    }

    /// Drops or lowers the corrections for keys that may be gone. `slots` is in slot order.
    pub fn prune_corrections<F: FileSystem>(&mut self, slots: &[Vec<Section<F>>]) {
        self.corrections.retain(|slot, correction| {
            slots.binary_search_by_key(slot, |sections| sections[0].slot).is_ok_and(|index| {
                let sections = &slots[index];
                correction.live_bytes = correction.live_bytes.min(estimate_max_bytes(sections));
                (sections[0].generation, sections[0].last_lsn)
                    == (correction.generation, correction.oldest_section_lsn)
            })
        });
    }
}

/// The newer sections are assumed to supersede their own size. A delete is smaller than its target,
/// so each replacement also counts as one of the oldest section's keys.
fn estimate_max_bytes<F: FileSystem>(sections: &[Section<F>]) -> u64 {
    let oldest = sections[0].contents();
    let large_key_bytes: u64 = oldest.large_keys.iter().map(|key| key.byte_count).sum();
    let mean_key_bytes = oldest
        .estimate_compressed_bytes(oldest.uncompressed_bytes - large_key_bytes)
        / oldest.key_count.max(1);
    let replacement_count: u64 =
        sections[1..].iter().map(|section| section.contents().replacement_count).sum();
    (replacement_count * mean_key_bytes + sum_superseded_large_key_bytes(sections))
        .clamp(sum_disk_bytes(&sections[1..]), sum_disk_bytes(sections))
}

fn sum_superseded_large_key_bytes<F: FileSystem>(sections: &[Section<F>]) -> u64 {
    sections[1..].iter().map(|section| section.superseded_large_key_bytes).sum()
}

/// Returns the share of the bytes of `slots` that is garbage, from evenly spaced blocks.
pub fn sample_garbage_share<F: FileSystem>(
    slots: &[&[Section<F>]],
    block_bytes: usize,
    pacer: &Pacer,
) -> f64 {
    let get_length = |section: &Section<F>| section.contents().data_length;
    let total_bytes: u64 = slots.iter().copied().flatten().map(get_length).sum();
    let mut offsets = (0..SAMPLE_COUNT)
        .map(|index| (2 * index + 1) * total_bytes / (2 * SAMPLE_COUNT))
        .peekable();
    let (mut start, mut sum) = (0, 0.0);
    for sections in slots {
        for (index, section) in sections.iter().enumerate() {
            let end = start + get_length(section);
            while let Some(offset) = offsets.next_if(|&offset| offset < end) {
                // The checkpoint reports an unreadable block.
                sum += sample_block(&sections[index..], offset - start, block_bytes, pacer)
                    .unwrap_or(1.0);
            }
            start = end;
        }
    }
    sum / SAMPLE_COUNT as f64
}

/// Returns the garbage share of the block at `offset` of the first of `sections`.
fn sample_block<F: FileSystem>(
    sections: &[Section<F>],
    offset: u64,
    block_bytes: usize,
    pacer: &Pacer,
) -> Option<f64> {
    let (section, newer_sections) = sections.split_first()?;
    // An update counts as garbage, since it may supersede an older part of its own size.
    let is_garbage = |key_hash| {
        let has_entry = |section: &Section<F>, content| {
            section.may_contain(key_hash, FilterEntry::for_key(key_hash, content))
        };
        (section.base_lsn > 0 && has_entry(section, KeyContent::Update))
            || newer_sections.iter().any(|section| has_entry(section, KeyContent::Replacement))
    };
    let (extent, last_hash_prefix) = section.find_block(offset)?;
    // Such a block has one effect, which can be very large.
    if extent.end - extent.start > 2 * block_bytes as u64 {
        return Some(is_garbage(last_hash_prefix).into());
    }
    let mut buffer = ReadBuffer::default();
    (buffer.min_readahead_bytes, buffer.readahead_end) = (4 * block_bytes, extent.end);
    buffer.pacer.clone_from(pacer);
    let block = section.run.read_block(extent.start, extent.end, &mut buffer).ok()?;
    let (mut garbage_bytes, mut total_bytes) = (0, 0);
    let count_effect = |effect: Effect<'_>| {
        total_bytes += effect.encoded.len();
        if effect.opcode == Opcode::Delete || is_garbage(effect.key_hash) {
            garbage_bytes += effect.encoded.len();
        }
    };
    section.run.visit_effects(block, extent.start, &mut Vec::new(), None, count_effect)?;
    Some(garbage_bytes as f64 / total_bytes.max(1) as f64)
}
