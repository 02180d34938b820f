//! The simulator's command line.

#![forbid(unsafe_code)]

use std::num::{NonZeroU64, NonZeroUsize};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use tercet_sim::{DEFAULT_FAULT_DURATION, run_seeds};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const PROGRESS_INTERVAL: u64 = 50_000;

/// Runs Tercet's replication, storage and placement code under simulated faults
#[derive(Parser)]
struct Arguments {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,

    /// Number of consecutive seeds to run
    #[arg(long, default_value = "1")]
    count: NonZeroU64,

    /// Simulated seconds of faults per seed
    #[arg(long, default_value_t = DEFAULT_FAULT_DURATION.as_secs(), value_parser = clap::value_parser!(u64).range(..=3600))]
    fault_seconds: u64,

    /// Number of threads [default: one per core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,

    /// Print events: `info` for faults and decisions, `trace` for every message
    #[arg(long, value_name = "LEVEL")]
    log: Option<tracing::Level>,
}

fn main() -> ExitCode {
    let Arguments { seed, count, fault_seconds, threads, log } = Arguments::parse();
    if let Some(level) = log {
        tracing_subscriber::fmt()
            .with_max_level(level)
            .without_time()
            .with_target(false)
            .with_ansi(false)
            .init();
    }
    if count.get() > 1 {
        std::panic::set_hook(Box::new(|_| {}));
    }
    let thread_count =
        threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let start_time = Instant::now();
    let seeds = seed..seed.saturating_add(count.get());
    let summary = run_seeds(seeds, Duration::from_secs(fault_seconds), thread_count, |summary| {
        let finished_count = summary.passed_count + summary.failures.len() as u64;
        if finished_count.is_multiple_of(PROGRESS_INTERVAL) {
            eprintln!("{finished_count} of {count} seeds, {} failed", summary.failures.len());
        }
    });
    println!("{}", summary.statistics);
    for (seed, message) in &summary.failures {
        println!("FAILED (--seed {seed} --fault-seconds {fault_seconds} --log info): {message}");
    }
    println!(
        "{} seeds passed and {} failed in {:.1?}",
        summary.passed_count,
        summary.failures.len(),
        start_time.elapsed()
    );
    if summary.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
