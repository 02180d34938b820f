//! Replacing slots with a peer's snapshot.
//!
//! A snapshot is a run whose sections have a new generation. It enters the manifest while those
//! sections are still dead, and one WAL batch then switches the slots to that generation.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tercet_data::effect::{EffectClass, SortKey, decode_effects};
use tercet_log::{EpochHistory, Lsn, Slot};

use crate::engine::{Engine, Shared};
use crate::error::{EngineError, Result};
use crate::fs::FileSystem;
use crate::run::{CHECKPOINT_LEVEL, Run, RunWriter, Section, SectionHeader};
use crate::wal::Reset;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SnapshotSlot {
    pub slot: Slot,
    pub lsn: Lsn,
    pub history: EpochHistory,
}

/// Writes the output of whole-slot scans, one slot after another, to one file.
pub struct SnapshotBuilder<F: FileSystem> {
    shared: Arc<Shared<F>>,
    writer: RunWriter<F>,
    slots: Vec<SnapshotSlot>,
    section_indexes: BTreeMap<Slot, usize>,
    current: Option<LastEffect>,
}

/// The slot being added, and the sort key of its last effect.
struct LastEffect {
    slot: Slot,
    key_hash: u64,
    key: Vec<u8>,
    member: Option<(u64, Vec<u8>)>,
}

impl<F: FileSystem> Engine<F> {
    pub fn create_snapshot_builder(&self) -> Result<SnapshotBuilder<F>> {
        let mut writer = RunWriter::create(&self.shared)?;
        writer.start_section(true);
        Ok(SnapshotBuilder {
            shared: self.shared.clone(),
            writer,
            slots: Vec::new(),
            section_indexes: BTreeMap::new(),
            current: None,
        })
    }
}

impl<F: FileSystem> SnapshotBuilder<F> {
    /// Adds the next effects of `slot`. After an error the slot must be abandoned.
    pub fn add_effects(&mut self, slot: Slot, effects: &[u8]) -> Result<()> {
        self.check_slot(slot)?;
        let mut previous = self.current.as_ref().map(|last| SortKey {
            key_hash: last.key_hash,
            key: &last.key,
            member: last.member.as_ref().map(|(hash, member)| (*hash, &member[..])),
        });
        for effect in decode_effects(effects) {
            let effect = effect.map_err(|error| EngineError::invalid_effects(slot, error))?;
            let sort_key = Some(effect.sort_key());
            if effect.class() == EffectClass::Clear || sort_key < previous {
                return Err(EngineError::invalid_effects(slot, "snapshot is not in storage order"));
            }
            previous = sort_key;
            self.writer.add_effect(effect);
            // There is no second source. The slot is compared with a peer after its installation.
            self.writer.expect_effect(effect);
        }
        self.current = previous.map(|SortKey { key_hash, key, member }| LastEffect {
            slot,
            key_hash,
            key: key.to_vec(),
            member: member.map(|(hash, member)| (hash, member.to_vec())),
        });
        self.writer.write_pending(&mut |_| {})
    }

    /// Declares that the effects added for `slot`, which may be none, are its state at `lsn`.
    /// Returns whether they take less space than the slot's sections do now.
    pub fn finish_slot(&mut self, slot: Slot, lsn: Lsn, history: EpochHistory) -> Result<bool> {
        self.check_slot(slot)?;
        let new_bytes = self.writer.finish_section(SectionHeader {
            slot,
            generation: self.writer.id(),
            level: CHECKPOINT_LEVEL,
            last_lsn: lsn,
            ..SectionHeader::default()
        });
        self.section_indexes.insert(slot, self.slots.len());
        self.slots.push(SnapshotSlot { slot, lsn, history });
        self.abandon_slot();
        let data = self.shared.slots.lock_sections(slot);
        Ok(new_bytes < data.sections().iter().map(|section| section.contents().data_length).sum())
    }

    /// Discards the effects added since the last `finish_slot`.
    pub fn abandon_slot(&mut self) {
        self.writer.start_section(true);
        self.current = None;
    }

    fn check_slot(&self, slot: Slot) -> Result<()> {
        if usize::from(slot) >= tercet_log::SLOT_COUNT
            || self.section_indexes.contains_key(&slot)
            || self.current.as_ref().is_some_and(|last| last.slot != slot)
        {
            return Err(EngineError::invalid_effects(
                slot,
                "slot is out of range, repeated or interleaved",
            ));
        }
        Ok(())
    }

    /// Makes the finished slots durable. No slot changes until the snapshot is installed.
    pub fn finish(self) -> Result<StagedSnapshot<F>> {
        let data_bytes = self.writer.end_offset();
        let run = self.writer.finish(&mut |_| {})?;
        run.is_staged.store(true, Ordering::Release);
        let section_bytes: u64 =
            run.directory.iter().map(|(_, contents)| contents.data_length).sum();
        // The blocks of abandoned slots belong to no section, so nothing else would free them.
        let is_sparse = data_bytes - section_bytes > data_bytes / 8;
        run.needs_rewrite.fetch_or(is_sparse, Ordering::Relaxed);
        let (slots, section_indexes, is_kept) = (self.slots, self.section_indexes, false.into());
        let snapshot = StagedSnapshot { run, slots, section_indexes, is_kept };
        let mut catalog = self.shared.catalog.lock();
        catalog.runs.insert(snapshot.run.id, snapshot.run.clone());
        catalog.commit(&self.shared)?;
        Ok(snapshot)
    }
}

/// A durable snapshot. If it is dropped uninstalled, a later compaction step removes its file.
pub struct StagedSnapshot<F: FileSystem> {
    run: Arc<Run<F>>,
    slots: Vec<SnapshotSlot>,
    section_indexes: BTreeMap<Slot, usize>,
    is_kept: AtomicBool,
}

impl<F: FileSystem> StagedSnapshot<F> {
    /// Keeps the file until the process stops.
    pub(crate) fn keep_staged(&self) {
        self.is_kept.store(true, Ordering::Relaxed);
    }

    pub fn slots(&self) -> &[SnapshotSlot] {
        &self.slots
    }

    pub(crate) fn create_reset(&self, slot: Slot) -> (Reset, Section<F>) {
        let Some(&index) = self.section_indexes.get(&slot) else {
            panic!("slot {slot} is not in the snapshot");
        };
        let SnapshotSlot { lsn, history, .. } = self.slots[index].clone();
        (Reset { slot, generation: self.run.id, lsn, history }, Section::new(&self.run, index))
    }
}

impl<F: FileSystem> Drop for StagedSnapshot<F> {
    fn drop(&mut self) {
        self.run.is_staged.store(*self.is_kept.get_mut(), Ordering::Release);
    }
}
