//! The state that a cluster must reach by itself once faults have stopped, and then keep.

use std::collections::BTreeSet;
use std::time::Duration;

use tercet_cluster::status::NodeState;
use tercet_cluster::{ClientCommand, Command};
use tercet_log::Slot;

use crate::context::parse_address;
use crate::simulation::Simulation;

/// The longest delay of a retry is 2 minutes.
const STABILITY_TIMEOUT: Duration = Duration::from_secs(150);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Simulation {
    /// Ends the drains of compute nodes, and waits until the cluster is stable. For `duration` it must
    /// then stay so, move no slot, and copy no data. The clients must have stopped.
    pub fn verify_stability(&mut self, duration: Duration) {
        let nodes = self.topology().compute_nodes.iter().filter(|(_, node)| node.is_draining);
        let commands = nodes
            .map(|(&node, _)| ClientCommand::SetDraining {
                node,
                incarnation: None,
                is_draining: false,
            })
            .map(Command::Client)
            .collect();
        self.controller.apply_commands(&mut self.context, commands);
        self.context.network.loss_probability = 0.0;
        let start_time = self.context.now;
        let (mut stable_time, mut slots) = (start_time, self.topology().slots.clone());
        let mut read_count = self.context.statistics.data_reads;
        while self.context.now < stable_time + duration {
            self.run_for(POLL_INTERVAL);
            let mut result = self.check_stability();
            if std::mem::replace(&mut slots, self.topology().slots.clone()) != slots {
                result = Err("slots move".to_owned());
            }
            if std::mem::replace(&mut read_count, self.context.statistics.data_reads) != read_count
            {
                result = Err("nodes read keys".to_owned());
            }
            if let Err(reason) = result {
                assert!(
                    self.context.now < start_time + STABILITY_TIMEOUT,
                    "Liveness: after {STABILITY_TIMEOUT:?}, {reason}\n{:?}",
                    self.topology().slots
                );
                stable_time = self.context.now;
            }
        }
        self.context.statistics.max_stabilization_time = stable_time.duration_since(start_time);
    }

    /// The error describes the first defect.
    fn check_stability(&mut self) -> Result<(), String> {
        let status = self.controller.get_status().ok_or("no controller leads")?;
        if !status.is_restart_safe() || !status.problems.is_empty() {
            return Err(format!(
                "the status has {:?} and {:?}",
                status.problems, status.activities
            ));
        }
        let compute_counts = status.compute_nodes.iter().map(|node| ("", node.slot_count));
        let storage_nodes = status.storage_nodes.iter().filter(|node| node.state == NodeState::Up);
        let storage_counts = storage_nodes.map(|node| (node.zone.as_str(), node.slot_count));
        let slot_counts = BTreeSet::from_iter(compute_counts.chain(storage_counts));
        if slot_counts.iter().any(|&(_, slot_count)| slot_count == 0) {
            return Err(format!("a node has no slots: {slot_counts:?}"));
        }
        self.slots.clone().into_iter().try_for_each(|slot| self.check_slot(slot))
    }

    /// Inspects the processes, and so does not depend on their reports.
    fn check_slot(&mut self, slot: Slot) -> Result<(), String> {
        let (topology, commit_lsn) = (self.controller.topology(), self.get_commit_lsn(slot));
        let placement = topology.slots.get(slot).expect("the cluster is bootstrapped");
        if self.find_owner(slot).is_none_or(|host| !self.can_serve_read(host, slot)) {
            return Err(format!("slot {slot} is not served"));
        }
        for id in placement.replicas {
            let host = parse_address(&topology.storage_nodes[&id].address);
            if self.get_durable_log(host, slot).is_none_or(|log| log.last_lsn < commit_lsn) {
                return Err(format!("the replica of slot {slot} on host {host} lags"));
            }
        }
        let mut successors = topology.iter_successors();
        let (_, successor) = (successors.find(|(range, _)| range.contains(slot)))
            .ok_or_else(|| format!("slot {slot} has no successor"))?;
        let host = parse_address(&topology.compute_nodes[&successor].address);
        let process = self.compute_processes.get(&host).ok_or("a successor does not run")?;
        let checker = &mut self.context.checker;
        let hot_keys = checker.get_hot_keys(slot, placement.assigned_owner.epoch)
            & checker.find_existing_keys(slot, commit_lsn..=commit_lsn)
            & process.find_required_keys(slot);
        let table = process.inspect_follower(slot);
        let (resident_keys, lsn) = table.unwrap_or((0, commit_lsn));
        if lsn < commit_lsn || hot_keys & !resident_keys != 0 {
            return Err(format!(
                "the successor of slot {slot} on host {host} has the keys {resident_keys:#b} at LSN \
                 {lsn}, and needs {hot_keys:#b} at {commit_lsn}"
            ));
        }
        self.context.statistics.warm_successors += u64::from(hot_keys & resident_keys != 0);
        Ok(())
    }
}
