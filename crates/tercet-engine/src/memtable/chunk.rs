use std::ops::RangeInclusive;
use std::sync::OnceLock;

use bytes::Bytes;
use tercet_data::effect::{Effect, EffectClass, EffectError, decode_effects};
use tercet_log::{Lsn, Record, RecordError, Slot};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::EngineError;
use crate::format::read_u32;
use crate::selection::{IndexKey, Selection};

#[derive(Clone, Debug, thiserror::Error)]
#[error(transparent)]
pub enum ChunkError {
    InvalidEffects(#[from] EffectError),
    Damaged(#[from] RecordError),
}

impl ChunkError {
    pub fn into_engine_error(self, slot: Slot) -> EngineError {
        match self {
            Self::InvalidEffects(error) => EngineError::invalid_effects(slot, error),
            Self::Damaged(source) => EngineError::DamagedRecord { slot, source },
        }
    }
}

/// Immutable, consecutive, encoded records of one slot.
pub struct Chunk {
    /// The LSN before the first record.
    pub base_lsn: Lsn,
    pub last_lsn: Lsn,
    records: Bytes,
    index: OnceLock<Result<ChunkIndex, ChunkError>>,
}

/// Effect offsets, built by the first read that selects a part of the slot.
#[derive(Default)]
pub struct ChunkIndex {
    entries: Vec<(IndexKey, EffectHandle)>,
    clears: Vec<EffectHandle>,
}

#[derive(Clone, Copy)]
pub struct EffectHandle {
    offset: u32,
    pub length: u32,
    /// Verifying the record's own checksum would mean reading all of its other effects.
    checksum: u32,
}

fn compute_effect_checksum(encoded: &[u8]) -> u32 {
    xxh3_64(encoded) as u32
}

impl ChunkIndex {
    fn find_range(&self, range: RangeInclusive<IndexKey>) -> impl Iterator<Item = EffectHandle> {
        let start = self.entries.partition_point(|(key, ..)| key < range.start());
        let entries = self.entries[start..].iter().take_while(move |(key, ..)| key <= range.end());
        entries.map(|&(_, handle)| handle)
    }

    /// At least the effects of `selection`.
    pub fn find_effects(&self, selection: Selection<'_>) -> impl Iterator<Item = EffectHandle> {
        let (keys, members) = (selection.key_range(), selection.member_range());
        let key_level = IndexKey::new(keys.first, 0);
        let key_level_effects = (members.first > 0).then(|| self.find_range(key_level..=key_level));
        let range =
            IndexKey::new(keys.first, members.first)..=IndexKey::new(keys.last, members.last);
        self.find_range(range).chain(key_level_effects.into_iter().flatten())
    }
}

#[inline]
pub(super) fn read_record_length(records: &[u8]) -> usize {
    const PAYLOAD_LENGTH_OFFSET: usize = 4;
    Record::HEADER_LENGTH + read_u32(records, PAYLOAD_LENGTH_OFFSET) as usize
}

/// Yields each of the concatenated `records`.
pub fn split_records(mut records: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = (!records.is_empty()).then(|| read_record_length(records))?;
        records.split_off(..length)
    })
}

impl Chunk {
    pub fn new(base_lsn: Lsn, last_lsn: Lsn, records: impl Into<Bytes>) -> Self {
        Self { base_lsn, last_lsn, records: records.into(), index: OnceLock::new() }
    }

    /// The chunk's records after `base_lsn`, up to `last_lsn`.
    pub fn get_records(&self, base_lsn: Lsn, last_lsn: Lsn) -> &[u8] {
        &self.records[self.find_end(base_lsn.min(last_lsn))..self.find_end(last_lsn)]
    }

    /// Like [`Self::get_records`], for a reader that keeps them.
    pub fn share_records(&self, base_lsn: Lsn, last_lsn: Lsn) -> Bytes {
        self.records.slice_ref(self.get_records(base_lsn, last_lsn))
    }

    /// The offset after the chunk's records up to `lsn`.
    fn find_end(&self, lsn: Lsn) -> usize {
        if lsn >= self.last_lsn {
            return self.records.len();
        }
        (self.base_lsn..lsn).fold(0, |offset, _| self.get_record_end(offset))
    }

    #[inline]
    fn get_record_end(&self, offset: usize) -> usize {
        offset + read_record_length(&self.records[offset..])
    }

    /// Verifies the records up to `last_lsn`, and visits each of their effects with its offset.
    #[inline]
    pub fn visit_all<'a>(
        &'a self,
        last_lsn: Lsn,
        mut visit: impl FnMut(Effect<'a>, u32),
    ) -> Result<(), ChunkError> {
        let mut offset = 0;
        for _ in self.base_lsn..last_lsn.min(self.last_lsn) {
            let record_end = offset + Record::parse(&self.records[offset..])?.1;
            offset += Record::HEADER_LENGTH;
            while offset < record_end {
                let effect = Effect::decode(&self.records[offset..record_end])?;
                visit(effect, offset as u32);
                offset += effect.encoded.len();
            }
        }
        Ok(())
    }

    /// Like `visit_all`, in any order, for each `Clear` and at least the effects of `selection`.
    pub fn visit_indexed<'a>(
        &'a self,
        last_lsn: Lsn,
        selection: Selection<'_>,
        mut visit: impl FnMut(Effect<'a>, u32),
    ) -> Result<(), ChunkError> {
        let (index, end) = (self.get_index()?, self.find_end(last_lsn));
        let handles = index.find_effects(selection).chain(index.clears.iter().copied());
        for handle in handles.filter(|handle| (handle.offset as usize) < end) {
            let encoded = &self.records[handle.offset as usize..][..handle.length as usize];
            let (expected, actual) = (handle.checksum, compute_effect_checksum(encoded));
            if actual != expected {
                return Err(RecordError::ChecksumMismatch { expected, actual }.into());
            }
            visit(Effect::decode(encoded)?, handle.offset);
        }
        Ok(())
    }

    pub fn byte_count(&self) -> usize {
        self.records.len()
    }

    /// Decodes effects from the start, up to the first invalid one.
    pub fn iterate_effects(&self) -> impl Iterator<Item = Effect<'_>> {
        split_records(&self.records)
            .flat_map(|record| decode_effects(&record[Record::HEADER_LENGTH..]))
            .map_while(Result::ok)
    }

    /// The index, if it is built and valid.
    pub fn find_index(&self) -> Option<&ChunkIndex> {
        self.index.get()?.as_ref().ok()
    }

    pub fn get_index(&self) -> Result<&ChunkIndex, ChunkError> {
        self.index.get_or_init(|| self.build_index()).as_ref().map_err(ChunkError::clone)
    }

    fn build_index(&self) -> Result<ChunkIndex, ChunkError> {
        let mut index = ChunkIndex::default();
        index.entries.reserve((self.last_lsn - self.base_lsn) as usize);
        self.visit_all(self.last_lsn, |effect, offset| {
            let checksum = compute_effect_checksum(effect.encoded);
            let handle = EffectHandle { offset, length: effect.encoded.len() as u32, checksum };
            match effect.class() {
                EffectClass::Clear => index.clears.push(handle),
                _ => index.entries.push((IndexKey::from_effect(&effect), handle)),
            }
        })?;
        index.entries.sort_unstable_by_key(|&(key, handle)| (key, handle.offset));
        Ok(index)
    }
}
