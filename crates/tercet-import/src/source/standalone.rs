//! Detects the failover of a standalone primary, which does not learn of it while it is cut off.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tercet_loader::Connector;
use tokio::time::timeout;

use super::topology::{DISCOVERY_TIMEOUT, Info};

/// A replica acknowledges once per second.
const MAX_LAG_SECONDS: u64 = 1;

/// The address of every replica that a standalone primary has had. Any of them can be promoted.
#[derive(Default)]
pub(super) struct StandaloneReplicas(Mutex<BTreeSet<String>>);

impl StandaloneReplicas {
    pub fn record_replicas(&self, primary: &Info) {
        if primary.find_field("cluster_enabled") == Some("0") {
            self.0.lock().extend(primary.list_replica_addresses());
        }
    }

    /// Fails unless each replica is shown to still have the replication history of `primary`.
    pub async fn confirm_primary(&self, connector: &Connector, primary: &Info) -> Result<()> {
        let addresses = self.0.lock().clone();
        let checks = addresses.iter().map(|address| check_replica(connector, address, primary));
        try_join_all(checks).await.map(drop)
    }
}

async fn check_replica(connector: &Connector, address: &str, primary: &Info) -> Result<()> {
    let read_info = async { Info::read(&mut connector.connect(address).await?).await };
    let is_acknowledging = |(listed_address, lag_seconds): (String, Option<u64>)| {
        listed_address == address && lag_seconds.is_some_and(|lag| lag <= MAX_LAG_SECONDS)
    };
    match timeout(DISCOVERY_TIMEOUT, read_info).await {
        Ok(Ok(replica)) => ensure!(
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
