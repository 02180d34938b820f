//! Reading from Redis or Valkey.

pub mod commands;
mod cross_slot;
pub mod follower;
pub mod json;
pub mod rewrite;
pub mod snapshot;
