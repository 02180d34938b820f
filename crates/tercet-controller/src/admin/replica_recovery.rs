//! `tercet recover-replicas`.

use anyhow::{bail, ensure};
use tokio::time::sleep;

use super::{AdminClient, ConnectionArgs, POLL_INTERVAL, run_command};

#[derive(Clone, Debug, clap::Args)]
pub struct RecoverReplicasArgs {
    /// Number of storage nodes to wait for: all that have a disk of this cluster
    #[arg(long, value_name = "COUNT")]
    pub storage_node_count: usize,

    #[command(flatten)]
    pub connection: ConnectionArgs,
}

pub fn run_recover_replicas(args: RecoverReplicasArgs) -> anyhow::Result<()> {
    run_command(args.connection, async |admin| {
        start_recovery(admin).await?;
        let mut last_reason = String::new();
        loop {
            let topology = admin.wait_for_answer(admin.client.read_topology()).await?;
            if !topology.is_recovering_replicas() {
                return Ok("The replica sets are recovered. Start the compute nodes.".to_owned());
            }
            match topology.plan_replica_recovery(args.storage_node_count) {
                Ok(command) => {
                    admin.wait_for_answer(admin.client.execute_command(command)).await??;
                }
                Err(reason) if reason == last_reason => sleep(POLL_INTERVAL).await,
                Err(reason) => {
                    eprintln!("Waiting for storage nodes: {reason}.");
                    last_reason = reason;
                }
            }
        }
    })
}

/// A recovery cannot be cancelled, so none starts in a cluster that is running.
async fn start_recovery(admin: &AdminClient) -> anyhow::Result<()> {
    loop {
        let topology = admin.wait_for_answer(admin.client.read_topology()).await?;
        ensure!(!topology.slots.is_empty(), "the cluster has not assigned its slots yet");
        // Only a current report gives a node a disk size.
        let nodes = admin.get_status().await?.storage_nodes;
        if let Some(node) = nodes.iter().find(|node| node.disk_total_bytes > 0) {
            bail!("{} is running: stop all compute and storage nodes first", node.address);
        }
        if topology.is_recovering_replicas()
            || topology.storage_nodes.values().all(|node| node.is_down)
        {
            return Ok(admin.wait_for_answer(admin.client.start_replica_recovery()).await??);
        }
        sleep(POLL_INTERVAL).await;
    }
}
