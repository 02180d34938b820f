//! Every request and reply of a run, and their file format.

use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::model::{Command, Reply};

/// The magic number and the format version.
const FILE_HEADER: &[u8] = b"TRCTHIST\x02";

/// Microseconds since the start of the recording, on the recorder's monotonic clock.
pub type Timestamp = i64;
pub type Commands = SmallVec<[Command; 1]>;

/// A key group. Each holds a few hundred operations, which bounds the cost of checking it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GroupId {
    pub slot: u16,
    pub generation: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Method {
    /// A single command.
    Direct,
    Multi,
    Script,
    /// WATCH of the balance, then `GetBalance`.
    Watch,
    /// The transaction after `Watch`.
    WatchedMulti,
    /// EVAL_RO.
    ReadOnlyScript,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// One reply for each command.
    Success(SmallVec<[Reply; 1]>),
    /// The code of an error that promises that nothing was executed.
    Refused(String),
    /// UNKNOWNOUTCOME: the operation took effect before this reply, or never does.
    Undetermined,
    /// No reply: the operation may take effect at any later time.
    Unanswered,
    /// A reply that no correct server gives.
    Invalid(String),
}

/// Commands that take effect atomically.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    pub group: GroupId,
    pub method: Method,
    pub commands: Commands,
    /// An index into [`History::addresses`].
    pub node_index: u16,
    pub connection_id: u32,
    /// The position among the connection's operations.
    pub sequence: u32,
    /// The same for all operations of one pipeline.
    pub call_time: Timestamp,
    pub return_time: Timestamp,
    pub outcome: Outcome,
}

impl Operation {
    pub fn is_write(&self) -> bool {
        self.commands.iter().any(Command::is_write)
    }

    pub fn is_success(&self) -> bool {
        matches!(self.outcome, Outcome::Success(_))
    }

    /// Whether the operation succeeded and must have logged a record, whatever the state was.
    pub fn is_committed_write(&self) -> bool {
        use Command::*;
        let always_changes_state = |command: &Command| {
            matches!(
                command,
                SetRegister(_)
                    | IncrementCounter(_)
                    | PushList(_)
                    | SetField(..)
                    | IncrementScore(..)
            )
        };
        self.is_success() && self.commands.iter().any(always_changes_state)
    }
}

/// Relates a history to the others of a distributed run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartInfo {
    pub run_id: u32,
    pub index: u16,
    pub count: u16,
    /// Bounds of the reference clock's Unix time at timestamp 0, in microseconds. They include the
    /// drift between the clocks during the run.
    pub start_time: RangeInclusive<i64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    pub part: Option<PartInfo>,
    /// The wall-clock time of timestamp 0, for comparison with the servers' logs.
    pub start_unix_micros: u64,
    pub addresses: Vec<String>,
    /// The slots that were under load from time 0 to `load_end_time`.
    pub slots: Vec<u16>,
    /// The final reads follow this time.
    pub load_end_time: Timestamp,
    pub operations: Vec<Operation>,
}

impl History {
    pub fn write_file(&self, path: &Path) -> anyhow::Result<()> {
        let bytes = postcard::to_extend(self, FILE_HEADER.to_vec())?;
        std::fs::write(path, bytes).with_context(|| format!("cannot write {path:?}"))
    }

    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
        let body = bytes
            .strip_prefix(FILE_HEADER)
            .with_context(|| format!("{path:?} is not a history of format version 2"))?;
        postcard::from_bytes(body).with_context(|| format!("{path:?} is damaged"))
    }

    /// Returns `time` as a UTC time of day.
    pub fn format_time(&self, time: Timestamp) -> String {
        let offset =
            std::time::Duration::from_micros(self.start_unix_micros.saturating_add_signed(time));
        humantime::format_rfc3339_micros(std::time::UNIX_EPOCH + offset).to_string()[11..26]
            .to_owned()
    }

    pub fn format_operation(&self, operation: &Operation) -> String {
        let Operation { connection_id, sequence, method, commands, outcome, .. } = operation;
        format!(
            "{}..{} {} connection {connection_id}#{sequence} {method:?} {commands:?} -> {outcome:?}",
            self.format_time(operation.call_time),
            self.format_time(operation.return_time),
            self.addresses.get(usize::from(operation.node_index)).map_or("?", String::as_str),
        )
    }
}
