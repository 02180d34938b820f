//! The write-ahead log that all slots share.
//!
//! A *position* is a byte offset in the concatenation of all segments ever written. A *batch* of
//! entries is atomic. It is stored as one or more page-aligned *frames*, each written by one
//! synchronous write, so no acknowledged page is written again and only the last frame can be torn.

mod entry;
mod frame;
mod reader;
mod segments;
mod writer;

#[cfg(test)]
pub use entry::EntryHeader;
pub use entry::{Entry, Reset, decode_entry, encode_reference, encode_reset, encode_write};
pub use reader::{Batch, WalReader};
pub use segments::Wal;
pub use writer::WalWriter;
