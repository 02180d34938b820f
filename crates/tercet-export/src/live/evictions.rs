//! Detects a target that evicts keys. The markers do not show that, since they usually remain.

use std::collections::BTreeMap;

use anyhow::Result;
use parking_lot::Mutex;
use tercet_loader::Pipeline;
use tercet_migration::topology::Info;

use super::target::Target;

#[derive(Default)]
pub struct EvictionDetector {
    /// The last `evicted_keys` of each server process, by its `run_id`.
    evicted_counts: Mutex<BTreeMap<String, u64>>,
}

impl EvictionDetector {
    /// Whether a primary had evicted any key at the last check, possibly before the first.
    pub fn has_seen_evictions(&self) -> bool {
        self.evicted_counts.lock().values().any(|&count| count > 0)
    }

    /// Describes a primary that can evict keys, or has done so since the previous call.
    pub async fn find_evicting_primary(&self, target: &Target) -> Result<Option<String>> {
        let slots = target.iter_shards().map(|shard| shard.get_first_slot());
        let queries = Vec::from_iter(slots.map(|slot| Pipeline::from_command(slot, &[b"INFO"])));
        for (shard, replies) in target.iter_shards().zip(target.execute_pipelines(&queries).await?)
        {
            let info = Info::new(replies[0].as_str().unwrap_or_default().to_owned());
            let (address, policy) =
                (shard.get_primary_address(), info.find_field("maxmemory_policy"));
            if let Some(policy) = policy.filter(|&policy| policy != "noeviction")
                && info.find_field("maxmemory") != Some("0")
            {
                return Ok(Some(format!(
                    "target {address} has maxmemory-policy {policy}, and needs noeviction"
                )));
            }
            let count = info.find_field("evicted_keys").map_or(Ok(0), str::parse)?;
            let run_id = info.find_field("run_id").unwrap_or(&address).to_owned();
            if self
                .evicted_counts
                .lock()
                .insert(run_id, count)
                .is_some_and(|previous| previous < count)
            {
                return Ok(Some(format!("target {address} has evicted keys")));
            }
        }
        Ok(None)
    }
}
