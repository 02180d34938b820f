//! Clusters whose controllers have `--read-replicas`.

use std::collections::BTreeSet;
use std::io;

use crate::{Cluster, ClusterBuilder, Connection, DEFAULT_TIMEOUT, Role, Value, wait_until};

/// A replica in CLUSTER SLOTS.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedReplica {
    pub address: String,
    pub zone: String,
}

impl ListedReplica {
    fn parse(entry: &Value) -> Option<Self> {
        let format_text = |value: &Value| String::from_utf8(value.as_bytes()?.to_vec()).ok();
        let [host, Value::Integer(port), _, metadata] = entry.as_array()? else { return None };
        let zone = format_text(metadata.get_field("availability-zone")?)?;
        Some(Self { address: format!("{}:{port}", format_text(host)?), zone })
    }
}

impl Connection {
    /// For each range of CLUSTER SLOTS, its last slot and its replicas.
    pub fn read_replica_map(&mut self) -> Vec<(i64, Vec<ListedReplica>)> {
        self.try_read_replica_map().expect("cannot read the replicas")
    }

    pub fn try_read_replica_map(&mut self) -> io::Result<Vec<(i64, Vec<ListedReplica>)>> {
        let parse_range = |range: &Value| match range.as_array()? {
            [_, Value::Integer(last_slot), _, replicas @ ..] => Some((
                *last_slot,
                replicas.iter().map(ListedReplica::parse).collect::<Option<_>>()?,
            )),
            _ => None,
        };
        let reply = self.try_call(["CLUSTER", "SLOTS"])?;
        let ranges = reply.as_array().and_then(|ranges| ranges.iter().map(parse_range).collect());
        ranges.ok_or_else(|| io::Error::other(format!("CLUSTER SLOTS replied {reply:?}")))
    }

    /// The replicas that the node lists for the slot of `key`.
    pub fn list_replicas(&mut self, key: &str) -> Vec<ListedReplica> {
        let Value::Integer(slot) = self.call(["CLUSTER", "KEYSLOT", key]) else {
            panic!("CLUSTER KEYSLOT failed");
        };
        let mut ranges = self.read_replica_map().into_iter();
        ranges.find(|&(last_slot, _)| slot <= last_slot).map_or(Vec::new(), |range| range.1)
    }
}

impl ClusterBuilder {
    /// See [`Cluster::wait_for_read_replicas`].
    pub fn read_replicas(self) -> Self {
        self.env("TERCET_READ_REPLICAS", true)
    }
}

impl Cluster {
    /// Waits until every compute node lists a replica in each of three zones for every slot.
    pub fn wait_for_read_replicas(&self) {
        for address in self.get_addresses(Role::Compute) {
            wait_until("each slot has replicas in three zones", DEFAULT_TIMEOUT, || {
                Connection::open(&address).is_ok_and(|mut connection| {
                    connection.read_replica_map().iter().all(|(_, replicas)| {
                        BTreeSet::from_iter(replicas.iter().map(|replica| &replica.zone)).len() == 3
                    })
                })
            });
        }
    }

    /// The address of a listed replica of `key` in another zone than its owner's.
    pub fn find_follower_address(&self, key: &str) -> String {
        let owner = self.node(self.find_owner(key));
        let replicas = Connection::open(&owner.address).expect("no owner").list_replicas(key);
        let follower = replicas.into_iter().find(|replica| replica.zone != owner.zone);
        follower.expect("no follower is listed").address
    }
}
