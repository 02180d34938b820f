//! Adds and drains the nodes of a Tercet cluster, as the runbook's procedure for a launch does.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, ensure};
use tercet_testkit::{Cluster, NodeIndex, Role};

const ZONES: [&str; 3] = ["a", "b", "c"];

/// `COMPUTE/STORAGE@START`: the number of nodes in service from `start` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Resize {
    pub compute_node_count: u16,
    pub storage_node_count: u16,
    pub start: Duration,
}

impl FromStr for Resize {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let parts =
            text.split_once('@').and_then(|(counts, start)| Some((counts.split_once('/')?, start)));
        let ((compute, storage), start) =
            parts.context("expected COMPUTE/STORAGE@START, such as 12/6@30s")?;
        let (compute_node_count, storage_node_count) = (compute.parse()?, storage.parse()?);
        ensure!(
            (1..=300).contains(&compute_node_count) && (3..=300).contains(&storage_node_count),
            "COMPUTE {compute} must be in 1..=300, and STORAGE {storage} in 3..=300"
        );
        Ok(Self {
            compute_node_count,
            storage_node_count,
            start: humantime::parse_duration(start)?,
        })
    }
}

impl Resize {
    /// Starts the missing nodes and drains the newest ones, in each zone in turn. The drained nodes
    /// keep running, and are added to `drained_nodes`.
    pub(super) fn apply(self, cluster: &mut Cluster, drained_nodes: &mut Vec<NodeIndex>) {
        let old_count = drained_nodes.len();
        for (role, count) in
            [(Role::Storage, self.storage_node_count), (Role::Compute, self.compute_node_count)]
        {
            let mut nodes = cluster.find_nodes(role);
            nodes.retain(|index| !drained_nodes.contains(index));
            for position in nodes.len()..count.into() {
                cluster.add_node(role, ZONES[position % ZONES.len()]);
            }
            drained_nodes.extend(nodes.iter().skip(count.into()));
        }
        if drained_nodes.len() > old_count {
            let addresses =
                drained_nodes[old_count..].iter().map(|&index| &*cluster.node(index).address);
            let arguments = ["drain", "--permanent", "--no-wait"].into_iter().chain(addresses);
            cluster.run_command(&Vec::from_iter(arguments));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notation_is_parsed_and_checked() {
        let start = Duration::from_secs(30);
        let expected = Resize { compute_node_count: 12, storage_node_count: 6, start };
        assert_eq!("12/6@30s".parse::<Resize>().unwrap(), expected);
        for text in ["", "12@30s", "12/6", "0/6@1s", "12/2@1s", "12/6@soon"] {
            assert!(text.parse::<Resize>().is_err(), "{text:?}");
        }
    }
}
