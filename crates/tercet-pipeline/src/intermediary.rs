//! The slots whose writes depend on another node, although this one serves them.
//!
//! An *intermediary* forwards writes to a slot's owner, or has just handed the slot over and may still
//! have its requests and replies. If it fails, its clients repeat those writes on a healthy slot.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tercet_log::message::RequestDigest;
use tercet_log::{Slot, Time};

/// Covers a reply that awaits the end of its pipeline, and the detection of a silent node.
const MAX_REPLY_DELAY: Duration = Duration::from_secs(2);

/// An owner keeps one for each intermediary.
#[derive(Default)]
pub struct IntermediarySlots {
    slots: BTreeMap<Slot, Time>,
    requests: VecDeque<(RequestDigest, Time)>,
}

impl IntermediarySlots {
    /// Call when the intermediary has forwarded writes for `slots`, or has handed them over.
    pub fn record_slots(&mut self, slots: impl IntoIterator<Item = Slot>, now: Time) {
        self.slots.extend(slots.into_iter().map(|slot| (slot, now)));
    }

    /// Call with the writes whose replies the intermediary has yet to deliver.
    pub fn record_requests(
        &mut self,
        requests: impl IntoIterator<Item = RequestDigest>,
        now: Time,
    ) {
        while self.requests.pop_front_if(|entry| now >= entry.1 + MAX_REPLY_DELAY).is_some() {}
        self.requests.extend(requests.into_iter().map(|request| (request, now)));
    }

    /// Call when it has failed. Returns the slots that need a retry window, as after an outage, and the
    /// writes that are in doubt.
    pub fn into_affected(self, now: Time) -> (Vec<Slot>, Vec<RequestDigest>) {
        fn collect_recent<T>(entries: impl IntoIterator<Item = (T, Time)>, now: Time) -> Vec<T> {
            entries
                .into_iter()
                .filter(|entry| now < entry.1 + MAX_REPLY_DELAY)
                .map(|entry| entry.0)
                .collect()
        }
        (collect_recent(self.slots, now), collect_recent(self.requests, now))
    }
}
