//! What `tercet import` and `tercet export` share: the shards and replication streams of Redis and
//! Valkey, RDB input, function libraries, and the comparison of `--verify`.

#![forbid(unsafe_code)]

pub mod key_hashes;
mod libraries;
pub mod lsn_file;
mod progress;
pub mod rdb_input;
pub mod replication;
mod standalone;
mod target_args;
pub mod topology;
pub mod upstream;
pub mod verify;

pub use libraries::Libraries;
pub use progress::{print_line, run_with_progress};
pub use target_args::TargetArgs;
