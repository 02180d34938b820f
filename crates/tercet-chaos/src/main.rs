//! The `tercet-chaos` command line.

#![forbid(unsafe_code)]

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::Context;
use clap::Parser;
use humantime::Duration;
use rayon::prelude::*;
use tercet_bench::generator::Endpoint;
use tercet_chaos::check::{CheckConfig, check_history};
use tercet_chaos::history::History;
use tercet_chaos::merge::merge_histories;
use tercet_chaos::record::{DistributedConfig, RecordConfig, record_history};
use tercet_chaos::scenario::{Expectation, NAMED_SCENARIOS, Scenario};
use tercet_chaos::soak::{BatchConfig, Totals, run_batch};

const DEFAULT_EPISODE_COUNT: u16 = 15;

/// Injects faults into real Tercet processes under load, and checks what clients saw.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Print the named scenarios, or the random schedule of a seed
    List { seed: Option<u64> },
    /// Run scenarios, each on a fresh local cluster
    Run {
        /// Scenario names, or schedules such as 'kill:zone-a@0s pause:compute-1@1s+2s' [default: all]
        scenarios: Vec<String>,
        #[command(flatten)]
        batch: BatchConfig,
    },
    /// Run random schedules until enough faults and operations have been checked
    Soak(SoakArgs),
    /// Put a running cluster under load, then read every key back, and write the history
    Record {
        #[command(flatten)]
        endpoint: Endpoint,
        /// Length of the load. SIGINT ends it sooner, and the final reads still follow
        #[arg(long, default_value = "60s")]
        duration: Duration,
        #[arg(long, value_name = "PATH")]
        output: PathBuf,
        #[command(flatten)]
        config: RecordConfig,
        #[command(flatten)]
        distributed: Option<DistributedConfig>,
    },
    /// Combine the histories of all parts of a run into one, allowing for their clock offsets
    Merge {
        #[arg(required = true)]
        files: Vec<PathBuf>,
        #[arg(long, value_name = "PATH")]
        output: PathBuf,
    },
    /// Check recorded histories
    Check {
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Also print when slots acknowledged no write for a second or more
        #[arg(long)]
        timeline: bool,
        #[command(flatten)]
        config: CheckConfig,
    },
    /// Print the operations of one slot, or of one of its key groups
    Show { file: PathBuf, slot: u16, generation: Option<u32> },
}

#[derive(clap::Args)]
struct SoakArgs {
    /// Faults to inject, at least
    #[arg(long, default_value_t = 1000)]
    faults: u64,
    /// Operations to check, at least
    #[arg(long, default_value_t = 100_000_000)]
    operations: u64,
    /// Run exactly this many schedules instead
    #[arg(long, conflicts_with_all = ["faults", "operations"])]
    runs: Option<u64>,
    /// Start no schedule after this time
    #[arg(long, default_value = "1h")]
    time_limit: Duration,
    /// Seed of the first schedule; each further schedule uses the next [default: random]
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    seed: u64,
    /// Groups of overlapping faults in each schedule
    #[arg(long, default_value_t = DEFAULT_EPISODE_COUNT)]
    episodes: u16,
    /// Omit the faults that require root
    #[arg(long)]
    no_disk_faults: bool,
    #[command(flatten)]
    batch: BatchConfig,
}

fn run_soak(args: &SoakArgs) -> Totals {
    let start_time = Instant::now();
    let mut indexes = 0..args.runs.unwrap_or(u64::MAX);
    run_batch(&args.batch, |totals| {
        let is_complete = args.runs.is_none()
            && totals.get_fault_count() >= args.faults
            && totals.operation_count >= args.operations;
        let index =
            indexes.next().filter(|_| !is_complete && start_time.elapsed() < *args.time_limit)?;
        Some(Scenario::generate(
            args.seed.wrapping_add(index),
            args.episodes.into(),
            !args.no_disk_faults,
        ))
    })
}

fn run_scenarios(mut texts: Vec<String>, batch: &BatchConfig) -> anyhow::Result<Totals> {
    if texts.is_empty() {
        texts.extend(NAMED_SCENARIOS.iter().map(|entry| entry.0.to_owned()));
    }
    let parse = |text: &String| match text.contains('@') {
        true => Scenario::parse("custom", Expectation::Available, text),
        false => Scenario::find(text),
    };
    let mut scenarios = texts.iter().map(parse).collect::<anyhow::Result<Vec<_>>>()?.into_iter();
    Ok(run_batch(batch, |_| scenarios.next()))
}

fn create_output_file(path: &Path) -> anyhow::Result<std::fs::File> {
    std::fs::File::create_new(path).with_context(|| format!("cannot create {path:?}"))
}

fn main() -> anyhow::Result<ExitCode> {
    let command = Command::parse();
    tercet_bench::resources::raise_file_limit()?;
    let start_time = Instant::now();
    let mut has_passed = true;
    let mut print_totals = |totals: Totals| {
        println!("{totals}, in {:.0?}", start_time.elapsed());
        has_passed = totals.failed_names.is_empty();
    };
    match command {
        Command::List { seed: Some(seed) } => {
            let scenario = Scenario::generate(seed, DEFAULT_EPISODE_COUNT.into(), true);
            let Scenario { compute_node_count, storage_node_count, settings, episodes, .. } =
                scenario;
            println!(
                "{compute_node_count} compute nodes, {storage_node_count} storage nodes, {settings:?}"
            );
            episodes.iter().try_for_each(|episode| writeln!(std::io::stdout(), "{episode}"))?;
        }
        Command::List { seed: None } => {
            for (name, expectation, schedule) in NAMED_SCENARIOS {
                writeln!(
                    std::io::stdout(),
                    "{name:25} {:17} {schedule}",
                    format!("{expectation:?}")
                )?;
            }
        }
        Command::Run { scenarios, batch } => print_totals(run_scenarios(scenarios, &batch)?),
        Command::Soak(args) => print_totals(run_soak(&args)),
        Command::Record { endpoint, duration, output, config, distributed } => {
            let config = RecordConfig { distributed, ..config };
            // Reports an unwritable path before the run instead of after it.
            create_output_file(&output)?;
            let (sender, interrupts) = std::sync::mpsc::channel();
            ctrlc::set_handler(move || _ = sender.send(()))?;
            let result =
                record_history(&endpoint, &config, |_| _ = interrupts.recv_timeout(*duration));
            let (history, ()) = result.inspect_err(|_| drop(std::fs::remove_file(&output)))?;
            history.write_file(&output)?;
            println!(
                "recorded {} operations from {} UTC",
                history.operations.len(),
                history.format_time(0)
            );
        }
        Command::Merge { files, output } => {
            let histories: Vec<_> =
                files.par_iter().map(|path| History::read_file(path)).collect::<Result<_, _>>()?;
            let bounds =
                histories.iter().filter_map(|history| Some(&history.part.as_ref()?.start_time));
            let uncertainty = bounds.map(|bounds| bounds.end() - bounds.start()).max();
            let history = merge_histories(histories)?;
            create_output_file(&output)?;
            history.write_file(&output)?;
            println!(
                "merged {} operations from Unix time {:.3}, with a clock uncertainty of {} µs",
                history.operations.len(),
                history.start_unix_micros as f64 / 1e6,
                uncertainty.unwrap_or(0),
            );
        }
        Command::Check { files, timeline, config } => {
            for path in files {
                let verdict = check_history(&History::read_file(&path)?, &config);
                println!("{}: {verdict}", path.display());
                for (second, (count, longest)) in verdict.gaps_by_second.iter().filter(|_| timeline)
                {
                    println!("  from {second} s: {count} gaps, the longest {longest:.2?}");
                }
                has_passed &= verdict.violations.is_empty() && verdict.acknowledged_write_count > 0;
            }
            println!("{}", if has_passed { "PASS" } else { "FAIL" });
        }
        Command::Show { file, slot, generation } => {
            let mut history = History::read_file(&file)?;
            history.operations.retain(|operation| {
                operation.group.slot == slot
                    && generation.is_none_or(|generation| generation == operation.group.generation)
            });
            history.operations.sort_by_key(|operation| (operation.call_time, operation.sequence));
            for operation in &history.operations {
                writeln!(
                    std::io::stdout(),
                    "{} {}",
                    operation.group.generation,
                    history.format_operation(operation)
                )?;
            }
        }
    }
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
