//! The clients of the replicas that `CLUSTER SLOTS` lists.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{Scope, ScopedJoinHandle};
use std::time::Duration;

use rand::seq::IndexedRandom;
use tercet_testkit::{Connection, ListedReplica};

use super::Recorder;
use super::client::{self, ClientKind, REPLICA_CLIENT_KINDS};
use super::session::Session;

const DISCOVERY_INTERVAL: Duration = Duration::from_millis(100);
const DISCOVERY_TIMEOUT: Duration = Duration::from_millis(300);

impl Recorder {
    /// Keeps clients running for every listed replica, until the load ends. A client stays with its
    /// port while that is open, but another process may get the port afterwards.
    pub(super) fn run_replica_clients<'scope>(&'scope self, scope: &'scope Scope<'scope, '_>) {
        let mut clients = BTreeMap::<(String, usize), ScopedJoinHandle<_>>::new();
        while !self.is_stopping.load(Relaxed) {
            clients.retain(|_, client| !client.is_finished());
            let seed_address = self.endpoint.addresses.choose(&mut rand::rng()).expect("a node");
            let connection = self.endpoint.connect_to(seed_address, DISCOVERY_TIMEOUT);
            let replicas = connection.and_then(|mut next| Ok(self.list_replicas(&mut next)?));
            for address in replicas.unwrap_or_default().into_keys() {
                for (index, &kind) in REPLICA_CLIENT_KINDS.iter().enumerate() {
                    clients.entry((address.clone(), index)).or_insert_with(|| {
                        let node_index = self.find_or_add_address(&address);
                        scope.spawn(move || self.run_replica_client(node_index, kind))
                    });
                }
            }
            std::thread::sleep(DISCOVERY_INTERVAL);
        }
    }

    /// Returns the slots under load of each replica's address.
    pub(super) fn list_replicas(
        &self,
        connection: &mut Connection,
    ) -> io::Result<BTreeMap<String, Vec<u16>>> {
        let (ranges, mut replicas) = (connection.try_read_replica_map()?, BTreeMap::new());
        for slot in self.slots.iter().map(|groups| groups.slot) {
            let range = ranges.iter().find(|&&(last_slot, _)| i64::from(slot) <= last_slot);
            for ListedReplica { address, .. } in range.into_iter().flat_map(|range| &range.1) {
                replicas.entry(address.clone()).or_insert_with(Vec::new).push(slot);
            }
        }
        Ok(replicas)
    }

    fn find_or_add_address(&self, address: &str) -> usize {
        let mut addresses = self.addresses.write().unwrap();
        addresses.iter().position(|other| other == address).unwrap_or_else(|| {
            addresses.push(address.to_owned());
            addresses.len() - 1
        })
    }

    fn run_replica_client(&self, node_index: usize, kind: ClientKind) -> anyhow::Result<()> {
        let mut session = Session::open(self, node_index, kind.timeout)?;
        session.start_replica_reads(kind.library)?;
        Ok(client::send_load(self, session, kind)?)
    }
}
