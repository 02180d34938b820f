//! Redis's RDB format, as used in DUMP payloads and snapshot files.
//!
//! The decoder reads every encoding of strings, lists, sets, sorted sets, hashes and streams that
//! Redis up to 8.12 and Valkey up to 9.2 write, and the text and CBOR encodings of JSON documents. It trusts no length in its input. The encoder writes
//! the plain encodings of RDB version 11 (Redis 7.2), and one [`Dialect`] of field deadlines.

#![forbid(unsafe_code)]

mod bytes;
mod cbor;
mod decoder;
mod encoder;
mod file;
mod file_writer;
mod format;
mod module;
mod packed;
mod recording_reader;
mod stream;
mod template;
mod value;

pub use bytes::Bytes;
pub use decoder::{
    PayloadLimits, decode_library_payload, decode_payload, decode_payload_within, decode_value,
};
pub use encoder::{Dialect, ValueFormat, encode_library_payload, finish_payload};
pub use file::{FileEntry, FileReader, KeyHeader};
pub use file_writer::{EncodedEntries, FileWriter};
pub use format::PORTABLE_VERSION;
pub use packed::ListpackSuffix;
pub use value::{HashField, MAX_FIELD_DEADLINE_MS, MAX_REDIS_FIELD_DEADLINE_MS, RdbValue};

/// Input that cannot be decoded.
#[derive(Debug, thiserror::Error)]
pub enum RdbError {
    #[error("RDB data is truncated or unreadable")]
    Io(#[from] std::io::Error),
    #[error("RDB checksum is missing or does not match")]
    ChecksumMismatch,
    #[error("RDB version {0} is not supported")]
    UnsupportedVersion(u16),
    #[error("RDB type {0} is not supported: it is {kind}", kind = format::describe_type(*.0))]
    UnsupportedType(u8),
    #[error("the module type {name} is not supported in encoding version {version}")]
    UnsupportedModuleType { name: String, version: u16 },
    #[error(transparent)]
    Json(#[from] tercet_data::json::JsonError),
    #[error("the server wrote the RDB data while it was importing slots from another")]
    UnfinishedSlotMigration,
    #[error("RDB data expands beyond its limit")]
    TooLarge,
    #[error("RDB data needs more memory than its limit")]
    OutOfMemory,
    /// The whole value has been read. Redis refuses it in a payload, and skips its key in a file.
    #[error("RDB data has a collection without elements")]
    EmptyCollection,
    #[error("RDB data has an invalid {0}")]
    Invalid(&'static str),
}

type Result<T> = std::result::Result<T, RdbError>;
