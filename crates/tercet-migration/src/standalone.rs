//! Detects the failover of a standalone primary, which does not learn of it while it is cut off.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tercet_loader::Connector;
use tokio::time::timeout;

use crate::topology::{DISCOVERY_TIMEOUT, Info};

/// A replica acknowledges once per second.
const MAX_LAG_SECONDS: u64 = 1;

#[derive(Default)]
pub(super) struct StandaloneReplicas(Mutex<State>);

#[derive(Clone, Default)]
struct State {
    /// Of every replica that a standalone primary has had. Any of them can be promoted.
    addresses: BTreeSet<String>,
    /// The primary's replication ID and replicas when it last answered.
    attached_replicas: (String, Vec<String>),
    /// Of the primaries that were left for a promoted replica, and so may not know of it.
    former_primary_addresses: BTreeSet<String>,
}

impl StandaloneReplicas {
    pub fn record_replicas(&self, primary: &Info) {
        if primary.find_field("cluster_enabled") == Some("0") {
            let replication_id = primary.find_field("master_replid").unwrap_or_default().to_owned();
            let mut state = self.0.lock();
            state.addresses.extend(primary.list_replica_addresses());
            state.attached_replicas =
                (replication_id, Vec::from_iter(primary.list_replica_addresses()));
        }
    }

    /// A replica that was detached earlier lacks the primary's later writes, so it is no successor.
    pub fn get_attached_replicas(&self) -> (String, Vec<String>) {
        self.0.lock().attached_replicas.clone()
    }

    pub fn record_former_primary(&self, address: String) {
        self.0.lock().former_primary_addresses.insert(address);
    }

    /// Fails unless each replica is shown to still have the replication history of `primary`.
    pub async fn confirm_primary(&self, connector: &Connector, primary: &Info) -> Result<()> {
        let State { addresses, former_primary_addresses, .. } = self.0.lock().clone();
        for address in &former_primary_addresses {
            if let Some(former) = read_info(connector, address).await {
                ensure!(
                    former.get_field("role")? != "master"
                        || former.get_field("master_replid")?
                            == primary.get_field("master_replid")?,
                    "the former primary {address} is a primary again; stop it, or make it a replica"
                );
            }
        }
        let checks = addresses.iter().map(|address| check_replica(connector, address, primary));
        try_join_all(checks).await.map(drop)
    }
}

async fn read_info(connector: &Connector, address: &str) -> Option<Info> {
    let read = async { Info::read(&mut connector.connect(address).await?).await };
    timeout(DISCOVERY_TIMEOUT, read).await.ok()?.ok()
}

async fn check_replica(connector: &Connector, address: &str, primary: &Info) -> Result<()> {
    let is_acknowledging = |(listed_address, lag_seconds): (String, Option<u64>)| {
        listed_address == address && lag_seconds.is_some_and(|lag| lag <= MAX_LAG_SECONDS)
    };
    match read_info(connector, address).await {
        Some(replica) => ensure!(
            replica.get_field("master_replid")? == primary.get_field("master_replid")?,
            "{address} no longer replicates the primary, and may have replaced it"
        ),
        _ if primary.list_replicas().any(is_acknowledging) => {}
        _ => bail!(
            "replica {address} does not answer, and may have replaced the primary; \
             reconnect it, or start the migration again"
        ),
    }
    Ok(())
}
