use std::io;

use tercet_log::{Lsn, RecordError, Slot};

use crate::format::FORMAT_VERSION;

pub type Result<T, E = EngineError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum EngineError {
    /// The operation lost nothing and can be retried.
    #[error("cannot {operation} {file_name}: {source}")]
    Io { operation: &'static str, file_name: String, source: io::Error },

    /// What the disk holds is unknown. The process must stop and recover.
    #[error("cannot sync {file_name}: {source}")]
    SyncFailed { file_name: String, source: io::Error },

    /// The data must be rebuilt from a peer: all of it if `open` fails, and otherwise the slots of
    /// [`Engine::get_corrupt_slots`](crate::Engine::get_corrupt_slots).
    #[error("{file_name} is corrupt at offset {offset}: {reason}")]
    Corrupt { file_name: String, offset: u64, reason: &'static str },

    /// Another release wrote the file. The data is intact and must not be discarded.
    #[error(
        "{file_name} has format version {version}, but this release supports only versions 1 to \
         {FORMAT_VERSION}"
    )]
    UnsupportedVersion { file_name: String, version: u32 },

    /// Bytes with a valid checksum are not a valid sequence of effects.
    #[error("slot {slot} has invalid effects: {reason}")]
    InvalidEffects { slot: Slot, reason: String },

    /// The process must stop, and recover the record from the disk.
    #[error("a record of slot {slot} was damaged in memory: {source}")]
    DamagedRecord { slot: Slot, source: RecordError },

    /// The file is discarded, and the operation can be retried.
    #[error(
        "{file_name} differs from a second computation of its contents; the machine's memory or CPU \
         may be faulty"
    )]
    FailedVerification { file_name: String },

    /// The read can succeed later, or on another replica.
    #[error("commit_lsn {commit_lsn} of slot {slot} is less than min_lsn {min_lsn}")]
    Behind { slot: Slot, commit_lsn: Lsn, min_lsn: Lsn },

    /// The read's [`Pacer`](crate::Pacer) ended it.
    #[error("the read was cancelled")]
    Cancelled,
}

impl EngineError {
    pub(crate) fn corrupt(file_name: &str, offset: u64, reason: &'static str) -> Self {
        Self::Corrupt { file_name: file_name.into(), offset, reason }
    }

    pub(crate) fn invalid_effects(slot: Slot, reason: impl ToString) -> Self {
        Self::InvalidEffects { slot, reason: reason.to_string() }
    }

    pub(crate) fn no_space(file_name: &str) -> Self {
        let source = io::ErrorKind::StorageFull.into();
        Self::Io { operation: "write", file_name: file_name.into(), source }
    }

    /// Whether the disk, or the part of it that the operation may use, is full.
    pub fn is_out_of_space(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { source, .. } if matches!(source.kind(), StorageFull | QuotaExceeded))
    }

    /// Whether stored data could not be read back.
    pub fn is_unreadable(&self) -> bool {
        matches!(self, Self::Corrupt { .. } | Self::Io { operation: "read", .. })
    }

    /// Whether the process must stop.
    pub fn is_fatal(&self) -> bool {
        matches!(self, Self::SyncFailed { .. } | Self::DamagedRecord { .. })
    }
}

pub(crate) trait IoContext<T> {
    fn context(self, operation: &'static str, file_name: &str) -> Result<T>;
    fn sync_context(self, file_name: &str) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn context(self, operation: &'static str, file_name: &str) -> Result<T> {
        self.map_err(|source| match source.kind() {
            io::ErrorKind::UnexpectedEof => EngineError::corrupt(file_name, 0, "file is truncated"),
            io::ErrorKind::NotFound => EngineError::corrupt(file_name, 0, "file is missing"),
            _ => EngineError::Io { operation, file_name: file_name.into(), source },
        })
    }

    fn sync_context(self, file_name: &str) -> Result<T> {
        self.map_err(|source| EngineError::SyncFailed { file_name: file_name.into(), source })
    }
}
