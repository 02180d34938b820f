//! Detects the loop of a client that cannot reach the node that MOVED names.
//!
//! phpredis never reopens a connection that has failed. When that node owns slots again, it asks
//! another one instead, without end. A MOVED that names the owner's replica looks like a failover,
//! after which it loads the map and opens new connections.

use std::time::Duration;

use tercet_log::{NodeId, Slot, Time};

/// This many consecutive redirects to one owner for one slot, each in a pipeline of its own, are a loop
/// if they take less than [`LOOP_DURATION`].
const LOOP_REDIRECT_COUNT: u8 = 16;
const LOOP_DURATION: Duration = Duration::from_millis(100);
/// A shorter loop may be waiting for the detection of a crash. A map that is loaded then can lack the
/// owner. phpredis 5 would add it again without replicas, and crash on the next of these redirects.
const MIN_ENDLESS_LOOP_DURATION: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct RedirectLoop {
    target: Option<(Slot, NodeId)>,
    count: u8,
    start: Time,
    deadline: Time,
}

impl RedirectLoop {
    /// Call before a redirect to `owner`. Returns whether it must name the owner's replica instead.
    pub fn record_redirect(&mut self, slot: Slot, owner: NodeId, now: Time) -> bool {
        let target = Some((slot, owner));
        if self.target != target || now > self.deadline {
            *self = Self { target, count: 0, start: now, deadline: now + LOOP_DURATION };
        }
        self.count += 1;
        if self.count < LOOP_REDIRECT_COUNT {
            return false;
        }
        (self.count, self.deadline) = (0, now + LOOP_DURATION);
        now >= self.start + MIN_ENDLESS_LOOP_DURATION
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The time of the first redirect to the replica, if one is sent every `interval_ms` for 2 s.
    fn find_loop_time(interval_ms: usize, slot_count: u64) -> Option<u64> {
        let mut redirects = RedirectLoop::default();
        (0..2000).step_by(interval_ms).find(|&milliseconds| {
            let now = Time(0) + Duration::from_millis(milliseconds);
            redirects.record_redirect((milliseconds % slot_count) as Slot, NodeId(1), now)
        })
    }

    #[test]
    fn only_fast_redirects_for_one_slot_are_a_loop() {
        assert_eq!(find_loop_time(1, 1), Some(511));
        assert_eq!(find_loop_time(10, 1), None);
        assert_eq!(find_loop_time(1, 2), None);
    }
}
