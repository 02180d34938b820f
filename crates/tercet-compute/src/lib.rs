//! The compute role.

mod config;
pub mod event_loops;
pub mod ownership;
pub mod replication;
pub mod slots;

pub use config::ComputeConfig;

/// Runs a compute node until the process exits.
pub fn run(_config: ComputeConfig) -> anyhow::Result<()> {
    todo!()
}
