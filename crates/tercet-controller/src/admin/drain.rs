//! `tercet drain`.

use anyhow::{Context, bail};
use tercet_cluster::status::NodeState;
use tercet_cluster::{ClientCommand, ClusterStatus, ControllerError};
use tercet_log::NodeId;

use super::{AdminClient, ConnectionArgs, run_command};

#[derive(Clone, Debug, clap::Args)]
pub struct DrainArgs {
    /// Addresses or IDs of compute or storage nodes, as `tercet status` shows them
    #[arg(value_name = "NODE", required = true)]
    pub nodes: Vec<String>,

    /// The nodes will not return, so divide their slots evenly among the others, with all keys
    #[arg(long, conflicts_with = "cancel")]
    pub permanent: bool,

    /// Stop draining, so that the nodes get slots again
    #[arg(long)]
    pub cancel: bool,

    /// Return without waiting for the slots to move
    #[arg(long)]
    pub no_wait: bool,

    #[command(flatten)]
    pub connection: ConnectionArgs,
}

pub fn run_drain(args: DrainArgs) -> anyhow::Result<()> {
    run_command(args.connection.clone(), async |admin| {
        let status = admin.get_status().await?;
        let nodes = args.nodes.iter().map(|name| find_node(&status, name));
        let mut nodes: Vec<_> = nodes.collect::<Result<_, _>>()?;
        nodes.sort_by_key(|node| node.id);
        nodes.dedup_by_key(|node| node.id);
        let ids = Vec::from_iter(nodes.iter().map(|node| node.id));
        let subject = match &nodes[..] {
            [node] => node.address.to_owned(),
            _ => format!("The set of {} nodes", nodes.len()),
        };
        if !args.cancel {
            check_remaining_nodes(&status, &nodes)?;
        }
        if args.permanent {
            admin.wait_for_answer(admin.client.remove_nodes(ids.clone())).await?;
        } else {
            for &node in &ids {
                let command = ClientCommand::SetDraining {
                    node,
                    incarnation: None,
                    is_draining: !args.cancel,
                };
                admin.wait_for_answer(admin.client.execute_command(command)).await??;
            }
        }
        if args.cancel {
            return Ok(format!("{subject} is no longer draining."));
        }
        if args.no_wait {
            check_draining(admin, &ids).await?;
            return Ok(format!("{subject} is draining."));
        }
        admin
            .poll_progress(|status| {
                let nodes = iter_nodes(status).filter(|node| ids.contains(&node.id));
                let slot_counts = nodes.filter(NodeSummary::is_needed).map(|node| node.slot_count);
                let slot_count = slot_counts.reduce(|sum, count| sum + count)?;
                let mut activities = status.activities.iter();
                let reason =
                    activities.find(|text| text.starts_with(ClusterStatus::AWAITED_READERS_LABEL));
                let reason = reason.map_or(String::new(), |text| format!(" {text}"));
                Some(format!("{subject} has {slot_count} slots left.{reason}"))
            })
            .await?;
        check_draining(admin, &ids).await?;
        Ok(format!("{subject} is drained and can be stopped."))
    })
}

/// Fails if no node would be left for the slots of one of `nodes`.
fn check_remaining_nodes(status: &ClusterStatus, nodes: &[NodeSummary]) -> anyhow::Result<()> {
    let is_remaining =
        |other: &NodeSummary| other.is_in_service() && nodes.iter().all(|node| node.id != other.id);
    let remaining_nodes = Vec::from_iter(iter_nodes(status).filter(is_remaining));
    for node in nodes {
        if remaining_nodes.iter().any(|other| other.storage_zone == node.storage_zone) {
            continue;
        }
        match node.storage_zone {
            None => {
                bail!("{} cannot be drained: no other compute node can own its slots", node.address)
            }
            Some(_) if node.state == NodeState::Drained => {}
            Some(zone) => {
                bail!(ControllerError::LastStorageNode { node: node.id, zone: zone.into() })
            }
        }
    }
    Ok(())
}

async fn check_draining(admin: &AdminClient, ids: &[NodeId]) -> anyhow::Result<()> {
    let status = admin.get_status().await?;
    match iter_nodes(&status).find(|node| ids.contains(&node.id) && node.is_in_service()) {
        Some(NodeSummary { address, .. }) => {
            bail!("{address} stopped draining: it restarted, or the drain was cancelled")
        }
        None => Ok(()),
    }
}

struct NodeSummary<'a> {
    id: NodeId,
    address: &'a str,
    /// `None` for a compute node.
    storage_zone: Option<&'a str>,
    state: NodeState,
    slot_count: usize,
}

impl NodeSummary<'_> {
    fn is_in_service(&self) -> bool {
        matches!(self.state, NodeState::Up | NodeState::Degraded)
    }

    fn is_needed(&self) -> bool {
        self.state == NodeState::Draining || (self.state == NodeState::Down && self.slot_count > 0)
    }
}

fn iter_nodes(status: &ClusterStatus) -> impl Iterator<Item = NodeSummary<'_>> {
    let compute_nodes = (status.compute_nodes.iter())
        .map(|node| (node.id, &node.address, None, node.state, node.slot_count));
    let storage_nodes = (status.storage_nodes.iter())
        .map(|node| (node.id, &node.address, Some(&*node.zone), node.state, node.slot_count));
    compute_nodes.chain(storage_nodes).map(|(id, address, storage_zone, state, slot_count)| {
        NodeSummary { id, address, storage_zone, state, slot_count }
    })
}

/// `name` is an ID or an address. Of several disks at one address, the running one is selected.
fn find_node<'a>(status: &'a ClusterStatus, name: &str) -> anyhow::Result<NodeSummary<'a>> {
    iter_nodes(status)
        .filter(|node| node.address == name || name.parse() == Ok(node.id.0))
        .min_by_key(|node| matches!(node.state, NodeState::Down | NodeState::Replaced))
        .with_context(|| {
            format!(
                "no compute or storage node has the address or ID {name:?}; see `tercet status`"
            )
        })
}
