//! The controller's redb file, and the thread that writes it.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{anyhow, bail};
use openraft::EntryPayload;
use parking_lot::Mutex;
use redb::{Database, DatabaseError, ReadableTable, StorageError, Table, TableDefinition};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tercet_cluster::{ClientCommand, ClusterState, Command, Format1State, Format2State};
use tercet_net::exit::exit_process;
use tercet_wire::{ClusterVersion, VersionError};

use super::{Entry, LogId, SnapshotData, SnapshotMeta, Vote};

pub const FILE_NAME: &str = "controller.redb";
/// The magic string and version of the tables' contents.
pub const FORMAT: &str = "tercet-controller/3";
/// These differ only in their snapshot, which is converted when the file is opened.
const FORMAT_1: &str = "tercet-controller/1";
const FORMAT_2: &str = "tercet-controller/2";
const CACHE_SIZE_BYTES: usize = 4 << 20;
const LOG_TABLE: TableDefinition<u64, &[u8]> = TableDefinition::new("log");
pub const STATE_TABLE: TableDefinition<&str, &[u8]> = TableDefinition::new("state");

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct HardState {
    pub vote: Option<Vote>,
    pub last_purged_log_id: Option<LogId>,
    /// The newest entry that this member may have acknowledged on an earlier disk.
    pub lost_log_id: Option<LogId>,
}

/// Tells a member's own file from a copy of another member's. Files of earlier releases lack it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Provenance {
    /// The member that was last admitted with this file.
    pub member_id: Option<u64>,
    /// The last index of a log that has replaced those of a quorum, so that it may lack committed entries.
    pub restored_index: Option<u64>,
}

/// Everything in the file. It is small, so all reads use a copy in memory.
#[derive(Default)]
pub struct Contents {
    pub hard_state: HardState,
    pub provenance: Provenance,
    pub entries: BTreeMap<u64, Entry>,
    pub snapshot: Option<(SnapshotMeta, SnapshotData)>,
}

pub enum Write {
    HardState(HardState),
    Provenance(Provenance),
    Append(Vec<Entry>),
    RemoveEntries(std::ops::RangeInclusive<u64>),
    Snapshot(SnapshotMeta, SnapshotData),
}

type Job = (Vec<Write>, Box<dyn FnOnce() + Send>);

/// Writes become durable in order. Those queued during a sync share the next one.
pub struct DatabaseWriter {
    jobs: mpsc::Sender<Job>,
    sync_times: Arc<Mutex<SyncTimes>>,
}

#[derive(Default)]
struct SyncTimes {
    current_start_time: Option<Instant>,
    last_duration: Duration,
}

impl DatabaseWriter {
    pub fn open(directory: &Path) -> anyhow::Result<(Self, Contents)> {
        let database = open_database(&directory.join(FILE_NAME))?;
        let contents = load_contents(&database)?;
        File::open(directory)?.sync_all()?;
        File::open(directory.join(".."))?.sync_all()?;

        let (jobs, receiver) = mpsc::channel::<Job>();
        let writer = Self { jobs, sync_times: Arc::default() };
        let sync_times = writer.sync_times.clone();
        std::thread::Builder::new().name("raft-log".to_owned()).spawn(move || {
            while let Ok(job) = receiver.recv() {
                let (writes, callbacks): (Vec<_>, Vec<_>) =
                    [job].into_iter().chain(receiver.try_iter()).unzip();
                let start_time = Instant::now();
                sync_times.lock().current_start_time = Some(start_time);
                if let Err(error) = commit_writes(&database, writes.into_iter().flatten()) {
                    // After a failed sync the file's contents are unknown.
                    exit_process(format!("cannot write {FILE_NAME}: {error:#}"));
                }
                *sync_times.lock() =
                    SyncTimes { current_start_time: None, last_duration: start_time.elapsed() };
                callbacks.into_iter().for_each(|callback| callback());
            }
        })?;
        Ok((writer, contents))
    }

    /// Applies `writes` atomically and calls `on_durable` on the writer thread.
    pub fn submit_writes(&self, writes: Vec<Write>, on_durable: impl FnOnce() + Send + 'static) {
        self.jobs.send((writes, Box::new(on_durable))).expect("the writer thread is running");
    }

    /// How long the current sync has taken so far.
    pub fn get_sync_delay(&self) -> Duration {
        self.sync_times.lock().current_start_time.map_or(Duration::ZERO, |time| time.elapsed())
    }

    pub fn get_last_sync_duration(&self) -> Duration {
        self.sync_times.lock().last_duration
    }
}

/// Replaces a corrupt file by an empty one, which admission then treats as a lost disk.
fn open_database(path: &Path) -> anyhow::Result<Database> {
    let mut builder = Database::builder();
    builder.set_cache_size(CACHE_SIZE_BYTES).set_check_integrity_on_open(true);
    match builder.create(path) {
        Err(error) if is_corruption(&error) => {
            let suffix = format!("corrupt-{}", tercet_net::clock::read_wall_clock_ms());
            let renamed_path = path.with_extension(suffix);
            tracing::error!(%error, ?renamed_path, "the Raft log is corrupt and will be copied from the peers");
            fs::rename(path, renamed_path)?;
            Ok(builder.create(path)?)
        }
        result => Ok(result?),
    }
}

fn is_corruption(error: &DatabaseError) -> bool {
    match error {
        // No release has written an earlier redb format, so its version byte is damaged.
        DatabaseError::UpgradeRequired(_) | DatabaseError::Storage(StorageError::Corrupted(_)) => {
            true
        }
        DatabaseError::Storage(StorageError::Io(error)) => {
            matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
        }
        _ => false,
    }
}

/// Uses a write transaction, whose commit syncs data that a crashed process left in the page cache.
fn load_contents(database: &Database) -> anyhow::Result<Contents> {
    let transaction = database.begin_write()?;
    let mut contents = Contents::default();
    {
        let mut state = transaction.open_table(STATE_TABLE)?;
        let format = (state.insert("format", FORMAT.as_bytes())?)
            .map(|format| String::from_utf8_lossy(format.value()).into_owned());
        match format.as_deref() {
            None | Some(FORMAT) => {}
            Some(FORMAT_1) => convert_snapshot::<Format1State>(&mut state)?,
            Some(FORMAT_2) => convert_snapshot::<Format2State>(&mut state)?,
            Some(format) => {
                bail!("{FILE_NAME} has format {format:?}, but this program reads {FORMAT:?}")
            }
        }
        if let Some(bytes) = state.get("hard_state")? {
            contents.hard_state = postcard::from_bytes(bytes.value())?;
        }
        if let Some(bytes) = state.get("provenance")? {
            contents.provenance = postcard::from_bytes(bytes.value())?;
        }
        if let Some(bytes) = state.get("snapshot")? {
            contents.snapshot = Some(postcard::from_bytes(bytes.value())?);
        }
        let mut version =
            contents.snapshot.as_ref().map(|(_, state)| state.topology().get_cluster_version());
        for row in transaction.open_table(LOG_TABLE)?.iter()? {
            // The entries that follow a raise of the version can have commands that this build lacks.
            if let Some(version) = version.filter(|&version| version > ClusterVersion::MAX) {
                bail!(VersionError::TooHigh(version));
            }
            let (index, bytes) = row?;
            let entry = postcard::from_bytes(bytes.value())?;
            version = version.max(find_raised_version(&entry));
            contents.entries.insert(index.value(), entry);
        }
        // The leader raises a version below `MIN`, so data of every earlier release opens.
        version.max(Some(ClusterVersion::MIN)).map(ClusterVersion::check_support).transpose()?;
    }
    transaction.commit()?;
    Ok(contents)
}

fn find_raised_version(entry: &Entry) -> Option<ClusterVersion> {
    let EntryPayload::Normal(batch) = &entry.payload else { return None };
    let get_version = |command: &Command| match *command {
        Command::Client(ClientCommand::RaiseClusterVersion(version)) => Some(version),
        _ => None,
    };
    batch.0.iter().filter_map(get_version).max()
}

fn convert_snapshot<S>(state: &mut Table<&str, &[u8]>) -> anyhow::Result<()>
where
    S: DeserializeOwned + TryInto<ClusterState, Error: Display>,
{
    let snapshot = state.get("snapshot")?.map(|bytes| postcard::from_bytes(bytes.value()));
    if let Some(snapshot) = snapshot {
        let (meta, data): (SnapshotMeta, S) = snapshot?;
        let data: ClusterState = data.try_into().map_err(|error| anyhow!("{error}"))?;
        state.insert("snapshot", &*postcard::to_stdvec(&(meta, data))?)?;
    }
    Ok(())
}

fn commit_writes(database: &Database, writes: impl Iterator<Item = Write>) -> anyhow::Result<()> {
    let transaction = database.begin_write()?;
    {
        let mut log = transaction.open_table(LOG_TABLE)?;
        let mut state = transaction.open_table(STATE_TABLE)?;
        for write in writes {
            match write {
                Write::HardState(hard_state) => {
                    state.insert("hard_state", &*postcard::to_stdvec(&hard_state)?)?;
                }
                Write::Provenance(provenance) => {
                    state.insert("provenance", &*postcard::to_stdvec(&provenance)?)?;
                }
                Write::Append(entries) => {
                    for entry in entries {
                        log.insert(entry.log_id.index, &*postcard::to_stdvec(&entry)?)?;
                    }
                }
                Write::RemoveEntries(indexes) => log.retain_in(indexes, |_, _| false)?,
                Write::Snapshot(meta, data) => {
                    state.insert("snapshot", &*postcard::to_stdvec(&(meta, data))?)?;
                }
            }
        }
    }
    Ok(transaction.commit()?)
}
