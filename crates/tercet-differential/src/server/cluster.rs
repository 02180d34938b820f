//! A real Tercet cluster, with limits so low that storage flushes and checkpoints continuously.

use tercet_testkit::{Cluster, ClusterBuilder, ClusterClient, DEFAULT_TIMEOUT, Role, wait_until};

use super::{Batch, Event, Server, execute_on_connection};
use crate::Mode;

const MAX_MEMORY_BYTES: usize = 32 << 20;
const FILLER_VALUE_BYTES: usize = 512 << 10;

pub struct ClusterServer {
    pub(super) cluster: Cluster,
    pub(super) client: ClusterClient,
    recovery_count: usize,
}

impl ClusterServer {
    pub fn start() -> Self {
        Self::from_builder(Cluster::builder())
    }

    pub(super) fn from_builder(builder: ClusterBuilder) -> Self {
        let cluster = builder
            .env("TERCET_MAX_MEMORY", MAX_MEMORY_BYTES)
            .env("TERCET_MEMTABLE_SIZE", "1MiB")
            .env("TERCET_CHECKPOINT_MIN_TAIL", "16KiB")
            .start();
        Self { client: cluster.connect(), cluster, recovery_count: 0 }
    }
}

/// Returns whether `reply` says that the request was not executed and may be sent again.
pub(super) fn is_refusal(reply: &[u8]) -> bool {
    ["-MOVED", "-TRYAGAIN", "-CLUSTERDOWN"].iter().any(|code| reply.starts_with(code.as_bytes()))
}

impl Server for ClusterServer {
    fn get_modes(&self) -> &'static [Mode] {
        &[Mode::Direct, Mode::Direct, Mode::Multi, Mode::Script]
    }

    /// Resends from the first refused request. If the server executed a later one nevertheless, it
    /// is executed twice, which the comparison reports.
    fn execute_batch(&mut self, batch: Batch) -> Vec<Vec<u8>> {
        let mut replies = Vec::new();
        wait_until("the batch is executed", DEFAULT_TIMEOUT, || {
            self.client.call_until_success(["EXISTS", batch.hash_tag]);
            let mut connection =
                self.client.connect_to_owner(batch.hash_tag).expect("cannot connect to the owner");
            let remainder = Batch { requests: &batch.requests[replies.len()..], ..batch };
            replies.extend(
                execute_on_connection(&mut connection, remainder)
                    .into_iter()
                    .take_while(|reply| !is_refusal(reply)),
            );
            replies.len() == batch.requests.len()
        });
        replies
    }

    fn take_events(&mut self) -> Option<Vec<Event>> {
        None
    }

    /// Alternates between a takeover of one node's slots by the survivors, followed by handoffs back
    /// to it, and a restart of all compute nodes.
    fn force_recovery(&mut self) {
        let mut nodes = self.cluster.find_nodes(Role::Compute);
        if self.recovery_count.is_multiple_of(2) {
            nodes = vec![nodes[self.recovery_count / 2 % nodes.len()]];
            self.cluster.kill(nodes[0]);
            let address = &self.cluster.node(nodes[0]).address;
            wait_until("the survivors own every slot", DEFAULT_TIMEOUT, || {
                self.client
                    .refresh_slot_map()
                    .is_ok_and(|owners| owners.iter().all(|owner| owner.address != *address))
            });
        } else {
            self.cluster.kill_nodes(&nodes);
        }
        nodes.into_iter().for_each(|node| self.cluster.restart(node));
        self.recovery_count += 1;
    }

    /// Writes and then deletes twice as much data as the compute nodes may hold.
    fn force_eviction(&mut self) {
        let total_bytes = 2 * MAX_MEMORY_BYTES * self.cluster.find_nodes(Role::Compute).len();
        let keys = (0..total_bytes / FILLER_VALUE_BYTES).map(|index| format!("filler:{index}"));
        let offset = FILLER_VALUE_BYTES.to_string();
        for key in keys.clone() {
            // Extending an existing string logs only the byte that is written.
            for offset in ["0", &offset] {
                wait_until("eviction frees memory", DEFAULT_TIMEOUT, || {
                    self.client
                        .call_until_success(["SETRANGE", &key, offset, "x"])
                        .as_integer()
                        .is_some()
                });
            }
        }
        keys.for_each(|key| _ = self.client.call_until_success(["DEL", &key]));
    }
}
