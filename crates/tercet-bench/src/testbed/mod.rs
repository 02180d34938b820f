//! Local clusters of real processes, with fault injection.

mod disk;
mod fault;
mod peer;
mod proxy;
mod tercet;

use std::time::Instant;

use tercet_testkit::{Node, NodeIndex};

pub use self::fault::{Fault, FaultKind, FaultTargets};
pub use self::peer::{PeerCluster, PeerConfig, Replication};
pub use self::tercet::{TercetCluster, TercetConfig};
use crate::generator::Endpoint;
use crate::resources::ProcessMonitor;

/// The host that nodes advertise.
const PUBLIC_HOST: &str = "127.0.0.1";
/// The host on which a node listens while the proxy holds its advertised address.
const PRIVATE_HOST: &str = "127.0.0.2";

pub trait Testbed: Send {
    fn get_nodes(&self) -> &[Node];
    fn get_endpoint(&self) -> Endpoint;
    fn get_monitor(&self) -> ProcessMonitor;
    fn find_leader(&self) -> anyhow::Result<NodeIndex>;
    fn inject_fault(&mut self, kind: FaultKind, targets: &FaultTargets) -> anyhow::Result<()>;
    fn end_fault(&mut self, kind: FaultKind, targets: &FaultTargets) -> anyhow::Result<()>;

    /// Fails if a Tercet process has ended other than by a fault.
    fn check_for_crashes(&self) -> anyhow::Result<()> {
        Ok(())
    }
}

/// Injects and ends each fault of `schedule` at its offset from `start_time`.
pub fn run_schedule(
    testbed: &mut dyn Testbed,
    schedule: &[Fault],
    start_time: Instant,
) -> anyhow::Result<()> {
    let mut events = Vec::new();
    for (index, fault) in schedule.iter().enumerate() {
        events.push((fault.start, index));
        events.extend(fault.duration.map(|duration| (fault.start + duration, index)));
    }
    events.sort();
    let mut active_targets = vec![None; schedule.len()];
    for (offset, index) in events {
        std::thread::sleep((start_time + offset).saturating_duration_since(Instant::now()));
        let fault = &schedule[index];
        match active_targets[index].take() {
            Some(targets) => testbed.end_fault(fault.kind, &targets)?,
            None => {
                let targets = active_targets[index].insert(fault.resolve_targets(testbed)?);
                testbed.inject_fault(fault.kind, targets)?;
            }
        }
    }
    Ok(())
}
