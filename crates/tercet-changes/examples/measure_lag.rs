//! Reads the lines of `tercet changes` from standard input, and prints the rate and the lag. The lag counts
//! from a write's execution, so it includes the commit. It needs the cluster's clock, as on one machine.

use std::io::{BufRead, BufReader};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Parser;
use hdrhistogram::Histogram;
use tercet_archive::parse_time;
use tercet_net::clock::read_wall_clock_ms;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration)]
    warmup: Duration,

    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let (mut lags_ms, start) = (Histogram::<u64>::new(3)?, Instant::now() + arguments.warmup);
    for line in BufReader::with_capacity(1 << 20, std::io::stdin()).lines() {
        let (line, now) = (line?, Instant::now());
        if now > start + arguments.duration {
            break;
        }
        if now >= start && line.ends_with("\"end\":true}") {
            let time = line.split('"').nth(9).context("a line has no time")?;
            lags_ms.record(read_wall_clock_ms().saturating_sub(parse_time(time)?))?;
        }
    }
    let [median, p99, p999] =
        [0.5, 0.99, 0.999].map(|quantile| lags_ms.value_at_quantile(quantile));
    println!(
        "{:.0} records/s; lag in ms: median {median}, p99 {p99}, p99.9 {p999}, maximum {}",
        lags_ms.len() as f64 / arguments.duration.as_secs_f64(),
        lags_ms.max()
    );
    Ok(())
}
