//! The hottest and the largest keys of the node. Commands are sampled, and a slow scan finds the
//! large keys that no command uses.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use tercet_cluster::{KeyLoad, MAX_REPORTED_KEY_COUNT};
use tercet_commands::{CommandSpec, KeyFrequencies};
use tercet_log::{SLOT_COUNT, Slot};
use tercet_resp::hash_slot;
use tokio::time::{Instant, sleep};

use crate::node::Node;
use crate::statistics::Total;

/// The sampling interval follows the command rate, so that sampling has a fixed cost.
const SAMPLES_PER_SECOND: f64 = 2000.0;
const MIN_SAMPLING_INTERVAL: u32 = 8;
const MAX_QUEUED_SAMPLES: usize = 4096;
const MAX_KEYS_PER_SAMPLE: usize = 16;
/// Longer keys are ignored, which bounds the memory and the size of a report.
const MAX_KEY_BYTES: usize = 512;
const MAX_COUNTED_KEYS: usize = 2048;
const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// The weight of a use falls by a factor of e in this time.
const DECAY_SECONDS: f64 = 10.0;
const MIN_OPERATIONS_PER_SECOND: f64 = 1.0 / 60.0;
const MIN_LARGE_KEY_BYTES: usize = 64 << 10;
/// One batch holds a slot's lock for some tens of microseconds.
const SCAN_BATCH_SIZE: usize = 256;
const SCAN_BATCH_INTERVAL: Duration = Duration::from_millis(10);
const SCAN_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct KeyStatistics {
    sampling_interval: CachePadded<AtomicU32>,
    /// Each key with the number of uses that it stands for.
    samples: Mutex<Vec<(Vec<u8>, u32)>>,
    /// Operations per second.
    rates: Mutex<HashMap<Vec<u8>, f64>>,
    /// Largest first, with the sizes at the last visit.
    large_keys: Mutex<Vec<(usize, Vec<u8>)>>,
    /// The hottest and the largest keys.
    rankings: Mutex<[Vec<KeyLoad>; 2]>,
}

impl KeyStatistics {
    /// Records one of `weight` commands. Returns the weight of the next sample, which is random so
    /// that it does not follow the period of a workload.
    #[cold]
    pub fn record_sample(&self, spec: &CommandSpec, arguments: &[&[u8]], weight: u32) -> u32 {
        // `redis-cli --hotkeys` sends OBJECT FREQ for every key.
        if spec.get_root_name() != "object" {
            let mut samples = self.samples.lock();
            let count = MAX_KEYS_PER_SAMPLE.min(MAX_QUEUED_SAMPLES - samples.len());
            let keys =
                spec.get_keys(arguments).take(count).filter(|key| key.len() <= MAX_KEY_BYTES);
            samples.extend(keys.map(|key| (key.to_vec(), weight)));
        }
        let interval = self.sampling_interval.load(Relaxed).max(MIN_SAMPLING_INTERVAL);
        rand::random_range(interval / 2..=interval + interval / 2)
    }

    fn get_rate(&self, key: &[u8]) -> f64 {
        self.rates.lock().get(key).copied().unwrap_or(0.0)
    }

    pub fn get_rankings(&self) -> [Vec<KeyLoad>; 2] {
        self.rankings.lock().clone()
    }

    /// Adds the samples of the last `elapsed_seconds`, and returns the hottest keys.
    fn update_rates(&self, elapsed_seconds: f64) -> Vec<Vec<u8>> {
        let samples = std::mem::take(&mut *self.samples.lock());
        let mut rates = self.rates.lock();
        let decay = (-elapsed_seconds / DECAY_SECONDS).exp();
        rates.values_mut().for_each(|rate| *rate *= decay);
        for (key, weight) in samples {
            *rates.entry(key).or_default() += f64::from(weight) / DECAY_SECONDS;
        }
        let mut ranking = Vec::from_iter(rates.iter().map(|(key, &rate)| (rate, key)));
        let is_hotter = |left: &(f64, _), right: &(f64, _)| right.0.total_cmp(&left.0);
        let mut min_rate = MIN_OPERATIONS_PER_SECOND;
        if ranking.len() > MAX_COUNTED_KEYS {
            min_rate = ranking.select_nth_unstable_by(MAX_COUNTED_KEYS / 2, is_hotter).1.0;
        }
        if ranking.len() > MAX_REPORTED_KEY_COUNT {
            ranking.select_nth_unstable_by(MAX_REPORTED_KEY_COUNT, is_hotter);
        }
        let hot_keys =
            ranking.iter().take(MAX_REPORTED_KEY_COUNT).map(|(_, key)| key.to_vec()).collect();
        rates.retain(|_, rate| *rate > min_rate);
        hot_keys
    }

    /// The size that a key must exceed to be among the largest.
    fn get_min_large_bytes(&self) -> usize {
        self.large_keys
            .lock()
            .get(MAX_REPORTED_KEY_COUNT - 1)
            .map_or(MIN_LARGE_KEY_BYTES, |key| key.0)
    }

    fn record_size(&self, key: &[u8], memory_bytes: usize) {
        let mut large_keys = self.large_keys.lock();
        large_keys.retain(|(_, other)| other != key);
        if memory_bytes >= MIN_LARGE_KEY_BYTES && key.len() <= MAX_KEY_BYTES {
            large_keys.push((memory_bytes, key.to_vec()));
            large_keys.sort_unstable_by_key(|&(memory_bytes, _)| Reverse(memory_bytes));
            large_keys.truncate(MAX_REPORTED_KEY_COUNT);
        }
    }
}

impl KeyFrequencies for KeyStatistics {
    /// 8 more for each doubling of the uses per minute.
    fn get_frequency(&self, key: &[u8]) -> u8 {
        (8.0 * (1.0 + 60.0 * self.get_rate(key)).log2()) as u8
    }
}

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

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn rate_of_a_hot_key_is_estimated_among_many_cold_keys_and_then_decays() {
        let (statistics, mut rng) = (KeyStatistics::default(), StdRng::seed_from_u64(1));
        let mut hot_keys = Vec::new();
        // 100,000 commands per second for a minute, of which 2% use one key.
        for _ in 0..600 {
            statistics.samples.lock().extend((0..200).map(|_| {
                let index = if rng.random_ratio(1, 50) { 0 } else { rng.random::<u32>() };
                (index.to_string().into_bytes(), 50)
            }));
            hot_keys = statistics.update_rates(0.1);
            assert!(statistics.rates.lock().len() <= MAX_COUNTED_KEYS);
        }
        assert!(hot_keys.contains(&b"0".to_vec()));
        assert!((1700.0..2300.0).contains(&statistics.get_rate(b"0")));
        assert!((133..=136).contains(&statistics.get_frequency(b"0")));
        statistics.update_rates(300.0);
        assert_eq!(statistics.get_frequency(b"0"), 0);
    }
}
