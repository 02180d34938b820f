//! The cluster's time, which records carry: that of the storage nodes' median clock.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tercet_cluster::Topology;
use tercet_controller_client::read_controller_clocks;
use tercet_log::lease_holder::{ClockOffset, ClockReading, ControllerClocks, MAX_CLOCK_SKEW_MS};
use tercet_log::message::{ReadItem, ReadOperation};
use tercet_log::{NodeId, QUORUM_SIZE, Time};
use tercet_net::clock::{read_monotonic_ns, read_wall_clock_ms};
use tokio::time::{Instant, sleep, timeout};

use crate::Source;
use crate::probe::PROBE_TIMEOUT;

/// Clocks of two zones that agree this well make the other answers unnecessary.
pub const MAX_DIFFERENCE_MS: u64 = 100;
const RETRY_DELAY: Duration = Duration::from_millis(100);
const READING_INTERVAL: Duration = Duration::from_secs(2);

impl Source {
    /// Bounds the cluster's time at the return.
    /// If two zones disagree and no majority decides, it adds 1 to `dispute_count`.
    pub async fn read_clock(&self) -> Result<RangeInclusive<u64>> {
        let start = Instant::now();
        loop {
            let topology = self.controller.get_topology();
            if let Some((times, is_disputed)) = self.read_median_clock(&topology).await {
                self.dispute_count.fetch_add(is_disputed.into(), Relaxed);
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

    /// A lower bound of the cluster's time, or `None` if that is disputed.
    pub async fn read_undisputed_time_ms(&self) -> Result<Option<u64>> {
        let dispute_count = self.dispute_count.load(Relaxed);
        let time_ms = *self.read_clock().await?.start();
        Ok((self.dispute_count.load(Relaxed) == dispute_count).then_some(time_ms))
    }

    /// Finds the disputes between rare increments, and during slow ones.
    pub async fn watch_clocks(self) {
        loop {
            sleep(READING_INTERVAL).await;
            _ = self.read_clock().await;
        }
    }

    async fn read_median_clock(&self, topology: &Topology) -> Option<(RangeInclusive<u64>, bool)> {
        let start = Instant::now();
        let read =
            async |node| (node, timeout(PROBE_TIMEOUT, self.read_node_clock(topology, node)).await);
        let nodes = topology.storage_nodes.iter().filter(|(_, node)| !node.is_superseded);
        let mut up_count = nodes.clone().filter(|(_, node)| !node.is_down).count();
        let mut reads: FuturesUnordered<_> = nodes.map(|(&id, _)| read(id)).collect();
        // Each is a range of the clock's value at `start`.
        let (mut clocks, mut zones) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        while let Some((node, result)) = reads.next().await {
            let node = &topology.storage_nodes[&node];
            up_count -= usize::from(!node.is_down);
            if let Ok(Ok(time_ms)) = result {
                let clock = time_ms.saturating_sub(start.elapsed().as_millis() as u64)..=time_ms;
                zones.entry(&node.zone).or_default().push(clock.clone());
                clocks.push(clock);
            }
            if zones.len() >= QUORUM_SIZE && (up_count == 0 || do_agree(&clocks, MAX_DIFFERENCE_MS))
            {
                break;
            }
        }
        // A zone has one vote, however many nodes it has.
        let clocks = Vec::from_iter(zones.into_values().map(|mut clocks| {
            clocks.sort_unstable_by_key(|clock| *clock.start());
            clocks.swap_remove(clocks.len() / 2)
        }));
        let is_tied = find_median(clocks.clone(), 0) != find_median(clocks.clone(), u64::MAX);
        let offset = if is_tied { self.read_controller_offset(topology).await } else { None };
        let now = ClockReading {
            monotonic: Time(read_monotonic_ns()),
            wall_clock_ms: read_wall_clock_ms(),
        };
        let local_ms = offset.map_or(now.wall_clock_ms, |offset| offset.clamp_wall_clock_ms(now));
        let is_disputed = is_tied
            && !do_agree(&clocks, MAX_CLOCK_SKEW_MS as u64)
            && offset.is_none_or(|offset| offset.max_ms - offset.min_ms > MAX_CLOCK_SKEW_MS);
        let elapsed_ms = start.elapsed().as_millis() as u64;
        let median = find_median(clocks, local_ms.saturating_sub(elapsed_ms))?;
        Some((median.start() + elapsed_ms..=median.end() + elapsed_ms, is_disputed))
    }

    /// Bounds the controllers' median.
    async fn read_controller_offset(&self, topology: &Topology) -> Option<ClockOffset> {
        let mut clocks = ControllerClocks::default();
        let answers = read_controller_clocks(&self.network, topology).join_all().await;
        let monotonic = Time(read_monotonic_ns());
        for (zone, offset) in answers.into_iter().flatten() {
            clocks.record_clock(zone, offset, monotonic);
        }
        clocks.find_median_offset()
    }

    async fn read_node_clock(&self, topology: &Topology, node: NodeId) -> Result<u64> {
        let mut stream = self.start_read(topology, node, ReadOperation::ReadClock).await?;
        match stream.receive_item().await? {
            Some(ReadItem::Clock { time_ms }) => Ok(time_ms),
            item => bail!("expected the time, but received {item:?}"),
        }
    }
}

fn do_agree(clocks: &[RangeInclusive<u64>], tolerance_ms: u64) -> bool {
    clocks.iter().all(|a| clocks.iter().all(|b| *a.start() <= b.end() + tolerance_ms))
}

/// Bounds the median of `clocks`. If that is between two that disagree, as while a zone is down and
/// another has a wrong clock, `local_ms` decides.
fn find_median(mut clocks: Vec<RangeInclusive<u64>>, local_ms: u64) -> Option<RangeInclusive<u64>> {
    if clocks.len() < QUORUM_SIZE {
        return None;
    }
    clocks.sort_unstable_by_key(|clock| *clock.start());
    let middle = &clocks[(clocks.len() - 1) / 2..=clocks.len() / 2];
    let range = *middle[0].start()..=middle.iter().map(|clock| *clock.end()).max()?;
    let time_ms = estimate_time_ms(&range, local_ms);
    Some(if do_agree(middle, MAX_DIFFERENCE_MS) { range } else { time_ms..=time_ms })
}

/// The value in `range` that is closest to this machine's time `local_ms`.
pub fn estimate_time_ms(range: &RangeInclusive<u64>, local_ms: u64) -> u64 {
    local_ms.clamp(*range.start(), *range.end())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_clock_is_outvoted() {
        let (slow, correct, distant) = (100..=101, 9000..=9001, 8800..=9200);
        assert_eq!(find_median(vec![correct.clone()], 9000), None);
        assert_eq!(find_median(vec![slow.clone(), correct.clone()], 9000), Some(9000..=9000));
        assert_eq!(find_median(vec![correct.clone(), distant], 5), Some(8800..=9200));
        assert_eq!(find_median(vec![slow, correct.clone(), correct.clone()], 5), Some(correct));
    }
}
