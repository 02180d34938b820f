use std::io::IoSlice;
use std::sync::Arc;

use tercet_log::durable::LogWrite;
use tercet_log::{EpochHistory, Slot};

use crate::confirmation::Confirmation;
use crate::engine::Shared;
use crate::error::Result;
use crate::fs::FileSystem;
use crate::record_file::{RecordFile, RecordReference};
use crate::snapshot::{InstalledSection, StagedSnapshot};
use crate::wal::{Reset, WalWriter, encode_reference, encode_reset, encode_write};
use crate::witness_log::WitnessLog;
use crate::write_queue::is_deferrable;

/// Entries that need no sync are written anyway once they reach this size.
const MAX_DEFERRED_BYTES: usize = 1 << 20;
const AVERAGED_BATCH_COUNT: u64 = 64;
const MAX_IDLE_BUFFER_BYTES: usize = 16 << 20;

/// The only handle that changes logs.
///
/// Each call is atomic, and its changes are durable and visible to readers when it returns. After
/// an error that is not [fatal](crate::EngineError::is_fatal), the call had no effect.
pub struct LogWriter<F: FileSystem> {
    shared: Arc<Shared<F>>,
    wal_writer: WalWriter<F>,
    /// Between calls, the entries that are applied but wait for the next batch.
    batch: Vec<u8>,
    batch_entry_count: u64,
    record_files: Vec<RecordFile<F>>,
    /// These count towards a flush only once committed, or it would copy them to the state file.
    uncommitted_files: Vec<RecordReference>,
    witness_log: WitnessLog<F>,
}

impl<F: FileSystem> LogWriter<F> {
    pub(crate) fn open(shared: Arc<Shared<F>>) -> Result<Self> {
        let witness_log = WitnessLog::open(shared.clone())?;
        let wal_writer = WalWriter::new(&shared.wal);
        let (batch, batch_entry_count, record_files, uncommitted_files) = Default::default();
        Ok(Self {
            shared,
            wal_writer,
            batch,
            batch_entry_count,
            record_files,
            uncommitted_files,
            witness_log,
        })
    }

    /// Fails if the disk refuses writes at the end of the WAL, other than for lack of space.
    pub fn probe_write(&mut self) -> Result<()> {
        match self.shared.wal.probe_write() {
            Err(error) if error.is_out_of_space() => Ok(()),
            result => result,
        }
    }

    pub fn get_witness_log(&mut self) -> &mut WitnessLog<F> {
        &mut self.witness_log
    }

    /// The end of the durable WAL. It never decreases, across restarts too.
    pub fn wal_position(&self) -> u64 {
        self.shared.wal.durable_position.get()
    }

    /// Makes a later append of the file's record write only a reference to the WAL.
    pub fn add_record_file(&mut self, file: RecordFile<F>) {
        self.record_files.push(file);
    }

    pub fn remove_unused_record_files(&mut self) {
        self.record_files.clear();
    }

    /// Persists `writes` with one synchronous write. If all are `Commit` or `PruneHistory`, they
    /// take effect without I/O and become durable with the next batch.
    pub fn write(&mut self, writes: &[LogWrite]) -> Result<()> {
        let needs_sync =
            self.batch.len() >= MAX_DEFERRED_BYTES || !writes.iter().all(is_deferrable);
        let old_uncounted_bytes = self.count_uncommitted_file_bytes();
        let first_sequence = match self.record_files.is_empty() {
            true => self.log_entries(writes, encode_write, needs_sync)?,
            false => self.log_with_references(writes, needs_sync)?,
        };
        let appended_bytes = self.shared.slots.enqueue_writes(writes, first_sequence);
        self.uncommitted_files.retain(|file| {
            !writes.iter().any(|write| match *write {
                LogWrite::Commit { slot, lsn } => slot == file.slot && lsn >= file.lsn,
                LogWrite::Truncate { slot, last_lsn } => slot == file.slot && last_lsn < file.lsn,
                _ => false,
            })
        });
        let counted_bytes =
            appended_bytes as u64 + old_uncounted_bytes - self.count_uncommitted_file_bytes();
        self.shared.counters.appended_bytes.add(counted_bytes);
        self.shared.counters.uncommitted_file_bytes.set(self.count_uncommitted_file_bytes());
        let fences = writes.iter().filter(|write| matches!(write, LogWrite::Fence { .. }));
        self.shared.fenced_slots.lock().extend(fences.map(LogWrite::slot));
        self.shared.applied_position.set(self.wal_position());
        self.shared.subscriptions.publish_writes(writes);
        Ok(())
    }

    fn count_uncommitted_file_bytes(&self) -> u64 {
        self.uncommitted_files.iter().map(|file| u64::from(file.length)).sum()
    }

    fn log_with_references(&mut self, writes: &[LogWrite], needs_sync: bool) -> Result<u64> {
        let mut used_files = Vec::new();
        let mut take_reference = |write: &LogWrite| {
            let LogWrite::Append(record) = write else { return None };
            let index =
                self.record_files.iter().position(|file| file.header == *record.header())?;
            used_files.push(self.record_files.swap_remove(index));
            Some(used_files.last()?.reference)
        };
        let entries: Vec<_> = writes.iter().map(|write| (write, take_reference(write))).collect();
        let position = self.wal_position();
        let result = self.log_entries(
            &entries,
            |&(write, reference), output| {
                let Some(reference) = reference else { return encode_write(write, output) };
                encode_reference(reference, output);
                &[]
            },
            needs_sync,
        );
        match &result {
            Err(error) if !error.is_fatal() => self.record_files.append(&mut used_files),
            // After a fatal error, recovery may find the references.
            _ => used_files.into_iter().for_each(|file| {
                self.shared.record_files.add_file(position, file.reference);
                self.uncommitted_files.push(file.reference);
                file.keep();
            }),
        }
        result
    }

    /// Replaces the log and data of `slots`, which must be in `snapshot`. Promises are kept.
    pub fn install_snapshot(&mut self, snapshot: &StagedSnapshot<F>, slots: &[Slot]) -> Result<()> {
        let resets = slots.iter().map(|&slot| {
            let (reset, section) = snapshot.create_reset(slot);
            (reset, Some(section))
        });
        let result = self.reset_slots(resets.collect());
        if result.as_ref().is_err_and(|error| error.is_fatal()) {
            // Recovery may find the resets, so the run must stay staged until the process stops.
            snapshot.keep_staged();
        }
        result
    }

    /// Resets each slot to an empty log. Promises are kept.
    pub fn remove_slots(&mut self, slots: &[Slot]) -> Result<()> {
        let generation = self.shared.allocate_id();
        let resets = slots.iter().map(|&slot| {
            (Reset { slot, generation, lsn: 0, history: EpochHistory::default() }, None)
        });
        self.reset_slots(resets.collect())
    }

    fn reset_slots(&mut self, resets: Vec<(Reset, Option<InstalledSection<F>>)>) -> Result<()> {
        let first_sequence = self.log_entries(
            &resets,
            |(reset, _), output| {
                encode_reset(reset, output);
                &[]
            },
            !resets.is_empty(),
        )?;
        let slots = Vec::from_iter(resets.iter().map(|(reset, _)| reset.slot));
        self.shared.subscriptions.publish_reset(&slots);
        for (sequence, (reset, section)) in (first_sequence..).zip(resets) {
            self.uncommitted_files.retain(|file| file.slot != reset.slot);
            let mut data = self.shared.slots.lock(reset.slot);
            let lsn = reset.lsn;
            data.apply_reset(reset, sequence);
            if let Some(InstalledSection { section, is_confirmed }) = section {
                data.insert_section(section);
                if is_confirmed {
                    data.confirmation = Confirmation::From(lsn);
                    data.confirm_sections(lsn, |_| true);
                }
            }
        }
        self.shared.request_planning();
        self.shared.applied_position.set(self.wal_position());
        Ok(())
    }

    /// Returns the sequence number of the first entry: its batch's position plus its index in the
    /// batch. An entry takes at least one byte, so sequence numbers increase across batches.
    ///
    /// `encode` appends an entry's header and returns its record, which requires `needs_sync`.
    fn log_entries<'a, T>(
        &mut self,
        entries: &'a [T],
        encode: impl Fn(&'a T, &mut Vec<u8>) -> &'a [u8],
        needs_sync: bool,
    ) -> Result<u64> {
        let position = self.wal_position();
        let first_sequence = position + self.batch_entry_count;
        let deferred_length = self.batch.len();
        let mut records = Vec::with_capacity(entries.len());
        for entry in entries {
            let record = encode(entry, &mut self.batch);
            records.extend((!record.is_empty()).then_some((self.batch.len(), record)));
        }
        if !needs_sync {
            self.batch_entry_count += entries.len() as u64;
            return Ok(first_sequence);
        }
        let (mut slices, mut start) = (Vec::with_capacity(2 * records.len() + 1), 0);
        for (end, record) in records {
            slices.extend([&self.batch[start..end], record].map(IoSlice::new));
            start = end;
        }
        slices.push(IoSlice::new(&self.batch[start..]));
        self.wal_writer
            .write_batch(&self.shared.wal, &mut slices, self.shared.get_retained_wal_bytes())
            .inspect_err(|_| self.batch.truncate(deferred_length))?;
        let (counters, batch_bytes) = (&self.shared.counters, self.wal_position() - position);
        counters.wal_written_bytes.add(batch_bytes);
        let previous_bytes = counters.mean_batch_bytes.get() * (AVERAGED_BATCH_COUNT - 1);
        counters.mean_batch_bytes.set((previous_bytes + batch_bytes) / AVERAGED_BATCH_COUNT);
        self.batch.clear();
        self.batch.shrink_to(MAX_IDLE_BUFFER_BYTES);
        self.batch_entry_count = 0;
        Ok(first_sequence)
    }
}
