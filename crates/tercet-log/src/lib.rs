//! Messages and sans-IO state machines of the replicated log.
//!
//! Each slot has one log, one writer (the compute node that owns the slot) and three replicas in
//! three zones. [`message`] specifies the protocol. Nothing here performs I/O or reads a clock, so
//! the servers and the simulator run the same code.

#![forbid(unsafe_code)]

pub mod durable;
mod history;
pub mod lease_holder;
pub mod message;
mod record;
pub mod replica;
pub mod silence;
mod types;
pub mod writer;

pub use history::{EpochHistory, LogPosition};
pub use record::{Record, RecordBatch, RecordError, RecordHeader, RecordKind};
pub use types::*;
