//! The `tercet-bench` command line.

#![forbid(unsafe_code)]

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::Parser;
use tercet_bench::experiment::{Experiment, System};
use tercet_bench::generator::{Endpoint, LoadConfig, Run};
use tercet_bench::moves::MoveHistory;
use tercet_bench::phase::{PhaseStart, summarize_phases};
use tercet_bench::recovery::measure_recovery;
use tercet_bench::report::{Report, format_reports, format_summary, read_reports, write_json};
use tercet_bench::resources::{ProcessMonitor, raise_file_limit};
use tercet_bench::suite::SuiteConfig;
use tercet_bench::workload::WorkloadConfig;

/// A cluster-aware load generator that checks its answers. Latencies are p50/p99/p99.9.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,

    /// Write the full reports to this file
    #[arg(long, global = true, value_name = "PATH")]
    json: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start local clusters of Tercet and its peers in turn, and run the same load on each
    Compare {
        #[arg(
            long,
            value_delimiter = ',',
            default_value = "tercet,valkey-durable,redis-durable,valkey-async,redis-async"
        )]
        systems: Vec<System>,
        /// Runs of each system, in alternation
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
        repeat: u64,
        #[command(flatten)]
        experiment: Box<Experiment>,
    },
    /// Write a workload's data set to a running cluster, overwriting its keys
    Preload(Target),
    /// Preload and measure a running cluster
    Run {
        /// Use the data of an earlier preload with the same --seed and sizes
        #[arg(long, requires = "seed")]
        skip_preload: bool,
        /// Local server processes whose CPU time and memory are reported
        #[arg(long, value_delimiter = ',')]
        pids: Vec<u32>,
        #[command(flatten)]
        target: Target,
    },
    /// Report when the slots of a running cluster move, after nodes are added or drained
    Moves {
        #[arg(long, value_parser = humantime::parse_duration)]
        duration: Duration,
        /// Print each sample to standard error
        #[arg(long)]
        progress: bool,
        /// A command that prints the cluster's status, such as `-- tercet status --json`
        #[arg(last = true, required = true)]
        status_command: Vec<String>,
    },
    /// Run a published set of experiments
    Suite(SuiteConfig),
    /// Draw the per-second latency of each run in a JSON report
    Plot {
        file: PathBuf,
        /// The SVG file to write
        output: PathBuf,
    },
    /// Combine the JSON reports of generators that ran at the same time
    Merge {
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Report the recovery from a fault at this UTC time, such as 2027-01-31T12:00:10.5Z
        #[arg(long, value_name = "TIME")]
        fault_at: Option<humantime::Timestamp>,
        /// A part of the run that is also reported by itself, such as stalled@60s; repeatable
        #[arg(long = "phase", value_name = "NAME@START")]
        phases: Vec<PhaseStart>,
    },
}

#[derive(clap::Args)]
struct Target {
    #[command(flatten)]
    endpoint: Endpoint,
    #[command(flatten)]
    workload: WorkloadConfig,
    #[command(flatten)]
    load: LoadConfig,
}

fn main() -> anyhow::Result<()> {
    let cli = Cli::parse();
    raise_file_limit()?;
    let mut reports = Vec::new();
    let mut add_report = |report: Report| {
        println!("{}", report.format_details());
        reports.push(report);
    };
    match cli.command {
        Command::Compare { systems, repeat, mut experiment } => {
            for _ in 0..repeat {
                for &system in &systems {
                    experiment
                        .run(system)
                        .with_context(|| system.get_name())?
                        .into_iter()
                        .for_each(&mut add_report);
                }
                experiment.workload.seed = experiment.workload.seed.wrapping_add(1_000_003);
            }
        }
        Command::Preload(target) => return target.workload.preload(&target.endpoint, &target.load),
        Command::Run { skip_preload, pids, target: Target { endpoint, workload, load } } => {
            if !skip_preload {
                workload.preload(&endpoint, &LoadConfig { start_at: None, ..load.clone() })?;
            }
            let monitor = ProcessMonitor::default();
            pids.into_iter().for_each(|pid| monitor.add_process("server", pid));
            let report = workload.measure(&Run::new(&endpoint, &load, monitor))?;
            add_report(Report { label: endpoint.addresses[0].clone(), ..report });
        }
        Command::Moves { duration, progress, status_command } => {
            let mut command = std::process::Command::new(&status_command[0]);
            command.args(&status_command[1..]);
            let history = MoveHistory::record(command, Instant::now(), duration, progress)?;
            println!("{}", history.format_steps());
            for (name, value) in history.get_measurements() {
                println!("{name} {value:.2}");
            }
            return Ok(());
        }
        Command::Suite(config) => return config.run(),
        Command::Plot { file, output } => {
            return tercet_bench::plot::draw_series(&read_reports(&file)?, &output);
        }
        Command::Merge { files, fault_at, phases } => {
            let mut merged = Report { label: "merged".to_owned(), ..Report::default() };
            for path in &files {
                read_reports(path)?.into_iter().for_each(|report| merged.merge(report));
            }
            merged.phases = summarize_phases(&phases, &merged);
            if let Some(fault_time) = fault_at {
                let fault_offset = merged.get_offset(fault_time.into()).context("--fault-at")?;
                merged.add_measurements(measure_recovery(&merged, fault_offset));
            }
            add_report(merged);
        }
    }
    println!("{}", format_reports(&reports));
    let is_repeated = reports[1..].iter().any(|report| report.label == reports[0].label);
    if is_repeated || reports.iter().any(|report| !report.measurements.is_empty()) {
        println!("\n{}", format_summary(&reports));
    }
    if let Some(path) = &cli.json {
        write_json(path, &reports)?;
    }
    // The peers lose writes in a failover by design.
    let is_peer = |report: &&Report| {
        report.label.starts_with("valkey-") || report.label.starts_with("redis-")
    };
    let wrong_answer_count: u64 = reports
        .iter()
        .filter(|report| !is_peer(report))
        .map(|report| report.summary.wrong_answer_count)
        .sum();
    ensure!(wrong_answer_count == 0, "{wrong_answer_count} answers were wrong");
    Ok(())
}
