//! Keeps a write from overtaking an earlier one that a slot's former owner is still forwarding.
//!
//! A client that learns of a move by other means than the reply to that write sends its next one straight
//! to the new owner. It learns of each former owner's moves at one time, so the new owner holds one write
//! for each of them.

use std::collections::BTreeMap;
use std::time::Duration;

use tercet_log::{NodeId, Time};

/// Covers a commit that the former owner awaits before it forwards, and the second hop.
pub(crate) const HANDOFF_HOLD_DURATION: Duration = Duration::from_millis(20);
/// A client that is told of a move, or redirected, has the new map within this time.
const MAX_HANDOFF_AGE: Duration = Duration::from_secs(10);

/// The planned move that has brought a slot to this node.
#[derive(Clone, Copy, Debug)]
pub struct Handoff {
    pub source: NodeId,
    pub time: Time,
}

/// When a write of the connection was last held, for each former owner.
#[derive(Default)]
pub(crate) struct HandoffHolds(BTreeMap<NodeId, Time>);

impl HandoffHolds {
    /// Returns whether a write for a slot of `handoff` must be held.
    #[inline]
    pub fn try_start_hold(&mut self, handoff: Handoff, now: Time) -> bool {
        let is_needed = now < handoff.time + MAX_HANDOFF_AGE
            && self.0.get(&handoff.source).is_none_or(|&time| time < handoff.time);
        if is_needed {
            self.0.insert(handoff.source, now);
        }
        is_needed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_hold_covers_the_earlier_handoffs_of_one_source() {
        let make_time = |seconds| Time(0) + Duration::from_secs(seconds);
        let mut holds = HandoffHolds::default();
        let writes = [(1, 1, 3), (1, 2, 4), (2, 1, 4), (1, 5, 6), (3, 1, 11)];
        let results = writes.map(|(source, time, now)| {
            let handoff = Handoff { source: NodeId(source), time: make_time(time) };
            holds.try_start_hold(handoff, make_time(now))
        });
        assert_eq!(results, [true, false, true, true, false]);
    }
}
