//! Runs many seeds in parallel.

use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;
use std::{panic, thread};

use crate::{Statistics, run_seed};

const MAX_FAILURE_COUNT: usize = 20;

#[derive(Debug, Default)]
pub struct Summary {
    pub passed_count: u64,
    pub statistics: Statistics,
    /// Each failed seed and its panic message, in seed order.
    pub failures: Vec<(u64, String)>,
}

/// Stops early after many failures. `report_progress` is called after each seed.
pub fn run_seeds(
    seeds: Range<u64>,
    fault_duration: Duration,
    thread_count: usize,
    report_progress: impl Fn(&Summary) + Sync,
) -> Summary {
    let (seeds, summary) = (Mutex::new(seeds), Mutex::new(Summary::default()));
    let take_seed = || seeds.lock().expect("no holder panics").next();
    let run_worker = || {
        while let Some(seed) = take_seed() {
            let result = panic::catch_unwind(|| run_seed(seed, fault_duration));
            let mut summary = summary.lock().expect("no holder panics");
            match result {
                Ok(statistics) => {
                    summary.passed_count += 1;
                    summary.statistics.merge(&statistics);
                }
                Err(payload) => {
                    let message = payload.downcast_ref::<String>().map(String::as_str);
                    let message = message.or(payload.downcast_ref::<&str>().copied());
                    eprintln!("seed {seed} failed");
                    summary.failures.push((seed, message.unwrap_or_default().to_owned()));
                }
            }
            report_progress(&summary);
            if summary.failures.len() >= MAX_FAILURE_COUNT {
                break;
            }
        }
    };
    thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(run_worker);
        }
    });
    let mut summary = summary.into_inner().expect("no holder panics");
    summary.failures.sort();
    summary
}
