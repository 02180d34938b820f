//! A cluster-aware load generator that checks its answers, and the clusters that it runs against.
//!
//! - [`workload`] defines operations and their expected replies.
//! - [`generator`] sends them and produces a [`report::Report`].
//! - [`testbed`] starts Tercet, Valkey or Redis clusters and injects faults.
//! - [`experiment`] runs one load on a fresh cluster, and [`suite`] lists the published ones.

mod affinity;
mod background;
mod cold;
mod contention;
mod disk_usage;
pub mod experiment;
pub mod generator;
pub mod moves;
pub mod part;
pub mod phase;
pub mod plot;
mod poller;
mod random_pauses;
mod rebuild;
pub mod recovery;
pub mod report;
pub mod resources;
mod scaling;
mod starvation;
pub mod statistics;
pub mod suite;
mod surge;
mod takeover;
mod takeover_steps;
pub mod testbed;
pub mod traffic;
mod warmth;
pub mod workload;
