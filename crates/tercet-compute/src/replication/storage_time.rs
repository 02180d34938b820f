//! The time according to the storage nodes, for work that has no slot's lease at hand.

use std::sync::LazyLock;
use std::time::Duration;

use parking_lot::Mutex;
use tercet_cluster::Topology;
use tercet_controller_client::{ControllerClient, read_controller_clocks};
use tercet_log::lease_holder::{ControllerClocks, StorageClocks};
use tercet_log::{NodeId, REPLICA_COUNT};
use tercet_net::Network;

use super::{read_clocks, read_time};

const CONTROLLER_CLOCK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONTROLLER_CLOCK_AGE: Duration = Duration::from_secs(10);

/// Belongs to the process, like the clock that it corrects.
pub(super) static STORAGE_CLOCKS: LazyLock<Mutex<StorageClocks>> = LazyLock::new(Mutex::default);

/// The time for expiry, by the first of `replica_sets` whose time is known. Without one it is 0,
/// at which nothing has expired.
pub fn read_storage_time_ms(
    replica_sets: impl IntoIterator<Item = [NodeId; REPLICA_COUNT]>,
) -> u64 {
    let find_offset = |replicas| STORAGE_CLOCKS.lock().find_median_offset(replicas);
    let offset = replica_sets.into_iter().find_map(find_offset);
    offset.map_or(0, |offset| read_clocks().resolve_wall_clock_ms(offset.min_ms))
}

/// The time for expiry by the controllers' median, for a node that has had no grant.
pub async fn fetch_controller_time_ms(network: &Network, topology: &Topology) -> Option<u64> {
    let (mut clocks, mut reads) =
        (ControllerClocks::default(), read_controller_clocks(network, topology));
    while let Some(result) = reads.join_next().await {
        if let Ok(Some((zone, offset))) = result {
            clocks.record_clock(zone, offset, read_time());
        }
        if clocks.find_median_offset().is_some_and(|offset| !offset.is_disputed()) {
            break;
        }
    }
    Some(read_clocks().resolve_wall_clock_ms(clocks.find_median_offset()?.min_ms))
}

/// The time that a record would carry, or 0 if it is disputed or no slot's replicas have answered.
pub fn read_timestamp_ms(topology: &Topology) -> u64 {
    let (clocks, mut placements) = (STORAGE_CLOCKS.lock(), topology.slots.ranges().iter());
    let offset =
        placements.find_map(|(_, placement)| clocks.find_median_offset(placement.replicas));
    let offset = offset.filter(|offset| !offset.is_disputed());
    offset.map_or(0, |offset| offset.compute_timestamp_ms(read_clocks()))
}

/// Reads the controllers' clocks at the start, in time for the first claim, and then while storage
/// nodes disagree. While one is down, it keeps a reading ready for a step of another's clock.
pub async fn track_controller_clocks(network: Network, controller: ControllerClient) {
    let (mut is_needed, mut last_read_time) = (true, read_time());
    loop {
        if is_needed {
            last_read_time = read_time();
            let mut reads = read_controller_clocks(&network, &controller.get_topology());
            while let Some(result) = reads.join_next().await {
                if let Ok(Some((zone, offset))) = result {
                    STORAGE_CLOCKS.lock().controllers.record_clock(zone, offset, read_time());
                }
            }
        }
        tokio::time::sleep(CONTROLLER_CLOCK_INTERVAL).await;
        let is_refresh_due = read_time() > last_read_time + MAX_CONTROLLER_CLOCK_AGE / 2
            && controller.get_topology().storage_nodes.values().any(|node| node.is_down);
        let mut clocks = STORAGE_CLOCKS.lock();
        clocks.controllers.remove_old_clocks(MAX_CONTROLLER_CLOCK_AGE, read_time());
        is_needed = is_refresh_due || clocks.has_disagreement();
    }
}
