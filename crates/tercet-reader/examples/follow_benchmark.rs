//! Follows all slots from the present, and prints the rate and the lag. The lag counts from a record's
//! execution, so it includes the commit. It needs the cluster's clock, as on one machine.

use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use hdrhistogram::Histogram;
use tercet_loader::connect_to_cluster;
use tercet_net::NetworkConfig;
use tercet_net::clock::read_wall_clock_ms;
use tercet_reader::Source;
use tokio::time::Instant;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration)]
    warmup: Duration,

    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,

    #[command(flatten)]
    network: NetworkConfig,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let (network, controller) = connect_to_cluster(&arguments.network).await?;
    let source = Source::new(network, controller);
    let mut follower = source.follow_slots(source.read_committed_positions().await?, false);
    let (mut lags_ms, start) = (Histogram::<u64>::new(3)?, Instant::now() + arguments.warmup);
    while Instant::now() < start + arguments.duration {
        let records = follower.receive_batch().await?.records;
        let now_ms = read_wall_clock_ms();
        if Instant::now() >= start {
            for record in records.iter().filter(|record| !record.effects.is_empty()) {
                lags_ms.record(now_ms.saturating_sub(record.timestamp_ms))?;
            }
        }
    }
    let [median, p99, p999] =
        [0.5, 0.99, 0.999].map(|quantile| lags_ms.value_at_quantile(quantile));
    println!(
        "{:.0} records/s; lag in ms: median {median}, p99 {p99}, p99.9 {p999}, maximum {}",
        lags_ms.len() as f64 / start.elapsed().as_secs_f64(),
        lags_ms.max()
    );
    Ok(())
}
