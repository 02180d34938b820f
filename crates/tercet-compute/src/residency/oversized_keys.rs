//! Keys that exceed the memory limit. They would be evicted right after their load, so commands on
//! single members start none, and a command that needs the whole key waits for it.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tercet_commands::CommandError;
use tercet_log::Slot;
use tercet_residency::{FetchError, Host};

use super::ResidencyManager;

const MAX_MEMORY_RATIO: u64 = 4;
/// For so long, a key that has not fitted is not loaded again. Each attempt evicts all other keys.
const RETRY_DELAY: Duration = Duration::from_secs(10);

/// The keys whose load has recently failed for lack of memory.
#[derive(Default)]
pub(super) struct UnloadableKeys(HashMap<(Slot, Bytes), Instant>);

impl UnloadableKeys {
    pub fn insert(&mut self, slot: Slot, key: Bytes) {
        self.0.retain(|_, time| time.elapsed() < RETRY_DELAY);
        self.0.insert((slot, key), Instant::now());
    }
}

pub(crate) fn convert_fetch_error(error: FetchError) -> CommandError {
    match error {
        FetchError::OutOfMemory => CommandError::Coded(
            "OOM the command needs all of a key that does not fit in --total-memory".into(),
        ),
        _ => CommandError::NotResident,
    }
}

/// The hashes that are being searched for field deadlines, or loaded for them.
pub(super) type SearchedHashes = HashSet<(Slot, Bytes)>;

impl ResidencyManager {
    pub(super) fn is_oversized(&self, estimated_bytes: u64) -> bool {
        estimated_bytes > self.memory.limit_bytes()
    }

    pub(super) fn check_loadable(&self, slot: Slot, key: &[u8]) -> Result<(), FetchError> {
        let failure_time = self.unloadable_keys.lock().0.get(&(slot, key.to_vec().into())).copied();
        let has_failed = failure_time.is_some_and(|time| time.elapsed() < RETRY_DELAY);
        if has_failed { Err(FetchError::OutOfMemory) } else { Ok(()) }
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
