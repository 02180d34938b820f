//! The compute role.

pub mod replication;
