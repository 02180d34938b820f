//! `tercet backup` and `tercet restore`. `docs/backup.md` is the manual.
//!
//! A *backup* is a directory of numbered *increments*. Increment 0 has a snapshot of every slot,
//! and each later one has the records committed since. Data is read from storage nodes only, and
//! restored through compute nodes, so the target may have another size, hash seed or release.
//!
//! A *continuation* is a subdirectory in which a later command adds its own increments from some
//! number on. No two commands write the same object, so it does not matter whether the earlier one
//! has crashed, is paused or still runs. Its path can be used wherever a backup's name can.

#![forbid(unsafe_code)]

mod backup;
mod catalog;
mod failure;
mod format;
#[cfg(test)]
mod golden_tests;
mod location;
mod metadata_history;
mod reader;
mod restore;
mod table;

pub use backup::{BackupArgs, run_backup};
pub use format::Item;
pub use reader::{Epochs, ItemSink, Positions, Source};
pub use restore::{ListBackupsArgs, RestoreArgs, run_list_backups, run_restore};
pub use table::{apply_effect, apply_effects, visit_keys};
