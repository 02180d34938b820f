//! The tasks that turn samples and a slow scan into the hottest and the largest keys.

use std::cmp::Reverse;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tercet_cluster::KeyLoad;
use tercet_log::{SLOT_COUNT, Slot};
use tercet_resp::hash_slot;
use tokio::time::{Instant, sleep};

use crate::key_statistics::MIN_LARGE_KEY_BYTES;
use crate::node::Node;
use crate::statistics::Total;

/// The sampling interval follows the command rate, so that sampling has a fixed cost.
const SAMPLES_PER_SECOND: f64 = 2000.0;
const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// One batch holds a slot's lock for some tens of microseconds.
const SCAN_BATCH_SIZE: usize = 256;
const SCAN_BATCH_INTERVAL: Duration = Duration::from_millis(10);
const SCAN_INTERVAL: Duration = Duration::from_secs(2);

/// Returns `None` if the key's slot is no longer served.
async fn measure_load(node: &Node, key: Vec<u8>) -> Option<KeyLoad> {
    let (statistics, slot) = (&node.slots.key_statistics, hash_slot(&key));
    let size = node
        .slots
        .with_table(slot, |table| table.measure_key(&key, 0).map_or(0, |size| size.memory_bytes));
    let memory_bytes = size.await.filter(|_| node.slots.is_served(slot));
    statistics.record_size(&key, memory_bytes.unwrap_or(0));
    Some(KeyLoad {
        key: key.escape_ascii().to_string(),
        slot,
        operations_per_second: statistics.get_rate(&key) as u32,
        memory_bytes: memory_bytes? as u64,
    })
}

/// Turns samples into rates. It takes no slot's lock, so a long command cannot delay it.
async fn count_samples(node: &Node) {
    let statistics = &node.slots.key_statistics;
    loop {
        let (start, old_count) = (Instant::now(), node.statistics.get_total(Total::Commands));
        sleep(UPDATE_INTERVAL).await;
        let elapsed_seconds = start.elapsed().as_secs_f64();
        let count = node.statistics.get_total(Total::Commands).saturating_sub(old_count);
        let interval = count as f64 / elapsed_seconds / SAMPLES_PER_SECOND;
        statistics.sampling_interval.store(interval as u32, Relaxed);
        statistics.update_rates(elapsed_seconds);
    }
}

async fn update_rankings(node: &Node) {
    let statistics = &node.slots.key_statistics;
    loop {
        sleep(5 * UPDATE_INTERVAL).await;
        let large_keys = statistics.large_keys.lock().iter().map(|key| key.1.clone()).collect();
        let mut rankings: [Vec<KeyLoad>; 2] = Default::default();
        for (loads, keys) in rankings.iter_mut().zip([statistics.update_rates(0.0), large_keys]) {
            for key in keys {
                loads.extend(measure_load(node, key).await);
            }
        }
        rankings[0].retain(|load| load.operations_per_second > 0);
        rankings[1].retain(|load| load.memory_bytes >= MIN_LARGE_KEY_BYTES as u64);
        *statistics.rankings.lock() = rankings;
    }
}

/// Scans the largest slots first, and skips those that are too small to change the ranking.
async fn scan_large_keys(node: &Node) {
    let statistics = &node.slots.key_statistics;
    let get_slot_bytes = |slot| node.slots.get_statistics(slot).memory_bytes.get() as usize;
    loop {
        sleep(SCAN_INTERVAL).await;
        let mut slots = Vec::from_iter(
            (0..SLOT_COUNT as Slot).filter(|&slot| get_slot_bytes(slot) >= MIN_LARGE_KEY_BYTES),
        );
        slots.sort_by_cached_key(|&slot| Reverse(get_slot_bytes(slot)));
        for slot in slots {
            let mut next_cursor = Some(0);
            while let (Some(cursor), min_bytes) = (next_cursor, statistics.get_min_large_bytes())
                && get_slot_bytes(slot) >= min_bytes
            {
                let record_size = |key: &[u8], memory_bytes| {
                    if memory_bytes >= min_bytes {
                        statistics.record_size(key, memory_bytes);
                    }
                };
                let scan = node.slots.with_table(slot, |table| {
                    table.scan_sizes(cursor, SCAN_BATCH_SIZE, record_size)
                });
                next_cursor = scan.await.filter(|&cursor| cursor != 0);
                sleep(SCAN_BATCH_INTERVAL).await;
            }
        }
    }
}

pub(crate) async fn collect_key_statistics(node: &Node) {
    tokio::join!(count_samples(node), update_rankings(node), scan_large_keys(node));
}
