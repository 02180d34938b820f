//! The node-wide budget for the requests, replies and push messages that connections hold.
//!
//! Above half of it, a connection may hold only [`UNCHARGED_BYTES`] in each direction, so large
//! transfers wait. The other half is for what cannot wait: messages, and the replies of transactions.
//! One connection at a time has the *overcommit permit*, which exempts it. So a request or reply of any
//! permitted size completes, and partial requests cannot block each other.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crossbeam_utils::CachePadded;
use tokio::sync::Notify;

use crate::config::ComputeConfig;
use crate::overcommit::Overcommit;
use crate::script_memory::ScriptMemory;

/// A connection that holds at most this much is not counted, so it writes no shared counter.
pub(crate) const UNCHARGED_BYTES: usize = 32 << 10;

pub(crate) struct ClientMemory {
    pub limit_bytes: usize,
    /// Excludes the connection that has the overcommit permit.
    used_bytes: CachePadded<AtomicUsize>,
    pub overcommit: Overcommit,
    /// The number of connections that were closed because they held memory without progress.
    pub reclaimed_connection_count: AtomicUsize,
    /// Notified when a killed connection has released its charge.
    pub reclaim_notification: Notify,
    pub scripts: ScriptMemory,
}

impl ClientMemory {
    pub fn new(config: &ComputeConfig) -> Self {
        let limit_bytes = config.max_client_memory.expect("the memory plan is applied").as_u64();
        Self {
            limit_bytes: limit_bytes as usize,
            used_bytes: Default::default(),
            overcommit: Overcommit::new(config.max_operation_bytes),
            reclaimed_connection_count: AtomicUsize::new(0),
            reclaim_notification: Notify::new(),
            scripts: ScriptMemory::new(limit_bytes as usize / 2, config.max_operation_bytes),
        }
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    /// The usage above which connections wait.
    #[inline]
    pub fn get_threshold_bytes(&self) -> usize {
        self.limit_bytes / 2
    }

    /// The maximum usage with buffers that closing their connections would release.
    pub fn get_reclaimable_limit_bytes(&self) -> usize {
        self.get_threshold_bytes() + self.limit_bytes / 4
    }

    #[inline]
    pub fn is_constrained(&self) -> bool {
        self.used_bytes.load(Relaxed) > self.get_threshold_bytes()
    }

    /// Replaces a charge of `old_bytes`. Fails if that would raise the usage above `max_used_bytes`.
    pub fn try_replace_charge(
        &self,
        old_bytes: usize,
        new_bytes: usize,
        max_used_bytes: usize,
    ) -> bool {
        let update = |used_bytes: usize| {
            let used_bytes = (used_bytes - old_bytes).saturating_add(new_bytes);
            (new_bytes <= old_bytes || used_bytes <= max_used_bytes).then_some(used_bytes)
        };
        old_bytes == new_bytes || self.used_bytes.fetch_update(Relaxed, Relaxed, update).is_ok()
    }

    pub fn release_charge(&self, bytes: usize) {
        self.try_replace_charge(bytes, 0, 0);
    }
}
