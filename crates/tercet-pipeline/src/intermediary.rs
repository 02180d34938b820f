//! The slots whose writes depend on another node, although this one serves them.
//!
//! An *intermediary* forwards writes to a slot's owner, or has just handed the slot over and may still
//! have its requests and replies. If it fails, its clients repeat those writes on a healthy slot.

use std::collections::BTreeMap;
use std::time::Duration;

use tercet_log::{Slot, Time};

/// Covers a reply that awaits the end of its pipeline, and the detection of a silent node.
const MAX_REPLY_DELAY: Duration = Duration::from_secs(2);

/// An owner keeps one for each intermediary.
#[derive(Default)]
pub struct IntermediarySlots(BTreeMap<Slot, Time>);

impl IntermediarySlots {
    /// Call when the intermediary has forwarded writes for `slots`, or has handed them over.
    pub fn record_slots(&mut self, slots: impl IntoIterator<Item = Slot>, now: Time) {
        self.0.extend(slots.into_iter().map(|slot| (slot, now)));
    }

    /// Call when it has failed. Returns the slots that need a retry window, as after an outage.
    pub fn into_affected_slots(self, now: Time) -> impl Iterator<Item = Slot> {
        self.0.into_iter().filter(move |entry| now < entry.1 + MAX_REPLY_DELAY).map(|entry| entry.0)
    }
}
