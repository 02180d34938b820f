//! Deterministic simulation of a whole cluster. See `docs/simulation.md`.
//!
//! It runs the production writer, lease holder, ownership logic, storage node, engine and planner
//! on simulated clocks, connections and disks. A seed determines everything, and a violated
//! invariant panics.

#![forbid(unsafe_code)]

mod checker;
mod compute;
mod config;
mod context;
mod controller;
mod fault;
mod network;
mod progress;
mod report;
mod runner;
mod simulation;
mod stability;
mod storage;
mod workload;

use std::time::Duration;

pub use config::{Config, Machines};
pub use context::HostId;
pub use fault::Fault;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
pub use report::Statistics;
pub use runner::{Summary, run_seeds};
pub use simulation::Simulation;

pub const DEFAULT_FAULT_DURATION: Duration = Duration::from_secs(8);

const STABLE_DURATION: Duration = Duration::from_secs(1);
/// One of this many seeds must stay stable for longer than the planner waits before it balances.
const LONG_STABILITY_INTERVAL: u64 = 32;
const LONG_STABLE_DURATION: Duration = Duration::from_secs(70);

/// Starts a random cluster, injects faults for `fault_duration`, and checks that it recovers.
pub fn run_seed(seed: u64, fault_duration: Duration) -> Statistics {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let config = Config::generate(&mut random);
    tracing::info!(seed, ?config);
    let mut simulation = Simulation::new(config, random);
    simulation.wait_for_writes();
    simulation.run_fault_schedule(fault_duration);

    let max_recovery_time = simulation.wait_for_writes();
    simulation.verify_replicas();
    let is_long = seed.is_multiple_of(LONG_STABILITY_INTERVAL);
    simulation.verify_stability(if is_long { LONG_STABLE_DURATION } else { STABLE_DURATION });

    for storage in simulation.storage_hosts.values() {
        storage.collect_statistics(&mut simulation.context);
    }
    let committed_records =
        simulation.slots.iter().map(|&slot| simulation.get_commit_lsn(slot)).sum();
    Statistics { committed_records, max_recovery_time, ..simulation.context.statistics }
}
