//! Reading from Redis or Valkey.

pub mod commands;
mod cross_slot;
pub mod follower;
pub mod replication;
mod rewrite;
pub mod snapshot;
mod standalone;
pub mod topology;
pub mod upstream;
