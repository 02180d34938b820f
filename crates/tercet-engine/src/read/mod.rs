//! The read interface. A reader holds a slot's lock only to take a snapshot of it.

mod log;
mod prepare;
mod scan;

pub use log::SegmentSummaries;
pub use scan::{ScanRequest, Scanner};

/// The size at which an `Effects` or `Records` item is emitted.
const ITEM_BYTES: usize = 256 << 10;
