//! Metrics of fetching, loading and eviction.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

pub(super) struct Metrics {
    pub fetch_duration: Histogram,
    pub loaded_bytes: Counter,
    pub evicted_bytes: Counter,
    pub loading_slots: Gauge,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let fetch_duration = Histogram::new(exponential_buckets(0.000_187_5, 2.0, 14));
        let (loaded_bytes, evicted_bytes, loading_slots) = <(Counter, Counter, Gauge)>::default();
        registry.register(
            "fetch_duration_seconds",
            "Time to fetch a key or member from storage",
            fetch_duration.clone(),
        );
        registry.register(
            "loaded_bytes",
            "Bytes of slots and large keys loaded from storage",
            loaded_bytes.clone(),
        );
        registry.register(
            "evicted_bytes",
            "Bytes of values evicted from memory",
            evicted_bytes.clone(),
        );
        registry.register(
            "loading_slots",
            "Served slots of takeovers that are still loading",
            loading_slots.clone(),
        );
        Self { fetch_duration, loaded_bytes, evicted_bytes, loading_slots }
    }
}
