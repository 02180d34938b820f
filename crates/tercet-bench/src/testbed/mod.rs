//! Local clusters of real processes, with fault injection.

mod credentials;
mod disk;
mod fault;
mod packet_loss;
mod peer;
mod process_tree;
mod proxy;
mod read_limit;
mod resize;
mod tercet;

use std::ops::Range;
use std::time::Instant;

use anyhow::Context;
use tercet_testkit::{Node, NodeIndex};

pub(crate) use self::fault::select_nodes;
pub use self::fault::{Fault, FaultKind, FaultTargets};
pub(crate) use self::packet_loss::{run_in_network_namespace, start_packet_loss};
pub use self::peer::{PeerCluster, PeerConfig, Replication};
pub(crate) use self::process_tree::signal_process_trees;
pub(crate) use self::read_limit::LimitedProcess;
pub use self::read_limit::ReadLimit;
pub use self::resize::Resize;
pub(crate) use self::tercet::read_metrics;
pub use self::tercet::{TercetCluster, TercetConfig, sum_metric};
use crate::generator::Endpoint;
use crate::resources::ProcessMonitor;
use crate::traffic::TrafficCounter;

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

    /// Waits until the cluster is back in its steady state after the end of a fault.
    fn wait_until_recovered(&self) -> anyhow::Result<()>;

    /// Returns the node that `CLUSTER SLOTS` gives for `slot`.
    fn find_owner(&self, slot: u16) -> anyhow::Result<NodeIndex> {
        let slot_map = self.get_endpoint().read_slot_map()?;
        let owner = slot_map.iter().find(|owner| owner.slots.contains(&slot));
        let index = owner.and_then(|owner| {
            self.get_nodes().iter().position(|node| node.address == owner.address)
        });
        index.with_context(|| format!("slot {slot} has no owner"))
    }

    fn resize(&mut self, _: Resize) -> anyhow::Result<()> {
        anyhow::bail!("only Tercet supports --resize")
    }

    /// Returns the counter of the proxied connections between zones.
    fn get_zone_traffic(&self) -> Option<TrafficCounter> {
        None
    }

    /// Returns the log of each Tercet node.
    fn read_logs(&self) -> Vec<String> {
        Vec::new()
    }

    /// Fails if a Tercet process has ended other than by a fault.
    fn check_for_crashes(&self) -> anyhow::Result<()> {
        Ok(())
    }
}

/// The result of [`run_schedule`].
pub struct ScheduleResult {
    /// From the completion of the last injection to the first end of a fault after it.
    pub fully_injected: Range<Instant>,
    /// The faults that have no duration, and so are still active.
    pub active_faults: Vec<(FaultKind, FaultTargets)>,
}

/// Injects and ends each fault of `schedule` at its offset from `start_time`.
pub fn run_schedule(
    testbed: &mut dyn Testbed,
    schedule: &[Fault],
    start_time: Instant,
) -> anyhow::Result<ScheduleResult> {
    run_observed_schedule(testbed, schedule, &[], start_time, |_, _| Ok(()))
}

/// Like [`run_schedule`], but also applies `resizes`, and calls `before_injection` just before each fault.
pub(crate) fn run_observed_schedule(
    testbed: &mut dyn Testbed,
    schedule: &[Fault],
    resizes: &[Resize],
    start_time: Instant,
    mut before_injection: impl FnMut(FaultKind, Vec<&Node>) -> anyhow::Result<()>,
) -> anyhow::Result<ScheduleResult> {
    let mut events = Vec::new();
    for (index, fault) in schedule.iter().enumerate() {
        events.push((fault.start, index));
        events.extend(fault.duration.map(|duration| (fault.start + duration, index)));
    }
    events.extend(resizes.iter().map(|resize| resize.start).zip(schedule.len()..));
    events.sort();
    let mut active_faults = vec![None; schedule.len()];
    let (mut injected_time, mut end_time) = (start_time, None);
    for (offset, index) in events {
        std::thread::sleep((start_time + offset).saturating_duration_since(Instant::now()));
        if let Some(resize_index) = index.checked_sub(schedule.len()) {
            testbed.resize(resizes[resize_index])?;
        } else if let Some((kind, targets)) = active_faults[index].take() {
            end_time.get_or_insert_with(Instant::now);
            testbed.end_fault(kind, &targets)?;
        } else {
            let fault = &schedule[index];
            let targets = fault.resolve_targets(testbed)?;
            before_injection(
                fault.kind,
                targets.nodes.iter().map(|&index| &testbed.get_nodes()[index]).collect(),
            )?;
            testbed.inject_fault(fault.kind, &targets)?;
            active_faults[index] = Some((fault.kind, targets));
            (injected_time, end_time) = (Instant::now(), None);
        }
    }
    Ok(ScheduleResult {
        fully_injected: injected_time..end_time.unwrap_or_else(Instant::now),
        active_faults: active_faults.into_iter().flatten().collect(),
    })
}
