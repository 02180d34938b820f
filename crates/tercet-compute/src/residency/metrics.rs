//! Metrics of fetching, loading and eviction.

use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tercet_residency::FetchError;

#[derive(Default)]
struct RecentFetches {
    total_latency: Duration,
    answered_count: u32,
    has_refusal: bool,
}

pub(super) struct Metrics {
    fetch_duration: Histogram,
    recent_fetches: Mutex<RecentFetches>,
    pub overloaded_fetches: Counter,
    pub replica_fetches: Counter,
    pub loaded_bytes: Counter,
    pub evicted_bytes: Counter,
    pub loading_slots: Gauge,
    pub cold_large_keys: Gauge,
    pub excess_large_keys: Gauge,
    pub followed_bytes: Gauge,
    pub followed_hot_keys: Gauge,
    pub excess_hot_keys: Gauge,
    pub missing_hot_keys: Gauge,
    pub published_hot_keys: Gauge,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let fetch_duration = Histogram::new(exponential_buckets(0.000_187_5, 2.0, 14));
        let help = "Time to fetch a key or member from storage";
        registry.register("fetch_duration_seconds", help, fetch_duration.clone());
        let [overloaded_fetches, replica_fetches, loaded_bytes, evicted_bytes] = [
            ("overloaded_fetches", "Fetches refused because every replica's disk was overloaded"),
            ("replica_fetches", "Fetches of keys that replica reads have missed"),
            ("loaded_bytes", "Bytes of slots and large keys loaded from storage"),
            ("evicted_bytes", "Bytes of values evicted from memory"),
        ]
        .map(|(name, help)| {
            let counter = Counter::default();
            registry.register(name, help, counter.clone());
            counter
        });
        let [
            loading_slots,
            cold_large_keys,
            excess_large_keys,
            followed_bytes,
            followed_hot_keys,
            excess_hot_keys,
            missing_hot_keys,
            published_hot_keys,
        ] = [
            ("loading_slots", "Served slots that are still loading"),
            (
                "cold_large_keys",
                "Large keys that this node should hold as a successor, and does not",
            ),
            (
                "excess_large_keys",
                "Those of the cold large keys that exceed the successor's budget",
            ),
            ("followed_bytes", "Memory that holds slots of other nodes"),
            ("followed_hot_keys", "Hot keys of other nodes' slots that this node should hold"),
            ("excess_hot_keys", "Hot keys that this node omits as a successor, for lack of memory"),
            ("missing_hot_keys", "Hot keys of followed or claimed slots that are not loaded yet"),
            ("published_hot_keys", "Hot keys in the lists that this node has last published"),
        ]
        .map(|(name, help)| {
            let gauge = Gauge::default();
            registry.register(name, help, gauge.clone());
            gauge
        });
        Self {
            fetch_duration,
            recent_fetches: Mutex::default(),
            overloaded_fetches,
            replica_fetches,
            loaded_bytes,
            evicted_bytes,
            loading_slots,
            cold_large_keys,
            excess_large_keys,
            followed_bytes,
            followed_hot_keys,
            excess_hot_keys,
            missing_hot_keys,
            published_hot_keys,
        }
    }

    pub fn record_fetch(&self, latency: Duration, error: Option<&FetchError>) {
        self.fetch_duration.observe(latency.as_secs_f64());
        let recent = &mut *self.recent_fetches.lock();
        if error == Some(&FetchError::Overloaded) {
            self.overloaded_fetches.inc();
            recent.has_refusal = true;
        } else {
            recent.total_latency += latency;
            recent.answered_count += 1;
        }
    }

    /// Returns the mean latency of the answered fetches since the last call, and whether any was refused.
    pub fn take_recent_fetches(&self) -> (Option<Duration>, bool) {
        let recent = std::mem::take(&mut *self.recent_fetches.lock());
        (recent.total_latency.checked_div(recent.answered_count), recent.has_refusal)
    }
}
