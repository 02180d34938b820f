//! `tercet backup` and `tercet restore`. `docs/backup.md` is the manual, and `tercet-archive` has the stored form.
//!
//! Data is read from storage nodes only, and restored through compute nodes, so the target may have
//! another size, hash seed or release.

#![forbid(unsafe_code)]

mod backup;
mod restore;

pub use backup::{BackupArgs, run_backup};
pub use restore::{ListBackupsArgs, RestoreArgs, run_list_backups, run_restore};
