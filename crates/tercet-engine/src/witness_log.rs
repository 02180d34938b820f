//! The records that a replica has acknowledged behind a gap, and its obligations for them.
//!
//! This is a second WAL, which is only appended to and removed as a whole. The slots' logs never
//! have a hole: they get these records again from a peer, or from here if no peer has them.

use std::collections::BTreeMap;
use std::io::{self, IoSlice};
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use tercet_log::durable::{Obligation, WitnessWrite};
use tercet_log::{Record, Slot};

use crate::engine::{Engine, Shared};
use crate::error::{IoContext, Result};
use crate::format::{FileKind, serialize};
use crate::fs::{File, FileSystem};
use crate::wal::{Wal, WalReader, WalWriter};

pub const WITNESS_PREFIX: &str = "witness-";
/// The append thread creates each segment when it needs it, so they are small.
const MAX_SEGMENT_BYTES: u64 = 1 << 20;

/// The files whose names start with [`WITNESS_PREFIX`].
struct WitnessFiles<F>(Arc<F>);

fn add_prefix(name: &str) -> String {
    format!("{WITNESS_PREFIX}{name}")
}

impl<F: FileSystem> FileSystem for WitnessFiles<F> {
    type File = F::File;

    fn create(&self, name: &str) -> io::Result<F::File> {
        self.0.create(&add_prefix(name))
    }

    fn open(&self, name: &str) -> io::Result<F::File> {
        self.0.open(&add_prefix(name))
    }

    fn open_synchronous(&self, name: &str) -> io::Result<F::File> {
        self.0.open_synchronous(&add_prefix(name))
    }

    fn rename(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.0.rename(&add_prefix(old_name), &add_prefix(new_name))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(&add_prefix(name))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let names = self.0.list()?;
        Ok(names
            .iter()
            .filter_map(|name| name.strip_prefix(WITNESS_PREFIX))
            .map(String::from)
            .collect())
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.0.sync_directory()
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.0.get_available_bytes()
    }
}

fn open_wal<F: FileSystem>(shared: &Shared<F>) -> Result<Wal<WitnessFiles<F>>> {
    let segment_bytes = shared.wal.segment_bytes.min(MAX_SEGMENT_BYTES);
    Wal::open(Arc::new(WitnessFiles(shared.fs.clone())), segment_bytes, shared.wal.salt, 0)
}

/// An entry is an optional obligation, or else a record.
fn decode_entry(input: &mut Bytes) -> Option<WitnessWrite> {
    let (header, rest) = postcard::take_from_bytes(input).ok()?;
    input.advance(input.len() - rest.len());
    match header {
        Some((slot, obligation)) => Some(WitnessWrite::Obligation(slot, obligation)),
        None => Record::decode(input).ok().map(WitnessWrite::Append),
    }
}

/// Returns `None` at the end of the log.
fn read_entries<F: FileSystem>(reader: &mut WalReader<'_, F>) -> Result<Option<Vec<WitnessWrite>>> {
    let Some(mut batch) = reader.read_batch(u64::MAX)? else { return Ok(None) };
    let decode_next = || (!batch.entries.is_empty()).then(|| decode_entry(&mut batch.entries));
    let entries: Option<Vec<_>> = std::iter::from_fn(decode_next).collect();
    entries.map(Some).ok_or_else(|| reader.create_error("the witness log has an invalid entry"))
}

type OpenLog<F> = (Wal<F>, WalWriter<F>);

pub struct WitnessLog<F: FileSystem> {
    shared: Arc<Shared<F>>,
    /// `None` if there is no log, or only the remains of one.
    open_log: Option<OpenLog<WitnessFiles<F>>>,
    recovered_obligations: BTreeMap<Slot, Obligation>,
}

impl<F: FileSystem> WitnessLog<F> {
    pub(crate) fn open(shared: Arc<Shared<F>>) -> Result<Self> {
        let names = WitnessFiles(shared.fs.clone()).list().context("list", "the data directory")?;
        let mut log = Self { shared, open_log: None, recovered_obligations: BTreeMap::new() };
        // Removal starts with the first segment.
        if !names.contains(&FileKind::Segment.format_name(0)) {
            return log.remove_files().map(|()| log);
        }
        let wal = open_wal(&log.shared)?;
        let mut reader = WalReader::new(&wal, 0);
        while let Some(entries) = read_entries(&mut reader)? {
            entries.into_iter().for_each(|entry| entry.apply_to(&mut log.recovered_obligations));
        }
        reader.verify_end()?;
        // A killed process can leave its last frame readable but not durable.
        let name =
            FileKind::Segment.format_name(reader.position.saturating_sub(1) / wal.segment_bytes);
        wal.fs.open(&name).context("open", &name)?.sync().sync_context(&name)?;
        wal.durable_position.set(reader.position);
        log.shared.counters.witness_log_bytes.set(reader.position);
        let writer = WalWriter::new(&wal);
        log.open_log = Some((wal, writer));
        Ok(log)
    }

    /// The end of the durable log, or 0 without one.
    pub fn get_position(&self) -> u64 {
        self.open_log.as_ref().map_or(0, |(wal, _)| wal.durable_position.get())
    }

    pub fn take_recovered_obligations(&mut self) -> BTreeMap<Slot, Obligation> {
        std::mem::take(&mut self.recovered_obligations)
    }

    /// Makes `writes` durable. After an error that is not fatal, the call can be repeated.
    pub fn write(&mut self, mut writes: &[WitnessWrite]) -> Result<()> {
        if let Some(index) = writes.iter().rposition(|write| *write == WitnessWrite::Clear) {
            self.remove_files()?;
            writes = &writes[index + 1..];
        }
        if writes.is_empty() {
            return Ok(());
        }
        let mut encoded = Vec::new();
        for write in writes {
            match write {
                WitnessWrite::Obligation(slot, obligation) => {
                    encoded.extend(serialize(&Some((slot, obligation))))
                }
                WitnessWrite::Append(record) => {
                    encoded.extend(serialize(&None::<()>));
                    encoded.extend_from_slice(record.as_bytes());
                }
                WitnessWrite::Clear => unreachable!("the writes start after the last one"),
            }
        }
        if self.open_log.is_none() {
            self.remove_files()?;
            let wal = open_wal(&self.shared)?;
            let writer = WalWriter::new(&wal);
            self.open_log = Some((wal, writer));
        }
        let (wal, writer) = self.open_log.as_mut().expect("the log was opened");
        writer.write_batch(wal, &mut [IoSlice::new(&encoded)], u64::MAX)?;
        self.shared.counters.witness_log_bytes.set(self.get_position());
        Ok(())
    }

    fn remove_files(&mut self) -> Result<()> {
        self.open_log = None;
        self.shared.counters.witness_log_bytes.set(0);
        let files = WitnessFiles(self.shared.fs.clone());
        let names = files.list().context("list", "the data directory")?;
        for (index, name) in names.iter().enumerate() {
            files.remove(name).context("remove", &add_prefix(name))?;
            if index == 0 || index + 1 == names.len() {
                files.sync_directory().sync_context(&add_prefix(name))?;
            }
        }
        Ok(())
    }
}

impl<F: FileSystem> Engine<F> {
    /// Emits the witness log's records in the order written, one batch at a time.
    pub fn read_witness_log(
        &self,
        emit: &mut dyn FnMut(Vec<Record>) -> ControlFlow<()>,
    ) -> Result<()> {
        let wal = open_wal(&self.shared)?;
        let mut reader = WalReader::new(&wal, 0);
        while let Some(entries) = read_entries(&mut reader)? {
            let records = entries.into_iter().filter_map(|entry| match entry {
                WitnessWrite::Append(record) => Some(record),
                _ => None,
            });
            if emit(records.collect()).is_break() {
                break;
            }
        }
        Ok(())
    }
}
