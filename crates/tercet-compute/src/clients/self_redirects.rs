//! The reads that were recently answered with a MOVED that names this node.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::net::IpAddr;
use std::time::Duration;

use parking_lot::Mutex;
use tercet_log::Time;

/// A client retries within this time, possibly on another connection of its pool.
const RETRY_DURATION: Duration = Duration::from_millis(200);

/// When a read was last redirected to this node itself, by client host and request hash.
#[derive(Default)]
pub(crate) struct SelfRedirects(Mutex<HashMap<(IpAddr, u64), Time>>);

impl SelfRedirects {
    /// Returns false if `request` may be a retry, because clients follow only a few redirects.
    pub fn try_record(&self, host: IpAddr, request: &[u8], now: Time) -> bool {
        let mut times = self.0.lock();
        let key = (host, times.hasher().hash_one(request));
        let is_new = times.get(&key).is_none_or(|&time| now > time + RETRY_DURATION);
        if is_new {
            times.insert(key, now);
        }
        is_new
    }

    pub fn clear(&self) {
        self.0.lock().clear();
    }
}
