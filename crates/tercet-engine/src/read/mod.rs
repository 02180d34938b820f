//! The read interface. A reader holds a slot's lock only to take a snapshot of it.

mod fetch;
mod follow;
mod hot_keys;
mod large_keys;
mod log;
mod output;
mod prefetch;
mod prepare;
mod pruned_history;
mod scan;
mod wal_index;

pub use fetch::Fetch;
pub use follow::LogFollower;
pub(crate) use hot_keys::select_newest_sections;
pub(crate) use scan::SlotSnapshot;
pub use scan::{ScanRequest, ScanSnapshot, Scanner};
pub use wal_index::WalIndex;

/// The size at which a `Records` item is emitted.
const ITEM_BYTES: usize = 256 << 10;
