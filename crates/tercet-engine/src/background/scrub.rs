//! Finds latent corruption before a read or a restart depends on the data.

use std::sync::atomic::Ordering;

use crate::catalog::MANIFEST_NAME;
use crate::engine::Engine;
use crate::error::Result;
use crate::format::FileKind;
use crate::fs::{FileSystem, read_checked_file};
use crate::run::{ReadBuffer, Section};
use crate::wal::WalReader;

impl<F: FileSystem> Engine<F> {
    /// Verifies the next run file, bypassing the page cache, and adds to `get_corrupt_slots`.
    /// Damage to anything that is also in memory is repaired locally. Returns `false` at the end of
    /// each pass.
    pub fn run_scrub_step(&self) -> Result<bool> {
        let shared = &self.shared;
        let mut next_id = shared.next_scrub_id.lock();
        let run = shared.catalog.lock().runs.range(*next_id..).next().map(|(_, run)| run.clone());
        let Some(run) = run else {
            *next_id = 0;
            return self.scrub_recovery_state().map(|()| false);
        };
        *next_id = run.id + 1;

        let mut buffer = ReadBuffer::default();
        buffer.pacer = self.step_pacer.clone();
        for section in run.get_sections() {
            let is_live = || {
                shared
                    .slots
                    .lock_sections(section.slot)
                    .sections()
                    .iter()
                    .any(|live| live.is_same(&section))
            };
            if is_live()
                && let Err(error) = verify_section(&section, &mut buffer)
                && is_live()
            {
                tracing::error!(%error, slot = section.slot, "scrub found an unreadable block");
                shared.record_slot_error(section.slot, section.generation, &error);
            }
        }
        if let Err(error) = run.verify_metadata() {
            tracing::error!(%error, "scrub found a run's directory or index unreadable");
            run.needs_rewrite.store(true, Ordering::Relaxed);
            shared.request_planning();
        }
        Ok(true)
    }

    /// A flush replaces the manifest, the state file and the WAL that recovery would replay.
    fn scrub_recovery_state(&self) -> Result<()> {
        if self.is_metadata_intact() && self.is_unflushed_wal_intact() {
            return Ok(());
        }
        tracing::error!("scrub found a corrupt manifest, state file or WAL; rewriting from memory");
        let _guard = self.shared.flush_lock.lock();
        self.flush(&mut |_| {})
    }

    fn is_metadata_intact(&self) -> bool {
        let catalog = self.shared.catalog.lock();
        let is_intact =
            |name: &str| matches!(read_checked_file(&*self.shared.fs, name), Ok(Some(_)));
        is_intact(MANIFEST_NAME)
            && catalog
                .state_file_ids
                .last()
                .is_none_or(|&id| is_intact(&FileKind::State.format_name(id)))
    }

    fn is_unflushed_wal_intact(&self) -> bool {
        let wal = &self.shared.wal;
        let mut reader = WalReader::new(wal, wal.replay_position.get());
        reader.pacer = self.step_pacer.clone();
        let end_position = wal.durable_position.get();
        while let Ok(Some(_)) = reader.read_batch(end_position) {}
        // A concurrent flush may have released the segment at which the reader stopped.
        reader.position >= end_position || reader.position < wal.replay_position.get()
    }
}

fn verify_section<F: FileSystem>(section: &Section<F>, buffer: &mut ReadBuffer) -> Result<()> {
    let contents = section.contents();
    let mut offset = contents.data_offset;
    while offset < contents.data_end() {
        offset += section.run.read_block(offset, contents.data_end(), buffer)?.len() as u64;
    }
    Ok(())
}
