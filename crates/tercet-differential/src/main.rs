#![forbid(unsafe_code)]

use std::process::ExitCode;

use clap::Parser;
use tercet_differential::{
    ClusterServer, InProcessServer, ReplicaServer, Settings, run_comparison,
};

/// Compares Tercet with Redis or Valkey on seeded random commands.
#[derive(Parser)]
struct Arguments {
    /// Runs the command handlers in this process instead of starting a cluster.
    #[arg(long)]
    in_process: bool,
    /// Sends each read to a read replica in another zone than its owner's.
    #[arg(long, conflicts_with = "in_process")]
    read_replicas: bool,
    #[command(flatten)]
    settings: Settings,
}

fn main() -> ExitCode {
    let Arguments { in_process, read_replicas, settings } = Arguments::parse();
    let report = if in_process {
        run_comparison(&mut InProcessServer::default(), settings)
    } else if read_replicas {
        run_comparison(&mut ReplicaServer::start(), settings)
    } else {
        run_comparison(&mut ClusterServer::start(), settings)
    };
    report.differences.iter().for_each(|difference| println!("{difference}"));
    println!(
        "{} commands of {} kinds, {} forced evictions and recoveries, {} differences",
        report.command_count,
        report.succeeded_commands.len(),
        report.recovery_count,
        report.differences.len()
    );
    if report.differences.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
