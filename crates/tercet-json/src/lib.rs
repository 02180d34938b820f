//! JSON documents, their deltas and JSONPath. `docs/json.md` describes the formats.
//!
//! A value is *packed* into bytes in which any item can be skipped in constant time. The log holds
//! packed values, and so does a [`Document`], which splits a large array or object into chunks. A
//! command evaluates a [`Path`] and derives [`Delta`]s, which name exact [`Location`]s. Only those
//! change a document, on its owner and in every replay.

#![forbid(unsafe_code)]

mod budget;
mod chunk_list;
mod container;
mod delta;
mod document;
mod draft;
mod edit;
mod location;
mod name_index;
mod packed;
mod path;
mod text;
mod value;

pub use budget::Budget;
pub use delta::{Delta, DeltaList, DeltaTarget, Operation};
pub use document::{Document, apply_to_packed};
pub use draft::Draft;
pub use edit::Undo;
pub use location::{Location, LocationBuffer, Step};
pub use path::{Matches, Path};
pub use text::{Whitespace, format_text};
pub use value::{Collection, Item, PackedValue, Value};

/// The most arrays and objects that may enclose each other.
pub const MAX_DEPTH: usize = 128;
/// The most bytes of a packed document.
pub const MAX_DOCUMENT_BYTES: usize = 64 << 20;
/// A larger array or object is split into chunks.
pub const MAX_PACKED_BYTES: usize = 1024;

/// Input that is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum JsonError {
    #[error("invalid JSON: {0}")]
    InvalidText(String),
    #[error("invalid JSON path: expected {expected} at offset {offset}")]
    InvalidPath { expected: &'static str, offset: usize },
    #[error("the JSON document would be nested more than {MAX_DEPTH} levels deep")]
    TooDeep,
    #[error("the JSON document would exceed {} MiB", MAX_DOCUMENT_BYTES >> 20)]
    TooLarge,
    #[error("the JSON path is too costly: {0}")]
    TooCostly(&'static str),
    /// The command can be repeated with a [`Budget`] that has more.
    #[error("the JSON command needs more memory than it has reserved")]
    OutOfMemory,
}

type Result<T> = std::result::Result<T, JsonError>;
