#![forbid(unsafe_code)]

use std::process::ExitCode;

use clap::Parser;
use tercet_differential::{ClusterServer, InProcessServer, Settings, run_comparison};

/// Compares Tercet with Redis or Valkey on seeded random commands.
#[derive(Parser)]
struct Arguments {
    /// Runs the command handlers in this process instead of starting a cluster.
    #[arg(long)]
    in_process: bool,
    #[command(flatten)]
    settings: Settings,
}

fn main() -> ExitCode {
    let Arguments { in_process, settings } = Arguments::parse();
    let report = if in_process {
        run_comparison(&mut InProcessServer::default(), settings)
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
