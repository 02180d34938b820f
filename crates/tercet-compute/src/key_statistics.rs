//! The hottest and the largest keys of the node. Commands are sampled, and a slow scan finds the
//! large keys that no command uses.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use tercet_cluster::{KeyLoad, MAX_REPORTED_KEY_COUNT};
use tercet_commands::{CommandSpec, KeyFrequencies};

const MIN_SAMPLING_INTERVAL: u32 = 8;
const MAX_QUEUED_SAMPLES: usize = 4096;
const MAX_KEYS_PER_SAMPLE: usize = 16;
/// Longer keys are ignored, which bounds the memory and the size of a report.
pub(crate) const MAX_KEY_BYTES: usize = 512;
const MAX_COUNTED_KEYS: usize = 2048;
/// The weight of a use falls by a factor of e in this time.
const DECAY_SECONDS: f64 = 10.0;
const MIN_OPERATIONS_PER_SECOND: f64 = 1.0 / 60.0;
pub(crate) const MIN_LARGE_KEY_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct KeyStatistics {
    pub sampling_interval: CachePadded<AtomicU32>,
    /// Each key with the number of uses that it stands for.
    samples: Mutex<Vec<(Vec<u8>, u32)>>,
    /// Operations per second.
    rates: Mutex<HashMap<Vec<u8>, f64>>,
    /// Largest first, with the sizes at the last visit.
    pub large_keys: Mutex<Vec<(usize, Vec<u8>)>>,
    /// The hottest and the largest keys.
    pub rankings: Mutex<[Vec<KeyLoad>; 2]>,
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

    pub fn get_rate(&self, key: &[u8]) -> f64 {
        self.rates.lock().get(key).copied().unwrap_or(0.0)
    }

    pub fn get_rankings(&self) -> [Vec<KeyLoad>; 2] {
        self.rankings.lock().clone()
    }

    /// Adds the samples of the last `elapsed_seconds`, and returns the hottest keys.
    pub fn update_rates(&self, elapsed_seconds: f64) -> Vec<Vec<u8>> {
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
    pub fn get_min_large_bytes(&self) -> usize {
        self.large_keys
            .lock()
            .get(MAX_REPORTED_KEY_COUNT - 1)
            .map_or(MIN_LARGE_KEY_BYTES, |key| key.0)
    }

    pub fn record_size(&self, key: &[u8], memory_bytes: usize) {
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
