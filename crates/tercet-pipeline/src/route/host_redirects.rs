//! The redirects of one node that [`Policy::RepeatedRedirects`](crate::Policy) must not repeat.

use std::net::IpAddr;
use std::time::Duration;

use ahash::HashMap;
use tercet_log::{Slot, Time};

/// The requests that a client's other threads had routed before a MOVED arrive within this time.
const REPEAT_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct HostRedirects {
    times: HashMap<(IpAddr, Slot), Time>,
    purge_time: Time,
}

impl HostRedirects {
    /// Returns false if the client at `address` may just have had a MOVED for `slot`.
    pub fn try_record(&mut self, address: IpAddr, slot: Slot, now: Time) -> bool {
        let is_recent = |time: &Time| now < *time + REPEAT_INTERVAL;
        if !is_recent(&self.purge_time) {
            self.times.retain(|_, time| is_recent(time));
            self.purge_time = now;
        }
        let is_new = !self.times.get(&(address, slot)).is_some_and(is_recent);
        if is_new {
            self.times.insert((address, slot), now);
        }
        is_new
    }
}
