//! Reading from Redis or Valkey.

pub mod commands;
pub mod follower;
pub mod replication;
pub mod snapshot;
pub mod topology;
pub mod upstream;
