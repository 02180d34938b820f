//! Joins the reads of keys that are near each other in a file.

use std::collections::BTreeMap;
use std::ops::Range;

/// Reading this much between two keys costs a cloud volume less than another operation.
const MAX_GAP_BYTES: u64 = 32 << 10;

/// By run ID and start offset, the end of each extent that a reader will use most of.
#[derive(Default)]
pub struct KeyPlan(BTreeMap<(u64, u64), u64>);

impl KeyPlan {
    /// `extents` has the run ID and the offsets of each key's blocks.
    pub fn new(mut extents: Vec<(u64, Range<u64>)>) -> Self {
        extents.sort_unstable_by_key(|(run_id, extent)| (*run_id, extent.start));
        extents.dedup_by(|(run_id, next), (previous_id, previous)| {
            let is_near = run_id == previous_id && next.start <= previous.end + MAX_GAP_BYTES;
            if is_near {
                previous.end = previous.end.max(next.end);
            }
            is_near
        });
        Self(extents.into_iter().map(|(id, extent)| ((id, extent.start), extent.end)).collect())
    }

    /// The end of the planned extent that includes `offset`.
    pub fn find_end(&self, run_id: u64, offset: u64) -> Option<u64> {
        let (_, &end) = self.0.range((run_id, 0)..=(run_id, offset)).next_back()?;
        (offset < end).then_some(end)
    }
}
