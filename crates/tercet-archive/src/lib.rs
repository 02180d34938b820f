//! The stored form of backups. Nothing here contacts a cluster.
//!
//! A *backup* is a directory of numbered *increments*. Increment 0 has a snapshot of every slot,
//! and each later one has the records committed since.
//!
//! A *continuation* is a subdirectory in which a later command adds its own increments from some
//! number on. No two commands write the same object, so it does not matter whether the earlier one
//! has crashed, is paused or still runs. Its path can be used wherever a backup's name can.

#![forbid(unsafe_code)]

mod arguments;
pub mod catalog;
mod failure;
pub mod format;
#[cfg(test)]
mod golden_tests;
mod item;
mod key_filter;
mod location;
mod log;
mod metadata_history;
mod replay;
mod stored;
mod table;

pub use arguments::{FallbackArgs, SelectionArgs, parse_time};
pub use failure::is_damage;
pub use item::{Item, LogRecord, Position};
pub use key_filter::KeyFilter;
pub use location::{Location, LocationArgs, LocationOptions};
pub use log::{LogRange, find_positions_at};
pub use replay::{ReplayedSlot, SlotContents, plan_batches, replay_batch, replay_slots};
pub use table::{apply_effect, apply_effects, find_export_marker, visit_keys};
