//! A cluster-aware load generator that checks its answers, and the clusters that it runs against.
//!
//! - [`workload`] defines operations and their expected replies.
//! - [`generator`] sends them and produces a [`report::Report`].
//! - [`testbed`] starts Tercet, Valkey or Redis clusters and injects faults.
//! - [`compare`] runs one load on several systems.

pub mod compare;
pub mod generator;
mod poller;
pub mod report;
pub mod resources;
pub mod statistics;
pub mod testbed;
pub mod workload;
