//! A real Tercet cluster.

use tercet_testkit::{Cluster, Role};

use super::{Batch, Event, Server, execute_on_connection};
use crate::Mode;

pub struct ClusterServer {
    cluster: Cluster,
    recovery_count: usize,
}

impl ClusterServer {
    pub fn start() -> Self {
        Self { cluster: Cluster::builder().compute_nodes(1).start(), recovery_count: 0 }
    }
}

impl Server for ClusterServer {
    fn get_modes(&self) -> &'static [Mode] {
        &[Mode::Direct, Mode::Direct, Mode::Multi, Mode::Script]
    }

    fn execute_batch(&mut self, batch: Batch) -> Vec<Vec<u8>> {
        let mut client = self.cluster.connect();
        client.call_until_success(["EXISTS", batch.hash_tag]);
        execute_on_connection(
            &mut client.connect_to_owner(batch.hash_tag).expect("cannot connect to the owner"),
            batch,
        )
    }

    fn take_events(&mut self) -> Option<Vec<Event>> {
        None
    }

    fn force_recovery(&mut self) {
        self.cluster.restart(self.cluster.find_nodes(Role::Compute)[0]);
        self.recovery_count += 1;
    }
}
