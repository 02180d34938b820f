//! What must hold once faults have stopped.

use std::ops::ControlFlow;
use std::time::Duration;

use tercet_log::message::{ReadClass, ReadItem, ReadOperation, ReadRequest, ReadTarget};
use tercet_log::{Epoch, HashRange, NodeId, Slot};
use tercet_simdisk::SimulatedFileSystem;
use tercet_storage::node::StorageNode;

use crate::HostId;
use crate::context::parse_address;
use crate::simulation::Simulation;
use crate::workload::{compute_digest, create_table};

/// The limit of P5.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

fn read_items(node: &StorageNode<SimulatedFileSystem>, operation: ReadOperation) -> Vec<ReadItem> {
    let mut items = Vec::new();
    node.serve_read(
        &ReadRequest {
            request_id: 0,
            storage_node: node.id(),
            class: ReadClass::Demand,
            operation,
        },
        &mut |response| {
            items.extend(response.items);
            ControlFlow::Continue(())
        },
    );
    items
}

impl Simulation {
    /// Waits until each slot has committed a new write, and returns how long that took.
    pub fn wait_for_writes(&mut self) -> Duration {
        let start_time = self.context.now;
        let mut pending: Vec<_> = self.slots.iter().map(|&slot| (slot, None)).collect();
        loop {
            pending.retain_mut(|(slot, previous_lsn)| {
                let commit_lsn = self.get_commit_lsn(*slot);
                if previous_lsn.is_some_and(|lsn| commit_lsn > lsn) {
                    return false;
                }
                if self.find_owner(*slot).is_some_and(|owner| self.execute_write(owner, *slot)) {
                    *previous_lsn = Some(commit_lsn);
                }
                true
            });
            let elapsed = self.context.now.duration_since(start_time);
            let Some(&(slot, _)) = pending.first() else { return elapsed };
            assert!(
                elapsed < RECOVERY_TIMEOUT,
                "P5: slot {slot} commits no write within {RECOVERY_TIMEOUT:?}\n{}",
                self.describe_slot(slot)
            );
            self.run_for(POLL_INTERVAL);
        }
    }

    /// Stops the clients, waits until all three replicas of each slot hold its whole log, and
    /// compares their contents with the committed history.
    pub fn verify_replicas(&mut self) {
        self.config.request_interval = None;
        let deadline = self.context.now + CONVERGENCE_TIMEOUT;
        for slot in self.slots.clone() {
            while !self.get_replicas(slot).into_iter().all(|node| self.verify_replica(slot, node)) {
                assert!(
                    self.context.now < deadline,
                    "the replicas of slot {slot} do not converge\n{}",
                    self.describe_slot(slot)
                );
                self.run_for(POLL_INTERVAL);
            }
        }
    }

    fn get_replicas(&self, slot: Slot) -> [NodeId; 3] {
        self.topology().slots.get(slot).expect("the cluster is bootstrapped").replicas
    }

    /// Reads all that is committed of `slot` from the storage node on `host`, as the owner in
    /// `owner_epoch` would, and checks it. Returns false if the node refuses.
    pub fn verify_snapshot(
        &mut self,
        host: HostId,
        slot: Slot,
        owner_epoch: Option<Epoch>,
    ) -> bool {
        let Some(node) = self.storage_hosts[&host].get_node() else { return false };
        let checker = &mut self.context.checker;
        let targets = vec![ReadTarget { slot, owner_epoch, min_lsn: checker.get_commit_lsn(slot) }];
        let mut table = create_table();
        for item in read_items(
            node,
            ReadOperation::Scan { targets, hash_range: HashRange::ALL, max_key_bytes: None },
        ) {
            match item {
                ReadItem::Effects { effects, .. } => {
                    table.apply_effects(&effects).expect("a snapshot is applicable")
                }
                ReadItem::SnapshotEnd { lsn, .. } => assert_eq!(
                    compute_digest(&mut table),
                    checker.get_digest(slot, lsn),
                    "P1: slot {slot} has wrong contents at LSN {lsn} on host {host}"
                ),
                _ => return false,
            }
        }
        true
    }

    /// Returns false if the replica is still catching up.
    fn verify_replica(&mut self, slot: Slot, id: NodeId) -> bool {
        let host = parse_address(&self.topology().storage_nodes[&id].address);
        if self.storage_hosts[&host].get_node().is_none_or(|node| node.id() != id)
            || !self.verify_snapshot(host, slot, None)
        {
            return false;
        }
        let node = self.storage_hosts[&host].get_node().expect("the node has answered");
        let checker = &mut self.context.checker;
        let starts = vec![(slot, checker.get_commit_lsn(slot).saturating_sub(20) + 1)];
        for item in read_items(node, ReadOperation::ReadLog { starts, committed_only: true }) {
            if let ReadItem::Records(batch) = item {
                batch
                    .decode()
                    .for_each(|record| checker.check_record(&record.expect("a valid record")));
            }
        }
        node.get_status().replica.unverified_slot_count == 0
    }

    fn describe_slot(&self, slot: Slot) -> String {
        let mut lines =
            vec![format!("at {:?}: {:?}", self.context.now, self.topology().slots.get(slot))];
        for (host, storage) in &self.storage_hosts {
            let Some(node) = storage.get_node() else { continue };
            let (log, status) = (node.engine().get_log_state(slot), node.get_status().replica);
            let starts = Vec::from_iter(
                log.history.entries().iter().map(|start| (start.epoch.0, start.lsn)),
            );
            lines.push(format!(
                "host {host}, node {}: promised {}, starts {starts:?}, committed {} of {}; \
                 {} unverified, {} stale, {} lagging, {} corrupt",
                node.id(),
                log.promised_epoch,
                log.commit_lsn,
                log.last_lsn,
                status.unverified_slot_count,
                status.stale_slot_count,
                status.lagging_slot_count,
                status.corrupt_slot_count
            ));
        }
        for (host, process) in &self.compute_processes {
            lines.push(format!("host {host}: {:?}", process.get_status(slot)));
        }
        lines.join("\n")
    }
}
