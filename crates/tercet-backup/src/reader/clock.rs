//! The cluster's time, which records carry: that of the storage nodes' median clock.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tercet_cluster::{LOG_PROBE_VERSION, Topology};
use tercet_log::message::{ReadItem, ReadOperation};
use tercet_log::{NodeId, QUORUM_SIZE};
use tercet_net::clock::read_wall_clock_ms;
use tokio::time::{Instant, sleep, timeout};

use super::Source;
use super::probe::PROBE_TIMEOUT;

/// Clocks of two zones that agree this well make the other answers unnecessary.
const MAX_DIFFERENCE_MS: u64 = 100;
const RETRY_DELAY: Duration = Duration::from_millis(100);

impl Source {
    /// The cluster's time has reached the start of the range at the end of this call, and had not
    /// passed its end at the beginning. Before cluster version 5 it is this machine's time.
    pub async fn read_clock(&self) -> Result<RangeInclusive<u64>> {
        let start = Instant::now();
        loop {
            let topology = self.controller.get_topology();
            if topology.get_cluster_version() < LOG_PROBE_VERSION {
                let time_ms = read_wall_clock_ms();
                return Ok(time_ms..=time_ms);
            }
            if let Some(times) = self.read_median_clock(&topology).await {
                return Ok(times);
            }
            let timeout = self.retry_timeout;
            ensure!(
                start.elapsed() < timeout,
                "the time could not be read from a quorum of storage nodes within {timeout:?}"
            );
            sleep(RETRY_DELAY).await;
        }
    }

    async fn read_median_clock(&self, topology: &Topology) -> Option<RangeInclusive<u64>> {
        let read = async |&node| {
            (node, timeout(PROBE_TIMEOUT, self.read_node_clock(topology, node)).await)
        };
        let nodes = topology.storage_nodes.iter().filter(|(_, node)| !node.is_superseded);
        let mut reads: FuturesUnordered<_> = nodes.map(|(id, _)| read(id)).collect();
        let (mut times, mut zones) = (Vec::new(), BTreeSet::new());
        while let Some((node, result)) = reads.next().await {
            let Ok(Ok(time_ms)) = result else { continue };
            zones.insert(&topology.storage_nodes[&node].zone);
            times.push(time_ms);
            times.sort_unstable();
            let (min_ms, max_ms) = (times[0], times[times.len() - 1]);
            if zones.len() >= QUORUM_SIZE && max_ms - min_ms <= MAX_DIFFERENCE_MS {
                return Some(min_ms..=max_ms);
            }
        }
        (times.len() >= QUORUM_SIZE).then(|| times[(times.len() - 1) / 2]..=times[times.len() / 2])
    }

    async fn read_node_clock(&self, topology: &Topology, node: NodeId) -> Result<u64> {
        let mut stream = self.start_read(topology, node, ReadOperation::ReadClock).await?;
        match stream.receive_item().await? {
            Some(ReadItem::Clock { time_ms }) => Ok(time_ms),
            item => bail!("expected the time, but received {item:?}"),
        }
    }
}
