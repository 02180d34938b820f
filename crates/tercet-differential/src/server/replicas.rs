//! A real cluster whose reads go to read replicas, each right after the writes before it.

use tercet_commands::{CommandFlags, resolve_command};
use tercet_testkit::{Cluster, Connection};

use super::cluster::is_refusal;
use super::{Batch, ClusterServer, Event, Server, execute_with_script_command};
use crate::{Mode, Request};

pub struct ReplicaServer {
    owners: ClusterServer,
    /// The reads that followers have answered from their own tables.
    pub replica_read_count: u64,
}

fn is_read(request: &Request) -> bool {
    resolve_command(&request.get_arguments()).is_ok_and(|spec| match request.mode {
        // EVAL_RO refuses PFCOUNT.
        Mode::Script => spec.is_pure_read(),
        _ => spec.flags.contains(CommandFlags::READONLY),
    })
}

fn count_replica_reads(connection: &mut Connection) -> u64 {
    let info = connection.call(["INFO", "stats"]);
    let mut lines = info.as_str().expect("INFO failed").lines();
    let count = lines.find_map(|line| line.strip_prefix("replica_reads:")?.parse().ok());
    count.expect("INFO lacks replica_reads")
}

impl ReplicaServer {
    pub fn start() -> Self {
        let owners = ClusterServer::from_builder(Cluster::builder().read_replicas());
        owners.cluster.wait_for_read_replicas();
        Self { owners, replica_read_count: 0 }
    }

    /// Returns `None` while the slot moves.
    fn connect_to_follower(&mut self, hash_tag: &str) -> Option<Connection> {
        let owner_address = self.owners.client.find_owner_address(hash_tag).ok()?;
        let nodes = self.owners.cluster.nodes();
        let owner = nodes.iter().find(|node| node.address == owner_address)?;
        let replicas = Connection::open(&owner_address).ok()?.list_replicas(hash_tag);
        Connection::open(&replicas.iter().find(|replica| replica.zone != owner.zone)?.address).ok()
    }
}

impl Server for ReplicaServer {
    fn get_modes(&self) -> &'static [Mode] {
        self.owners.get_modes()
    }

    fn execute_batch(&mut self, batch: Batch) -> Vec<Vec<u8>> {
        let Some(mut follower) = self.connect_to_follower(batch.hash_tag) else {
            return self.owners.execute_batch(batch);
        };
        let (mut replies, initial_count) = (Vec::new(), count_replica_reads(&mut follower));
        for mut requests in batch.requests.chunk_by(|left, right| is_read(left) == is_read(right)) {
            if is_read(&requests[0]) {
                let mut answers = execute_with_script_command(
                    &mut follower,
                    Batch { requests, ..batch },
                    "EVAL_RO",
                );
                answers.truncate(answers.iter().take_while(|reply| !is_refusal(reply)).count());
                requests = &requests[answers.len()..];
                replies.extend(answers);
            }
            if !requests.is_empty() {
                replies.extend(self.owners.execute_batch(Batch { requests, ..batch }));
            }
        }
        self.replica_read_count += count_replica_reads(&mut follower) - initial_count;
        replies
    }

    fn take_events(&mut self) -> Option<Vec<Event>> {
        None
    }

    fn force_recovery(&mut self) {
        self.owners.force_recovery();
        self.owners.cluster.wait_for_read_replicas();
    }

    fn force_eviction(&mut self) {
        self.owners.force_eviction();
    }
}
