//! Keys that exceed the memory limit. They would be evicted right after their load, so commands on
//! single members start none, and a command that needs the whole key waits for it.

use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use tercet_log::Slot;
use tercet_residency::Host;

use super::ResidencyManager;

const MAX_MEMORY_RATIO: u64 = 4;

/// The hashes that are being searched for field deadlines, or loaded for them.
pub(super) type SearchedHashes = HashSet<(Slot, Bytes)>;

impl ResidencyManager {
    pub(super) fn is_oversized(&self, estimated_bytes: u64) -> bool {
        estimated_bytes > self.memory.limit_bytes()
    }

    /// A key can be several times larger in memory than in storage, or compete with other large ones.
    pub(super) fn is_evicted_after_load(
        &self,
        slot: Slot,
        key: &[u8],
        estimated_bytes: u64,
    ) -> bool {
        self.is_oversized(estimated_bytes)
            || (self.is_oversized(estimated_bytes * MAX_MEMORY_RATIO)
                && self.was_loaded_recently(slot, key))
    }

    /// The unknown fields of a partial hash can expire only once it is loaded.
    pub(super) fn load_hash_for_expiry(
        self: &Arc<Self>,
        slot: Slot,
        key: &[u8],
        estimated_bytes: u64,
    ) {
        if !self.is_oversized(estimated_bytes) {
            return drop(self.demand_key(slot, key, estimated_bytes));
        }
        let Some(target) = self.get_read_target(slot) else { return };
        let (manager, key) = (self.clone(), Bytes::copy_from_slice(key));
        if !self.searched_hashes.lock().insert((slot, key.clone())) {
            return;
        }
        self.loader_runtime.spawn(async move {
            match manager.find_field_deadline(target, key.clone()).await {
                Ok(false) => {}
                Ok(true) => _ = manager.demand_key(slot, &key, estimated_bytes).await,
                Err(error) => tracing::debug!(slot, %error, "cannot search a hash for deadlines"),
            }
            manager.searched_hashes.lock().remove(&(slot, key));
        });
    }
}
