//! Latency histograms and outcome counters that can be merged across threads and machines.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Latencies in microseconds, with a relative error under 1%. Serialized as (value, count) pairs.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Latencies(Histogram<u64>);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Latencies {
    pub fn record(&mut self, latency: Duration) {
        self.0.record(latency.as_micros() as u64).expect("the histogram resizes automatically");
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes automatically");
    }

    pub fn get_percentiles(&self) -> Percentiles {
        let get_quantile = |quantile| self.0.value_at_quantile(quantile) as f64 / 1000.0;
        Percentiles {
            count: self.0.len(),
            p50_ms: get_quantile(0.5),
            p99_ms: get_quantile(0.99),
            p999_ms: get_quantile(0.999),
            max_ms: get_quantile(1.0),
        }
    }
}

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(2).expect("2 significant digits are valid"))
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut latencies = Self::default();
        for (value, count) in buckets {
            let value = value.min(u32::MAX.into());
            latencies.0.record_n(value, count).expect("the histogram resizes automatically");
        }
        latencies
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Self {
        let buckets = latencies.0.iter_recorded();
        buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}

/// Formats as `p50/p99/p99.9` in milliseconds.
impl std::fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        if self.count == 0 {
            return write!(formatter, "-");
        }
        let values = [self.p50_ms, self.p99_ms, self.p999_ms]
            .map(|value| format!("{value:.*}", if value < 10.0 { 2 } else { 0 }));
        write!(formatter, "{}", values.join("/"))
    }
}

/// The outcomes of a set of operations.
///
/// A failed operation is recorded with a latency of at least the timeout, so that failing fast
/// cannot improve a percentile.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outcomes {
    pub success_count: u64,
    /// Keyed by error code, `timeout`, `disconnected` or [`WRONG_ANSWER`].
    pub failure_counts: BTreeMap<String, u64>,
    /// Replies after which an operation was sent again, keyed by error code.
    pub retry_counts: BTreeMap<String, u64>,
    pub reads: Latencies,
    pub writes: Latencies,
}

pub const WRONG_ANSWER: &str = "wrong-answer";

impl Outcomes {
    pub fn merge(&mut self, other: &Self) {
        self.success_count += other.success_count;
        for (cause, &count) in &other.failure_counts {
            add_count(&mut self.failure_counts, cause, count);
        }
        for (cause, &count) in &other.retry_counts {
            add_count(&mut self.retry_counts, cause, count);
        }
        self.reads.merge(&other.reads);
        self.writes.merge(&other.writes);
    }

    pub fn summarize(&self) -> Summary {
        Summary {
            success_count: self.success_count,
            failure_count: self.failure_counts.values().sum(),
            wrong_answer_count: self.failure_counts.get(WRONG_ANSWER).copied().unwrap_or(0),
            read: self.reads.get_percentiles(),
            write: self.writes.get_percentiles(),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    pub success_count: u64,
    /// Includes `wrong_answer_count`.
    pub failure_count: u64,
    pub wrong_answer_count: u64,
    pub read: Percentiles,
    pub write: Percentiles,
}

/// Adds `count` to `counts[name]`. Allocates only for a new `name`.
pub fn add_count(counts: &mut BTreeMap<String, u64>, name: &str, count: u64) {
    match counts.get_mut(name) {
        Some(total) => *total += count,
        None => drop(counts.insert(name.to_owned(), count)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_survive_serialization_and_merging() {
        let (mut low, mut high) = (Latencies::default(), Latencies::default());
        (1..=500).for_each(|value| low.record(Duration::from_micros(value)));
        (501..=1000).for_each(|value| high.record(Duration::from_micros(value)));
        low.merge(&serde_json::from_str(&serde_json::to_string(&high).unwrap()).unwrap());

        let actual = low.get_percentiles();
        assert_eq!(actual.count, 1000);
        assert_eq!(actual.to_string(), "0.50/0.99/1.00");
    }
}
