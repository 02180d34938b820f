//! The time according to the storage nodes, for work that has no slot's lease at hand.

use std::sync::LazyLock;

use parking_lot::Mutex;
use tercet_log::lease_holder::StorageClocks;
use tercet_log::{NodeId, REPLICA_COUNT};

use super::read_clocks;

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
