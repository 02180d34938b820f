//! Reads a small part of one key without blocking: the caller performs the disk reads.
//!
//! The in-memory indexes determine the blocks, so most fetches need one read. A fetch that is large,
//! or that meets any error, gives up. The caller then uses a [`Scanner`], which
//! handles and reports every case.

use std::ops::{ControlFlow, Range};

use smallvec::SmallVec;
use tercet_data::effect::{Effect, EffectClass};
use tercet_log::message::ReadItem;
use tercet_log::{EpochHistory, HashRange, Lsn, Slot};

use super::output::ItemOutput;
use super::{ScanRequest, ScanSnapshot, Scanner};
use crate::confirmation::find_confirmed_lsn;
use crate::engine::Engine;
use crate::fs::{AlignedBuffer, File, FileSystem, PAGE_SIZE};
use crate::merge::merge_cursors;
use crate::run::{CacheAccess, Cursor, FilterEntry, KeyContent, Section};
use crate::selection::Selection;
use crate::slot::SlotData;

/// Bounds the bytes that a fetch reads from the disk, and those that it visits in the memtable.
const MAX_BLOCK_COUNT: u64 = 64;

/// Consecutive blocks of one section.
struct Part<F: FileSystem> {
    section: Section<F>,
    /// Empty if `effects` is a copy from the directory.
    extent: Range<u64>,
    /// Older parts are read only if this one turns out to hold no replacement.
    may_replace: bool,
    effects: Vec<u8>,
}

type Parts<F> = SmallVec<[Part<F>; 2]>;

impl<F: FileSystem> Part<F> {
    fn has_replacement(&self) -> bool {
        Effect::decode(&self.effects).is_ok_and(|effect| effect.class() == EffectClass::Replacement)
    }
}

/// Call [`Self::poll_read`] and [`Self::handle_read`] until [`Self::is_finished`]. It keeps its
/// files readable until it is dropped.
pub struct Fetch<F: FileSystem> {
    slot: Slot,
    key_hash: u64,
    key: SmallVec<[u8; 48]>,
    member_range: HashRange,
    max_key_bytes: Option<u64>,
    max_bytes: u64,
    lsn: Lsn,
    is_confirmed: bool,
    history: EpochHistory,
    cache: Option<CacheAccess>,
    unflushed_effects: Vec<u8>,
    /// Newest first, and within a section the members before the key-level effects.
    parts: Parts<F>,
    /// The parts before this index were returned by `poll_read`, or need no read.
    next_index: usize,
    pending_count: usize,
    has_failed: bool,
}

impl<F: FileSystem> Engine<F> {
    /// Returns `None` if `request` needs a scanner.
    pub fn start_fetch(&self, request: ScanRequest<'_>) -> Option<Fetch<F>> {
        let selection @ Selection::Key { key_hash, key, member_range } = request.selection else {
            return None;
        };
        let max_bytes = MAX_BLOCK_COUNT * self.shared.config.block_bytes as u64;
        let select_parts = |data: &SlotData<F>| {
            let sections = data.sections();
            let parts = plan_parts(sections, key_hash, key, member_range);
            (parts, find_confirmed_lsn(sections, selection.key_range()))
        };
        let snapshot = self.create_snapshot(&request, select_parts).ok()?;
        let is_confirmed = self.is_snapshot_confirmed(&snapshot, snapshot.sections.1);
        if !snapshot.memtable.is_lookup_within(selection, max_bytes) {
            return None;
        }
        let sorted = snapshot.memtable.sort_effects(snapshot.lsn, selection).ok()?;
        let parts = if sorted.is_complete { Parts::new() } else { snapshot.sections.0 };
        let read_bytes: u64 = parts.iter().map(|part| part.extent.end - part.extent.start).sum();
        if read_bytes > max_bytes
            || sorted.iterate_effects().any(|effect| effect.get_padded_length() > max_bytes)
        {
            return None;
        }
        let mut unflushed_effects = Vec::new();
        sorted.reduce(&mut |effect| unflushed_effects.extend_from_slice(effect.encoded)).ok()?;
        Some(Fetch {
            slot: request.slot,
            key_hash,
            key: key.into(),
            member_range,
            max_key_bytes: request.max_key_bytes,
            max_bytes,
            lsn: snapshot.lsn,
            is_confirmed,
            history: snapshot.history,
            cache: snapshot.cache,
            unflushed_effects,
            parts,
            next_index: 0,
            pending_count: 0,
            has_failed: false,
        })
    }
}

impl<F: FileSystem> Scanner<F> {
    /// Like [`Fetch::is_confirmed`], for a scan of `selection`.
    pub fn is_confirmed(&self, snapshot: &ScanSnapshot<F>, selection: Selection<'_>) -> bool {
        let confirmed_lsn = find_confirmed_lsn(&snapshot.0.sections, selection.key_range());
        !snapshot.is_from_hot_copy()
            && self.engine.is_snapshot_confirmed(&snapshot.0, confirmed_lsn)
    }

    /// Predicts whether a snapshot for `request` will be confirmed.
    pub fn is_confirmation_expected(&self, request: &ScanRequest<'_>) -> bool {
        let (data, lsn) =
            (self.engine.shared.slots.lock_sections(request.slot), request.commit_lsn);
        data.confirmation.covers_lsn(lsn)
            && !(self.uses_hot_copies && data.select_hot_key(request.selection).is_some())
            && find_confirmed_lsn(data.sections(), request.selection.key_range()) <= lsn
    }
}

fn plan_parts<F: FileSystem>(
    sections: &[Section<F>],
    key_hash: u64,
    key: &[u8],
    member_range: HashRange,
) -> Parts<F> {
    let [replacement, update, delta] =
        [KeyContent::Replacement, KeyContent::Update, KeyContent::Delta]
            .map(|content| FilterEntry::for_key(key_hash, content));
    let members = match member_range.first == member_range.last {
        true => FilterEntry::for_member(key_hash, member_range.first),
        false => update,
    };
    let mut parts = Parts::new();
    for section in sections.iter().rev() {
        let may_contain = |entry| section.may_contain(key_hash, entry);
        let may_replace = may_contain(replacement);
        // The directory halves the false positives of the many sections without updates.
        if !(may_replace || may_contain(update) && section.has_updates()) {
            continue;
        }
        let has_members = may_replace || may_contain(members);
        let has_key_effects = may_replace || may_contain(delta);
        let mut add_part = |extent, may_replace, effects| {
            parts.push(Part { section: section.clone(), extent, may_replace, effects });
        };
        let large_key = (section.contents().find_large_key(key_hash, key))
            .filter(|large_key| large_key.name.is_some());
        let find_extent = |range| Some(section.get_extent(large_key?.find_member_blocks(range)?));
        match (find_extent(HashRange { first: 0, last: 0 }), find_extent(member_range)) {
            (Some(key_extent), Some(member_extent)) if key_extent.end <= member_extent.start => {
                if has_members {
                    add_part(member_extent, false, Vec::new());
                }
                match large_key.and_then(|large_key| large_key.key_effects.as_deref()) {
                    Some(effects) => add_part(0..0, may_replace, effects.to_vec()),
                    None => add_part(key_extent, may_replace, Vec::new()),
                }
            }
            _ if !has_members && !has_key_effects => {}
            (Some(key_extent), Some(member_extent)) => {
                add_part(key_extent.start..member_extent.end, may_replace, Vec::new());
            }
            _ => {
                let extent = section.find_extent(HashRange { first: key_hash, last: key_hash });
                add_part(extent, may_replace, Vec::new());
            }
        }
        if large_key.is_some_and(|large_key| large_key.has_replacement) {
            break;
        }
    }
    parts
}

impl<F: FileSystem> Fetch<F> {
    /// Returns the ID of a read that can start now.
    pub fn poll_read(&mut self) -> Option<usize> {
        while !self.has_failed && self.next_index < self.parts.len() {
            if let Some(previous) = self.parts[..self.next_index].last() {
                if previous.may_replace && self.pending_count > 0 {
                    return None;
                }
                if previous.has_replacement() {
                    self.parts.truncate(self.next_index);
                    return None;
                }
            }
            self.next_index += 1;
            if !self.parts[self.next_index - 1].extent.is_empty() {
                self.pending_count += 1;
                return Some(self.next_index - 1);
            }
        }
        None
    }

    /// The file and the offsets of a direct read. It covers whole pages, which disks read faster
    /// than fewer sectors (`journal/storage-cold-reads.md`).
    pub fn get_read(&self, read_id: usize) -> (&F::File, Range<u64>) {
        let Part { section, extent, .. } = &self.parts[read_id];
        let alignment = PAGE_SIZE as u64;
        let start = extent.start - extent.start % alignment;
        (&section.run.file, start..extent.end.next_multiple_of(alignment))
    }

    /// `bytes` is `None` if the read failed or was abandoned. `scratch` can be reused between calls.
    pub fn handle_read(&mut self, read_id: usize, bytes: Option<&[u8]>, scratch: &mut Vec<u8>) {
        self.pending_count -= 1;
        let (start, max_bytes) = (self.get_read(read_id).1.start, self.max_bytes);
        let Self { key_hash, member_range, ref key, .. } = *self;
        let selection = Selection::Key { key_hash, key, member_range };
        let Part { section, extent, effects, .. } = &mut self.parts[read_id];
        let offsets = (extent.start - start) as usize..(extent.end - start) as usize;
        let mut is_padded = false;
        let add_effect = |effect: Effect<'_>| {
            if selection.contains(&effect) {
                is_padded |= effect.get_padded_length() > max_bytes;
                effects.extend_from_slice(effect.encoded);
            }
        };
        let result = bytes.and_then(|bytes| {
            section.run.counters.run_read_bytes.add(bytes.len() as u64);
            let cache = self.cache.as_ref().filter(|cache| cache.covers_extent(extent));
            section.run.visit_effects(bytes.get(offsets)?, extent.start, scratch, cache, add_effect)
        });
        self.has_failed |= result.is_none() || is_padded;
    }

    /// Whether the result needs no comparison with another replica.
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    /// Valid after `poll_read` has returned `None`.
    pub fn is_finished(&self) -> bool {
        self.pending_count == 0
    }

    /// Performs all reads, blocking on each.
    pub fn read_blocking(&mut self) {
        while let Some(read_id) = self.poll_read() {
            let (file, range) = self.get_read(read_id);
            let mut buffer = AlignedBuffer::new((range.end - range.start) as usize);
            let bytes = &mut buffer[..(range.end - range.start) as usize];
            let result = file.read_direct(range.start, bytes);
            self.handle_read(read_id, result.is_ok().then_some(bytes), &mut Vec::new());
        }
    }

    /// Returns the items that `Scanner::scan` would emit, or `None` if the fetch needs a scanner.
    pub fn finish(self) -> Option<Vec<ReadItem>> {
        if self.has_failed {
            return None;
        }
        let mut sources = SmallVec::<[Vec<u8>; 4]>::new();
        let mut previous_section: Option<Section<F>> = None;
        for Part { section, effects, .. } in self.parts.into_iter().rev() {
            match sources.last_mut() {
                Some(source) if previous_section.is_some_and(|other| other.is_same(&section)) => {
                    source.extend_from_slice(&effects);
                }
                _ => sources.push(effects),
            }
            previous_section = Some(section);
        }
        sources.push(self.unflushed_effects);
        let sources = sources.into_iter().filter(|effects| !effects.is_empty());
        let mut cursors: Vec<Cursor<F>> = sources
            .map(|effects| Cursor::from_effects(effects, false).ok())
            .collect::<Option<_>>()?;

        let Self { slot, key_hash, member_range, max_key_bytes, lsn, .. } = self;
        let selection = Selection::Key { key_hash, key: &self.key, member_range };
        let request = ScanRequest {
            slot,
            commit_lsn: lsn,
            min_lsn: lsn,
            max_lsn: lsn,
            selection,
            max_key_bytes,
        };
        let mut items = Vec::with_capacity(2);
        let mut add_item = |item| {
            items.push(item);
            ControlFlow::Continue(())
        };
        let mut output = ItemOutput::new(&request, &mut add_item);
        _ = merge_cursors(slot, &mut cursors, selection, true, &mut output).ok()?;
        output.finish(lsn, self.history);
        Some(items)
    }
}
