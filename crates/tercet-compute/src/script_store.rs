//! The controllers' copy of the script caches, from which later owners of a slot learn its scripts.
//!
//! Each script is one metadata entry. It therefore reaches a node with the topology, no later than
//! any slot that the node is given afterwards. Commands never depend on a controller's answer.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tercet_cluster::{ControllerError, MetadataEntry, Topology};
use tercet_commands::{CommandError, CommandResult};
use tercet_controller_client::ControllerClient;
use tercet_log::NodeId;
use tercet_net::Network;
use tercet_scripting::{Digest, Retention, ScriptCache};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, timeout, timeout_at};

use crate::metadata::UPDATE_TIMEOUT;
use crate::metadata_encoding::{decode_prefix, encode_value};
use crate::replication::read_clocks;
use crate::script_sharing::{MissedCounts, fetch_scripts, resend_scripts, send_script};

const KEY_PREFIX: &str = "compute/scripts/";
/// The most scripts and bytes of each [`Retention`]. Redis 7.4 also keeps 500 scripts from EVAL.
const CAPACITIES: [(usize, usize); 2] = [(500, 1 << 20), (2000, 6 << 20)];
/// Younger scripts are not replaced, which bounds the controllers' load from generated scripts.
const MIN_REPLACEMENT_AGE: Duration = Duration::from_secs(600);
/// SCRIPT LOAD stops waiting once scripts have been queued for this long without interruption.
const MAX_STORE_WAIT: Duration = Duration::from_millis(500);
const RESEND_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct ScriptStore {
    pub cache: ScriptCache,
    controller: ControllerClient,
    network: Network,
    node_id: NodeId,
    /// Since when the cache has had changes to store.
    queue_start: watch::Sender<Option<Instant>>,
    /// Keeps a script that is being stored from surviving SCRIPT FLUSH.
    update_lock: Mutex<()>,
    missed_counts: MissedCounts,
}

/// Precedes the source in an entry's value.
#[derive(Serialize, Deserialize)]
pub(crate) struct Header {
    retention: Retention,
    store_time_ms: u64,
}

struct StoredScript {
    header: Header,
    key: String,
    revision: u64,
    size_bytes: usize,
}

fn format_key(digest: &Digest) -> String {
    format!("{KEY_PREFIX}{}", digest.escape_ascii())
}

fn decode_entry(entry: &MetadataEntry) -> Option<(Header, &[u8])> {
    decode_prefix(&entry.value).ok()
}

/// The stored scripts of one topology, in the order of their eviction.
#[derive(Default)]
struct Listing {
    topology_version: u64,
    scripts: Vec<StoredScript>,
}

impl Listing {
    fn new(topology: &Topology) -> Self {
        let entries = topology.metadata.iter().filter(|(key, _)| key.starts_with(KEY_PREFIX));
        let parse_entry = |(key, entry): (&String, &Arc<MetadataEntry>)| {
            let (header, size_bytes) = (decode_entry(entry)?.0, key.len() + entry.value.len());
            Some(StoredScript { header, key: key.clone(), revision: entry.revision, size_bytes })
        };
        let mut scripts: Vec<_> = entries.filter_map(parse_entry).collect();
        scripts.sort_by_key(|script| (script.header.retention, script.header.store_time_ms));
        Self { topology_version: topology.version, scripts }
    }

    /// Returns the scripts that a new one replaces, or `None` if there is no room for it.
    fn find_replaced_scripts(&self, header: &Header, size_bytes: usize) -> Option<&[StoredScript]> {
        let boundary =
            self.scripts.partition_point(|script| script.header.retention == Retention::Evaluated);
        let (evaluated, loaded) = self.scripts.split_at(boundary);
        let scripts = [evaluated, loaded][header.retention as usize];
        let (max_count, max_bytes) = CAPACITIES[header.retention as usize];
        let excess_bytes = (sum_sizes(scripts) + size_bytes).saturating_sub(max_bytes);
        let excess_count = (scripts.len() + 1).saturating_sub(max_count);
        let replaced = &scripts[..find_prefix(scripts, excess_bytes)?.len().max(excess_count)];
        let is_young = |script: &StoredScript| {
            let age_ms = header.store_time_ms.saturating_sub(script.header.store_time_ms);
            Duration::from_millis(age_ms) < MIN_REPLACEMENT_AGE
        };
        (!replaced.last().is_some_and(is_young)).then_some(replaced)
    }
}

fn sum_sizes(scripts: &[StoredScript]) -> usize {
    scripts.iter().map(|script| script.size_bytes).sum()
}

/// Returns the shortest prefix of `scripts` that has at least `size_bytes`.
fn find_prefix(scripts: &[StoredScript], mut size_bytes: usize) -> Option<&[StoredScript]> {
    let mut length = 0;
    while size_bytes > 0 {
        size_bytes = size_bytes.saturating_sub(scripts.get(length)?.size_bytes);
        length += 1;
    }
    Some(&scripts[..length])
}

impl ScriptStore {
    pub fn new(controller: ControllerClient, network: Network, node_id: NodeId) -> Self {
        Self {
            cache: ScriptCache::default(),
            controller,
            network,
            node_id,
            queue_start: Default::default(),
            update_lock: Mutex::default(),
            missed_counts: MissedCounts::default(),
        }
    }

    /// Returns the source of a script that a client refers to by `digest`, and adds it to the cache
    /// if only the controllers have it.
    pub fn resolve_script(&self, digest: Digest) -> Option<Arc<[u8]>> {
        let source = self.cache.get_source(&digest).or_else(|| {
            let topology = self.controller.get_topology();
            Some(decode_entry(topology.metadata.get(&format_key(&digest))?)?.1.into())
        })?;
        let source = self.cache.insert(digest, &source, Retention::Loaded);
        self.queue_script_changes();
        Some(source)
    }

    /// Wakes [`Self::store_scripts`] if the cache has changes.
    #[inline]
    pub fn queue_script_changes(&self) {
        if self.cache.has_changes() {
            self.queue_start.send_if_modified(|start| {
                let was_idle = start.is_none();
                start.get_or_insert_with(Instant::now);
                was_idle
            });
        }
    }

    /// Waits until the queued scripts are stored, unless the controllers are slow or unavailable.
    pub async fn wait_for_stored_scripts(&self) {
        let mut receiver = self.queue_start.subscribe();
        let Some(start) = *receiver.borrow() else { return };
        let completion = receiver.wait_for(|current| *current != Some(start));
        _ = timeout_at(start + MAX_STORE_WAIT, completion).await;
    }

    /// Copies the changes of the cache to the controllers, for as long as the node runs.
    pub async fn store_scripts(&self) {
        let ScriptStore { queue_start, update_lock, .. } = self;
        let (mut receiver, mut listing) = (queue_start.subscribe(), Listing::default());
        while receiver.wait_for(Option::is_some).await.is_ok() {
            let guard = update_lock.lock().await;
            if let Some((digest, retention, source)) = self.cache.take_change() {
                if !self.store_script(&digest, retention, &source, &mut listing).await
                    && retention == Retention::Loaded
                    && self.cache.mark_shared(&digest)
                {
                    let (topology, source) =
                        (self.controller.get_topology(), Bytes::from_owner(source));
                    send_script(
                        &self.network,
                        &topology,
                        self.node_id,
                        source,
                        &self.missed_counts,
                    )
                    .await;
                }
            } else {
                // A change since `take_change` has found the queue started, and did not wake it.
                queue_start.send_modify(|start| {
                    *start = start.filter(|_| self.cache.has_changes());
                });
            }
            drop(guard);
            tokio::task::consume_budget().await;
        }
    }

    /// Fetches the scripts that only other nodes have, and then keeps sending those that peers have missed.
    pub async fn exchange_missed_scripts(&self) {
        let Self { network, controller, cache, missed_counts, .. } = self;
        fetch_scripts(network, &controller.get_topology(), self.node_id, cache).await;
        let keep_resending = async |counts| loop {
            tokio::time::sleep(RESEND_INTERVAL).await;
            resend_scripts(network, &controller.get_topology(), cache, counts).await;
        };
        // These are separate, because `send_script` must not skip a peer that may be reachable.
        let possible_misses = MissedCounts::default();
        tokio::join!(
            keep_resending(missed_counts),
            keep_resending(&possible_misses),
            self.record_possible_misses(&possible_misses),
        );
    }

    /// A sender that ends forgets which peers it has missed. So each holder of shared scripts offers
    /// them to every peer when it starts, and to a peer that has been down.
    async fn record_possible_misses(&self, counts: &MissedCounts) {
        let (mut topologies, mut is_starting) = (self.controller.watch_topology(), true);
        loop {
            for (&id, peer) in &topologies.borrow_and_update().compute_nodes {
                if id != self.node_id && (is_starting || peer.is_down) {
                    *counts.lock().entry(id).or_default() += 1;
                }
            }
            is_starting = false;
            let Ok(()) = topologies.changed().await else { return };
        }
    }

    /// Returns false if there is no room.
    async fn store_script(
        &self,
        digest: &Digest,
        retention: Retention,
        source: &[u8],
        listing: &mut Listing,
    ) -> bool {
        let key = format_key(digest);
        let header = Header { retention, store_time_ms: read_clocks().wall_clock_ms };
        loop {
            let topology = self.controller.get_topology();
            let entry = topology.metadata.get(&key);
            let stored = entry.and_then(|entry| decode_entry(entry));
            if stored.is_some_and(|(header, _)| header.retention >= retention) {
                return true;
            }
            if listing.topology_version != topology.version {
                *listing = Listing::new(&topology);
            }
            let mut value = encode_value(&header);
            let size_bytes = key.len() + value.len() + source.len();
            let Some(replaced) = listing.find_replaced_scripts(&header, size_bytes) else {
                return false;
            };
            self.delete_scripts(replaced).await;
            value.extend_from_slice(source);
            let revision = entry.map(|entry| entry.revision);
            match self.controller.swap_metadata(key.clone(), revision, Some(value.into())).await {
                Ok(()) => return true,
                Err(ControllerError::RevisionMismatch) => {}
                Err(error) => {
                    tracing::debug!(%error, key, "the script was not stored");
                    return false;
                }
            }
        }
    }

    async fn delete_scripts(&self, scripts: &[StoredScript]) {
        // After a mismatch the entry stays, because another node has just stored it again.
        join_all(scripts.iter().map(|script| {
            self.controller.swap_metadata(script.key.clone(), Some(script.revision), None)
        }))
        .await;
    }

    /// Deletes `size_bytes` of stored scripts for other metadata. Returns whether there are enough.
    pub async fn evict_stored_scripts(&self, size_bytes: usize) -> bool {
        let listing = Listing::new(&self.controller.get_topology());
        let Some(scripts) = find_prefix(&listing.scripts, size_bytes) else { return false };
        timeout(UPDATE_TIMEOUT, self.delete_scripts(scripts)).await.is_ok()
    }

    /// Deletes the stored scripts, and then this node's.
    pub async fn flush_scripts(&self) -> CommandResult {
        let flush = async {
            let _guard = self.update_lock.lock().await;
            let listing = Listing::new(&*self.controller.read_topology().await);
            self.delete_scripts(&listing.scripts).await;
            self.cache.clear();
        };
        timeout(UPDATE_TIMEOUT, flush).await.map_err(|_| {
            CommandError::UnknownOutcome("The controllers did not confirm the flush in time".into())
        })
    }
}

#[cfg(test)]
mod tests {
    use Retention::{Evaluated, Loaded};

    use super::*;

    #[test]
    fn new_script_replaces_only_the_oldest_scripts_of_its_retention() {
        let mut topology = Topology::default();
        for (retention, count) in [(Evaluated, 500), (Loaded, 3)] {
            for store_time_ms in 0..count {
                let mut value = encode_value(&Header { retention, store_time_ms });
                value.resize(if retention == Loaded { 1 << 20 } else { 100 }, b' ');
                let entry = MetadataEntry { revision: 1, value: value.into() };
                let key = format!("{KEY_PREFIX}{retention:?}{store_time_ms}");
                topology.metadata.insert(key, entry.into());
            }
        }
        let listing = Listing::new(&topology);
        let find_replaced_keys = |retention, store_time_ms, size_bytes| {
            let header = Header { retention, store_time_ms };
            let scripts = listing.find_replaced_scripts(&header, size_bytes)?;
            Some(Vec::from_iter(scripts.iter().map(|script| &script.key[KEY_PREFIX.len()..])))
        };
        assert_eq!(find_replaced_keys(Evaluated, 599_999, 100), None);
        assert_eq!(find_replaced_keys(Evaluated, 600_000, 100), Some(vec!["Evaluated0"]));
        assert_eq!(find_replaced_keys(Evaluated, 900_000, 2 << 20), None);
        assert_eq!(find_replaced_keys(Loaded, 0, 2 << 20), Some(vec![]));
        assert_eq!(find_replaced_keys(Loaded, 600_000, 4 << 20), None);
        assert_eq!(find_replaced_keys(Loaded, 600_001, 4 << 20), Some(vec!["Loaded0", "Loaded1"]));
    }
}
