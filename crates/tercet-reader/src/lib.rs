//! The reader of a cluster's log, for programs outside the cluster. `docs/log-reader.md` has the design.
//!
//! It reads from storage nodes only. A program keeps a [`Position`] for each slot together with its
//! output, and continues from there in one of two ways:
//!
//! - [`Source::read_slots`] makes one *round*, which ends past every write that was acknowledged
//!   before it. A slot without a position gets a snapshot.
//! - [`Source::follow_slots`] delivers records as they commit.
//!
//! Records come from the storage nodes, which retain them longer for a [`NamedPosition`], and otherwise
//! from [`Source::archive`]. If neither has one, the result is a snapshot or a [`LogGap`], never a
//! skipped record.

#![forbid(unsafe_code)]

mod batch_queue;
mod clock;
mod copier;
mod cut;
mod fallback;
mod follower;
mod incomplete_slots;
mod named_position;
mod pause;
mod probe;
mod progress;
mod round;
mod slow_nodes;
mod source;
mod tail;

pub use batch_queue::Batch;
pub use clock::{MAX_DIFFERENCE_MS, estimate_time_ms};
pub use cut::Cut;
pub use follower::Follower;
pub use named_position::NamedPosition;
pub use round::{ItemSink, LogGap, Positions, Round, RoundOptions};
pub use source::Source;
pub use tercet_archive::{Item, LogRecord, Position};
pub use tercet_loader::parse_slots;
