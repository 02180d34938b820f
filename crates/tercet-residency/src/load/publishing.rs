//! Finds the hot keys of the owned tables, and publishes their lists through storage.

use std::io;
use std::sync::Arc;

use tercet_data::{SlotTable, get_hash_prefix};
use tercet_log::message::{HotKeyList, ReadOperation};

use super::{Host, ItemStream, Report, Run};
use crate::hot_set::HotSetBuilder;

/// Bounds the time under a slot's lock.
const KEYS_PER_VISIT: usize = 512;
/// The keys that were used within this time take precedence over followed keys.
const ACTIVE_SECONDS: u64 = 60;
/// A key of this many times the size from which keys are large is one in storage too, and so is
/// followed whether it is hot or not.
const LARGE_KEY_FACTOR: u64 = 2;
const MAX_SMALL_KEY_BYTES: u64 = 8 << 10;

/// Selects the hot keys of all owned slots.
pub(crate) struct Sweep {
    /// The last list of each destination.
    pub old_lists: Vec<Arc<HotKeyList>>,
    /// The hot keys of a resident slot take at most this percentage of its size, on average.
    pub max_percent: u64,
    /// The number of owned slots, as a multiple of the node's own share.
    pub share_count: f64,
}

/// The keys of an owned slot that are in use, whether or not they are listed.
#[derive(Clone, Copy, Default)]
pub(crate) struct ActiveBytes {
    pub total_bytes: u64,
    /// The part in keys that are neither small nor large. They save the fewest disk reads for their
    /// size, and one read restores them.
    pub medium_key_bytes: u64,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct SweepSummary {
    pub key_count: u64,
}

/// Whether any owner has published `list`. A replica that has missed an empty one still has its predecessor.
pub(crate) fn is_stored(list: &HotKeyList) -> bool {
    *list != HotKeyList::default()
}

impl<H: Host> Run<'_, H> {
    pub(super) async fn sweep_tables(&mut self, sweep: &Sweep) {
        let old_key_count = sweep.old_lists.iter().map(|list| list.hash_prefixes.len()).sum();
        let (mut builder, mut summary) =
            (HotSetBuilder::new(old_key_count), SweepSummary::default());
        let max_key_bytes = LARGE_KEY_FACTOR * self.host.get_large_key_bytes();
        let mut budget_bytes = 0;
        for (destination, old_list) in self.load.destinations.iter().zip(&sweep.old_lists) {
            let (slot, mut cursor, mut active_bytes) =
                (destination.slot, Some(0), ActiveBytes::default());
            let now_ms = self.host.read_access_time_ms(slot);
            while let Some(first_hash) = cursor {
                let visit_keys = |table: &mut SlotTable| {
                    // The size of any other table says little about that of its slot.
                    let is_limited = sweep.max_percent == 0 || table.is_fully_resident();
                    let percent = if is_limited { sweep.max_percent } else { 100 };
                    table.visit_key_uses(first_hash, KEYS_PER_VISIT, now_ms, |key_use| {
                        let memory_bytes = key_use.memory_bytes as u64;
                        summary.key_count += 1;
                        if key_use.is_reused && key_use.idle_seconds <= ACTIVE_SECONDS {
                            active_bytes.total_bytes += memory_bytes;
                            if (MAX_SMALL_KEY_BYTES + 1..=max_key_bytes).contains(&memory_bytes) {
                                active_bytes.medium_key_bytes += memory_bytes;
                            }
                        }
                        if memory_bytes <= max_key_bytes {
                            budget_bytes += memory_bytes * percent;
                            let hash = || get_hash_prefix(table.hasher().hash_key(key_use.key));
                            builder.add_key(slot, &old_list.hash_prefixes, key_use, hash);
                        }
                    })
                };
                let next_hash = destination.with_owned_table(self.host, visit_keys).await;
                cursor = next_hash.filter(|&hash| hash != 0);
                builder.limit_candidates();
            }
            self.add_report(destination, Report::ActiveBytes(active_bytes));
        }
        let max_bytes = self.host.get_memory_status().get_max_hot_set_bytes(sweep.share_count);
        let mut lists = builder.finish(max_bytes.min(budget_bytes / 100));
        for (destination, old_list) in self.load.destinations.iter().zip(&sweep.old_lists) {
            let slot = destination.slot;
            let empty_list = || is_stored(old_list).then(HotKeyList::default);
            let Some(list) = lists.remove(&slot).or_else(empty_list) else { continue };
            if let Some(epoch) = self.host.get_read_target(slot).and_then(|next| next.owner_epoch) {
                self.add_report(destination, Report::Swept(HotKeyList { slot, epoch, ..list }));
            }
        }
        self.sweep_summary = Some(summary);
    }

    /// It is not retried, because the next sweep has newer lists.
    pub(super) async fn publish_lists(&mut self, lists: &[Arc<HotKeyList>]) {
        let size_classes = lists.iter().map(|list| list.size_classes.clone()).collect();
        let (slot, lists) = (lists[0].slot, lists.iter().map(|list| (**list).clone()).collect());
        let request =
            self.build_request(slot, ReadOperation::PublishHotKeys { lists, size_classes });
        let (host, priority) = (self.host, self.load.priority);
        let publish = async { host.open_stream(request).await?.next_item(priority).await };
        if let Err::<_, io::Error>(error) = publish.await {
            tracing::debug!(slot, %error, "cannot publish hot keys");
            let destinations = self.load.destinations.iter().cloned();
            self.reports.extend(destinations.map(|next| (next, Report::FailedPublication)));
        }
    }
}
