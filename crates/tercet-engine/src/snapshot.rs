//! Replacing slots with a peer's snapshot.
//!
//! A snapshot is a run whose sections have a new generation. It enters the manifest while those
//! sections are still dead, and one WAL batch then switches the slots to that generation.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tercet_data::effect::{Effect, EffectClass, SortKey, decode_effects};
use tercet_log::{EpochHistory, Lsn, Slot};

use crate::engine::{Engine, Shared};
use crate::error::{EngineError, Result};
use crate::fs::FileSystem;
use crate::run::{CHECKPOINT_LEVEL, Run, RunWriter, Section, SectionHeader};
use crate::snapshot_blocks::{BlockChecksum, split_block};
use crate::statistics::Counters;
use crate::wal::Reset;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SnapshotSlot {
    pub slot: Slot,
    pub lsn: Lsn,
    pub history: EpochHistory,
    /// Two replicas have the same contents, so the slot needs no further comparison.
    pub is_confirmed: bool,
}

/// Writes the output of whole-slot scans, one slot after another, to one file.
pub struct SnapshotBuilder<F: FileSystem> {
    shared: Arc<Shared<F>>,
    writer: RunWriter<F>,
    slots: Vec<SnapshotSlot>,
    section_indexes: BTreeMap<Slot, usize>,
    current: Option<LastEffect>,
    /// Of the current slot.
    checksum: BlockChecksum,
    is_confirmed: bool,
    used_space: UsedSpace,
}

/// A builder's part of `incoming_snapshot_bytes`.
struct UsedSpace {
    counters: Arc<Counters>,
    byte_count: u64,
}

impl UsedSpace {
    fn grow_to(&mut self, byte_count: u64) {
        let added_bytes = byte_count - std::mem::replace(&mut self.byte_count, byte_count);
        self.counters.incoming_snapshot_bytes.add(added_bytes);
    }
}

impl Drop for UsedSpace {
    fn drop(&mut self) {
        self.counters.incoming_snapshot_bytes.subtract(self.byte_count);
    }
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
            checksum: BlockChecksum::default(),
            is_confirmed: false,
            used_space: UsedSpace { counters: self.shared.counters.clone(), byte_count: 0 },
        })
    }
}

impl<F: FileSystem> SnapshotBuilder<F> {
    /// Adds the next effects of `slot`. After an error the slot must be abandoned.
    pub fn add_effects(&mut self, slot: Slot, effects: &[u8]) -> Result<()> {
        self.check_slot(slot)?;
        self.is_confirmed = false;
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
            // The sender's checksum, or a comparison after the installation, covers the input.
            self.writer.expect_effect(effect);
        }
        self.current = previous.map(|SortKey { key_hash, key, member }| LastEffect {
            slot,
            key_hash,
            key: key.to_vec(),
            member: member.map(|(hash, member)| (hash, member.to_vec())),
        });
        self.used_space.grow_to(self.writer.end_offset());
        self.writer.write_pending(&mut |_| {})
    }

    /// Like [`Self::add_effects`], for the output of a [`crate::BlockEncoder`].
    pub fn add_blocks(&mut self, slot: Slot, mut blocks: &[u8]) -> Result<()> {
        let mut buffer = Vec::new();
        while !blocks.is_empty() {
            let (stored, contents) = split_block(&mut blocks, &mut buffer)
                .ok_or_else(|| EngineError::invalid_effects(slot, "a block is damaged"))?;
            let first = Effect::decode(contents)
                .map_err(|error| EngineError::invalid_effects(slot, error))?;
            self.writer.start_compressed_block(first.key_hash, contents.len(), stored);
            self.add_effects(slot, contents)?;
            // Last, so that it covers all that the writer has verified against.
            self.checksum.add_block(contents);
        }
        Ok(())
    }

    /// Checks that the blocks of `slot` are all that its sender has encoded. If the sender has compared
    /// them with a peer, the installed slot is confirmed.
    pub fn verify_checksum(&mut self, slot: Slot, expected: u64, is_compared: bool) -> Result<()> {
        self.check_slot(slot)?;
        let actual = self.checksum.0;
        if actual != expected {
            let reason = format!("snapshot has checksum {actual:#x}, expected {expected:#x}");
            return Err(EngineError::invalid_effects(slot, reason));
        }
        self.is_confirmed = is_compared;
        Ok(())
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
        self.slots.push(SnapshotSlot { slot, lsn, history, is_confirmed: self.is_confirmed });
        self.abandon_slot();
        let data = self.shared.slots.lock_sections(slot);
        Ok(new_bytes < data.sections().iter().map(|section| section.contents().data_length).sum())
    }

    /// Discards the effects added since the last `finish_slot`.
    pub fn abandon_slot(&mut self) {
        self.writer.start_section(true);
        (self.current, self.checksum, self.is_confirmed) = Default::default();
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

    pub(crate) fn create_reset(&self, slot: Slot) -> (Reset, InstalledSection<F>) {
        let Some(&index) = self.section_indexes.get(&slot) else {
            panic!("slot {slot} is not in the snapshot");
        };
        let SnapshotSlot { lsn, history, is_confirmed, .. } = self.slots[index].clone();
        let section = InstalledSection { section: Section::new(&self.run, index), is_confirmed };
        (Reset { slot, generation: self.run.id, lsn, history }, section)
    }
}

pub(crate) struct InstalledSection<F: FileSystem> {
    pub section: Section<F>,
    pub is_confirmed: bool,
}

impl<F: FileSystem> Drop for StagedSnapshot<F> {
    fn drop(&mut self) {
        self.run.is_staged.store(*self.is_kept.get_mut(), Ordering::Release);
    }
}
