//! The flags of `tercet controller`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use tercet_cluster::planner::PlannerConfig;
use tercet_net::NodeConfig;

#[derive(Clone, Debug, clap::Args)]
pub struct ControllerConfig {
    #[command(flatten)]
    pub node: NodeConfig,

    /// Directory for the Raft log
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,

    /// Accept a --data-dir on tmpfs or ramfs, which a reboot erases; for tests only
    #[arg(long)]
    pub allow_volatile_data_dir: bool,

    /// Compute nodes that a new cluster waits for before it assigns slots
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    pub initial_compute_nodes: usize,

    /// Storage nodes that a new cluster waits for before it assigns slots
    #[arg(long, value_name = "COUNT", default_value_t = 3)]
    pub initial_storage_nodes: usize,

    /// How long a storage node is down before other nodes of its zone replace it
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = humantime::parse_duration)]
    pub storage_replacement_delay: Duration,

    /// Evacuate a compute node whose round trip to a storage quorum exceeds this, and four times
    /// that of the fastest zone
    #[arg(long, value_name = "DURATION", default_value = "15ms", value_parser = humantime::parse_duration)]
    pub degraded_round_trip: Duration,

    /// What to make equal between compute nodes
    #[arg(long, value_enum, default_value_t = BalanceCriterion::Load)]
    pub balance_by: BalanceCriterion,

    // Clients with zone affinity then read in their own zone, and three nodes serve a hot slot's reads.
    // It is off because every node then holds the hot keys of a second share, whether or not clients
    // read them. Turn it on for clients that read from replicas. See journal/read-replica-endpoints.md.
    /// Keep each slot's hot keys in all three zones, and list those nodes as its replicas
    #[arg(long)]
    pub read_replicas: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum BalanceCriterion {
    /// Request rate, memory and slot count
    Load,
    /// Slot count only, so that traffic never moves a slot
    Slots,
}

impl ControllerConfig {
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        let address = self.node.advertised_address();
        ensure!(
            self.node.network.controllers.iter().any(|member| member == address),
            "--controllers must include {address}, the advertised address of this controller"
        );
        let members = &self.node.network.controllers;
        ensure!(
            BTreeSet::from_iter(members).len() == members.len(),
            "--controllers {} repeats an address",
            members.join(",")
        );
        ensure!(
            members.len() >= 3,
            "--controllers {} must name the controllers of all three zones",
            members.join(",")
        );
        Ok(())
    }

    pub(crate) fn to_planner_config(&self) -> PlannerConfig {
        PlannerConfig {
            initial_compute_node_count: self.initial_compute_nodes,
            initial_storage_node_count: self.initial_storage_nodes,
            storage_replacement_delay: self.storage_replacement_delay,
            degraded_round_trip: self.degraded_round_trip,
            is_weighted_by_load: self.balance_by == BalanceCriterion::Load,
            has_read_replicas: self.read_replicas,
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};

    use super::*;

    #[test]
    fn requires_three_distinct_controllers_including_this_one() {
        for (controllers, expected) in [
            ("a:1,b:1,c:1", None),
            ("a:1", Some("all three zones")),
            ("a:1,b:1", Some("all three zones")),
            ("a:1,b:1,b:1", Some("repeats an address")),
            ("b:1,c:1,d:1", Some("must include a:1")),
        ] {
            let flags =
                format!("test --zone a --listen a:1 --data-dir a --controllers {controllers}");
            let command = ControllerConfig::augment_args(clap::Command::new("test"));
            let matches = command.get_matches_from(flags.split(' '));
            match (ControllerConfig::from_arg_matches(&matches).unwrap().validate(), expected) {
                (Ok(()), None) => {}
                (Err(error), Some(expected)) if error.to_string().contains(expected) => {}
                (actual, _) => panic!("--controllers {controllers} gave {actual:?}"),
            }
        }
    }
}
