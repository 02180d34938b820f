//! Redis's RDB format, as used in DUMP payloads and snapshot files.
//!
//! The decoder reads every encoding of strings, lists, sets, sorted sets, hashes and streams that
//! Redis 6.2 to 8 and Valkey 7 to 9 write. It trusts no length in its input. The encoder writes
//! the plain encodings of RDB version 11 (Redis 7.2), or version 12 for a hash with field deadlines.

#![forbid(unsafe_code)]

mod bytes;
mod decoder;
mod encoder;
mod file;
mod format;
mod packed;
mod recording_reader;
mod stream;
mod value;

pub use bytes::Bytes;
pub use decoder::{decode_library_payload, decode_payload, decode_value};
pub use encoder::{encode_library_payload, finish_payload};
pub use file::{FileEntry, FileReader, KeyHeader};
pub use value::{HashField, MAX_FIELD_DEADLINE_MS, RdbValue};

/// Input that cannot be decoded.
#[derive(Debug, thiserror::Error)]
pub enum RdbError {
    #[error("RDB data is truncated or unreadable")]
    Io(#[from] std::io::Error),
    #[error("RDB checksum is missing or does not match")]
    ChecksumMismatch,
    #[error("RDB version {0} is not supported")]
    UnsupportedVersion(u16),
    /// Module data, or a type or opcode from a newer server.
    #[error("RDB type {0} is not supported: it comes from a module or a newer server")]
    UnsupportedType(u8),
    #[error("RDB data has an invalid {0}")]
    Invalid(&'static str),
}

type Result<T> = std::result::Result<T, RdbError>;
