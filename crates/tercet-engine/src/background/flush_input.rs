//! Turns one slot's unflushed records into a section.

use tercet_data::effect::{EffectClass, decode_effects};
use tercet_log::{Record, Slot};

use crate::catalog::StoredSlot;
use crate::error::{EngineError, Result};
use crate::fs::FileSystem;
use crate::memtable::SortedEffects;
use crate::run::{RunWriter, Section, SectionHeader};
use crate::slot::{RecordChange, SlotData};
use crate::write_queue::QueuedWrite;

const INITIAL_RECORD_CAPACITY: usize = 64;

/// One slot as of the moment when the flush visited it.
pub struct FlushInput<'a, F: FileSystem> {
    pub stored: StoredSlot,
    /// The records after `stored.flushed_lsn`.
    pub records: Vec<&'a [u8]>,
    has_sections: bool,
    sections_with_large_keys: Vec<Section<F>>,
}

impl<'a, F: FileSystem> FlushInput<'a, F> {
    pub fn new(slot: Slot, data: &SlotData<F>) -> Self {
        let has_large_keys = |section: &&Section<F>| !section.contents().large_keys.is_empty();
        Self {
            stored: StoredSlot {
                slot,
                state: data.state.clone(),
                flushed_lsn: data.memtable.base_lsn(),
                records: Default::default(),
            },
            records: Vec::with_capacity(INITIAL_RECORD_CAPACITY),
            has_sections: !data.sections().is_empty(),
            sections_with_large_keys: data
                .sections()
                .iter()
                .filter(has_large_keys)
                .cloned()
                .collect(),
        }
    }

    #[inline]
    pub fn apply_write(&mut self, write: QueuedWrite<'a>, next_sequence: u64) {
        match self.stored.state.apply_write(write, next_sequence) {
            Some(RecordChange::Append(record)) => self.records.push(record),
            Some(RecordChange::Truncate(last_lsn)) => {
                self.records.truncate((last_lsn - self.stored.flushed_lsn) as usize);
            }
            None => {}
        }
    }

    fn count_committed_records(&self) -> usize {
        (self.stored.state.log.commit_lsn - self.stored.flushed_lsn) as usize
    }

    /// Writes the committed records to `writer`, and returns the rest of the slot.
    pub fn write_slot(
        mut self,
        writer: &mut RunWriter<F>,
        pace: &mut dyn FnMut(usize),
    ) -> Result<StoredSlot> {
        let has_section = self.count_committed_records() > 0;
        let result = has_section.then(|| write_section(&self, writer, pace));
        // The files that replace these records get new checksums, which would hide any damage.
        for record in &self.records {
            let slot = self.stored.slot;
            Record::parse(record).map_err(|source| EngineError::DamagedRecord { slot, source })?;
        }
        if let Some(result) = result {
            match result {
                Ok(()) => {
                    self.records.drain(..self.count_committed_records());
                    self.stored.flushed_lsn = self.stored.state.log.commit_lsn;
                }
                // The records are kept in the state file, and the other slots are unaffected.
                Err(error @ EngineError::InvalidEffects { .. }) => {
                    tracing::error!(%error, "cannot flush a slot");
                }
                Err(error) => return Err(error),
            }
        }
        Ok(StoredSlot { records: self.records.concat().into(), ..self.stored })
    }
}

fn write_section<F: FileSystem>(
    input: &FlushInput<F>,
    writer: &mut RunWriter<F>,
    pace: &mut dyn FnMut(usize),
) -> Result<()> {
    let StoredSlot { slot, ref state, flushed_lsn, .. } = input.stored;
    let last_lsn = state.log.commit_lsn;
    let convert_error = |error| EngineError::invalid_effects(slot, error);
    let records = &input.records[..input.count_committed_records()];
    let sort_effects = || {
        let mut sorted = SortedEffects::from_records(records).map_err(convert_error)?;
        sorted.is_complete |= !input.has_sections;
        Ok(sorted)
    };
    let sorted = sort_effects()?;
    let supersedes_sections = sorted.is_complete && input.has_sections;
    let mut header = SectionHeader {
        slot,
        generation: state.generation,
        level: 0,
        base_lsn: if sorted.is_complete { 0 } else { flushed_lsn },
        last_lsn,
        log_bytes: records.iter().map(|record| record.len() as u64).sum(),
        superseded_large_key_bytes: 0,
    };
    writer.start_section(header.base_lsn == 0);
    // One small effect can remove most of a large collection.
    let large_keys =
        input.sections_with_large_keys.iter().flat_map(|section| &section.contents().large_keys);
    writer.track_keys(
        large_keys.filter(|key| key.element_counts.added_count > 0).map(|key| key.hash),
    );
    let mut write_result = Ok(());
    let reduce_result = sorted.reduce(&mut |effect| {
        if effect.class() == EffectClass::Replacement {
            for contents in input.sections_with_large_keys.iter().map(Section::contents) {
                if let Some(large_key) = contents.find_large_key(effect.key_hash, effect.key) {
                    header.superseded_large_key_bytes +=
                        contents.estimate_compressed_bytes(large_key.byte_count);
                }
            }
        }
        if write_result.is_ok() {
            writer.add_effect(effect);
            write_result = writer.write_pending(pace);
        }
    });
    write_result?;
    reduce_result.map_err(convert_error)?;
    sort_effects()?.reduce(&mut |effect| writer.expect_effect(effect)).map_err(convert_error)?;
    for effect in records.iter().flat_map(|record| decode_effects(&record[Record::HEADER_LENGTH..]))
    {
        writer.expect_key(effect.map_err(convert_error)?.key_hash);
    }
    if supersedes_sections || !writer.is_section_empty() {
        writer.finish_section(header);
    }
    Ok(())
}
