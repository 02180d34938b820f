//! The sets of experiments behind the published tables.

mod cases;
mod commands;
mod leaderboard;

use std::path::PathBuf;

use anyhow::ensure;
use clap::ValueEnum;

use self::cases::{
    COLD_CASES, Case, LATENCY_CASES, LAUNCH_CASES, MEMORY_CASES, OVERLOAD_CASES, POPULATION_CASES,
    REBUILD_CASES, RECOVERY_CASES, TAKEOVER_CASES, THROUGHPUT_CASES, WARMING_CASES,
};
use self::leaderboard::LEADERBOARD_CASES;
use crate::experiment::{Experiment, System};
use crate::plot::{draw_bars, draw_series};
use crate::report::{Report, format_reports, format_summary, group_by_label, write_json};
use crate::resources::sum_usage;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Suite {
    /// Recovery time and collateral after a crash or a silent failure, and stability without one
    Recovery,
    /// The same with large players, of whom a tenth are online, and with limited disks
    Population,
    /// Takeovers without warm successors, and the time until they are warm, at the ratios of 2 TB
    Warming,
    /// Tenfold growth of the load and the nodes, and their return to the initial size
    Launch,
    /// The rate at which a storage node's replicas are copied or confirmed, and the latency meanwhile
    Rebuild,
    /// Latency, disk reads and CPU time while data is not resident
    Cold,
    /// Unavailability after each kind of failure, by data size and log tail
    Takeover,
    /// Tail latency with a 1 ms round trip between zones, healthy and degraded
    Latency,
    /// Goodput at ten times the capacity, and the time to recover from that
    Overload,
    /// Closed-loop throughput and operations per CPU-second
    Throughput,
    /// The reads and writes of one hot sorted set, on its owner and with read replicas
    Leaderboard,
    /// RAM per key or member
    Memory,
    /// Each command family on one event loop, as a ratio to the peers
    Commands,
}

#[derive(Debug, clap::Args)]
pub struct SuiteConfig {
    suite: Suite,

    /// Run only the cases whose names contain one of these
    #[arg(long, value_delimiter = ',')]
    cases: Vec<String>,

    /// Run only these of each case's systems
    #[arg(long, value_delimiter = ',')]
    systems: Vec<System>,

    /// Runs of each case, in alternation
    #[arg(long, default_value_t = 1)]
    repeat: u32,

    /// Print each case's flags instead of running it
    #[arg(long)]
    list: bool,

    /// Directory for the JSON report and the SVG plot
    #[arg(long, value_name = "DIR", default_value = "target/bench")]
    output_directory: PathBuf,

    /// Flags of `compare` that override those of every case, such as `-- --duration 5s`
    #[arg(last = true)]
    overrides: Vec<String>,
}

impl SuiteConfig {
    pub fn run(&self) -> anyhow::Result<()> {
        let mut reports = Vec::new();
        let mut failures = Vec::new();
        let mut add_result = |label: String, result: anyhow::Result<Vec<Report>>| match result {
            Ok(rounds) => {
                for report in rounds {
                    let report = Report { label: label.clone(), ..report };
                    println!("{}", report.format_details());
                    if report.summary.wrong_answer_count > 0 && report.label.ends_with("tercet") {
                        failures.push(format!("{}: wrong answers", report.label));
                    }
                    reports.push(report);
                }
            }
            Err(error) => failures.push(format!("{label}: {error:#}")),
        };
        for _ in 0..self.repeat {
            match self.suite {
                Suite::Recovery => self.run_cases(
                    "--rate 250000 --duration 65s --threads 8 --pin-threads --wait-for-successors",
                    RECOVERY_CASES,
                    &mut add_result,
                ),
                Suite::Population => self.run_cases(
                    // One replica set of a cluster with 60 compute and 30 storage nodes.
                    "--population --players 3000000 --rate 150000 --scale-down 20 \
                     --storage-nodes 3 --compute-threads 1 --leaderboard-members 100000 \
                     --threads 2 --no-busy-poll --duration 65s --wait-for-successors",
                    POPULATION_CASES,
                    &mut add_result,
                ),
                Suite::Warming => self.run_cases(
                    // One replica set of a cluster with 60 compute and 30 storage nodes. Each group
                    // keeps one slot of the full size.
                    "--population --players 3000000 --slots 1638 --rate 150000 --scale-down 136 \
                     --storage-nodes 3 --disk-iops 3000 --node-memory 16GiB \
                     --scaled-env TERCET_SCRUB_RATE=20MB \
                     --scaled-env TERCET_MAX_RETAINED_WAL=4GiB --leaderboard-members 4000 \
                     --compute-threads 1 --threads 1 --no-busy-poll --duration 65s \
                     --wait-for-successors --measure-warmth",
                    WARMING_CASES,
                    &mut add_result,
                ),
                Suite::Launch => self.run_cases(
                    // A third of the time of a launch, and so a third of the data.
                    "--compute-nodes 3 --storage-nodes 3 --compute-threads 1 --rate 50000 \
                     --disk-iops 3000 --scale-down 10 --leaderboard-members 100000 --threads 3 \
                     --connections 150 --no-busy-poll --wait-for-successors --duration 11m \
                     --ramp 1@50s,10@350s,10@440s,1@470s --phase steady@0s \
                     --phase growth@20s --resize 9/6@20s --resize 15/6@110s --resize 21/12@180s \
                     --resize 30/12@250s --phase peak@350s --phase shrinking@440s \
                     --resize 3/3@470s --phase end@640s",
                    LAUNCH_CASES,
                    &mut add_result,
                ),
                Suite::Rebuild => self.run_cases(
                    // The load of one of ten replica sets at 1.5M operations per second, and 5% of its data.
                    "--measure-rebuild --population --players 150000 --rate 150000 --storage-nodes 3 \
                     --compute-threads 1 --leaderboard-members 100000 --threads 4 --duration 80s \
                     --env TERCET_MAX_RETAINED_WAL=256MiB",
                    REBUILD_CASES,
                    &mut add_result,
                ),
                Suite::Cold => self.run_cases(
                    "--measure-fetches --threads 8 --warmup 1s",
                    COLD_CASES,
                    &mut add_result,
                ),
                Suite::Takeover => {
                    self.run_cases("--rate 300000 --duration 8s", TAKEOVER_CASES, &mut add_result)
                }
                Suite::Latency => self.run_cases(
                    "--rate 300000 --duration 5m --zone-round-trip 1ms --threads 8 --pin-threads",
                    LATENCY_CASES,
                    &mut add_result,
                ),
                Suite::Overload => self.run_cases(
                    // The generator can offer ten times the capacity of one event loop.
                    "--surge 10 --duration 20s --compute-nodes 1 --storage-nodes 3 \
                     --compute-threads 1 --players 50000 --leaderboard-members 50000 --threads 5",
                    OVERLOAD_CASES,
                    &mut add_result,
                ),
                Suite::Throughput => {
                    self.run_cases("--duration 30s", THROUGHPUT_CASES, &mut add_result)
                }
                Suite::Leaderboard => self.run_cases(
                    "--players 1 --leaderboards 1 --compute-nodes 1 --storage-nodes 3 \
                     --compute-threads 8 --threads 12 --no-busy-poll",
                    LEADERBOARD_CASES,
                    &mut add_result,
                ),
                Suite::Memory => self.run_cases(
                    // Every system's jemalloc keeps the preload's freed buffers for 10 s.
                    "--compute-nodes 1 --connections 8 --warmup 12s --duration 1s",
                    MEMORY_CASES,
                    &mut add_result,
                ),
                Suite::Commands => commands::run_cases(self, &mut add_result),
            }?;
        }
        if !reports.is_empty() {
            self.publish_reports(&reports)?;
        }
        ensure!(failures.is_empty(), "{}", failures.join("\n"));
        ensure!(
            self.list || !reports.is_empty(),
            "--cases and --systems select nothing; see --list"
        );
        Ok(())
    }

    fn is_selected(&self, case_name: &str, system: System) -> bool {
        (self.cases.is_empty() || self.cases.iter().any(|filter| case_name.contains(filter)))
            && (self.systems.is_empty() || self.systems.contains(&system))
    }

    /// Returns `None` if cases are only listed.
    fn build_experiment(&self, label: &str, flags: &str) -> anyhow::Result<Option<Experiment>> {
        let flags =
            format!("{flags} {}", shlex::try_join(self.overrides.iter().map(String::as_str))?);
        let experiment = Experiment::parse_flags(&flags)?;
        if self.list {
            println!("{label}: {flags}");
        }
        Ok((!self.list).then_some(experiment))
    }

    fn run_cases(
        &self,
        common_flags: &str,
        cases: &[Case],
        add_result: &mut impl FnMut(String, anyhow::Result<Vec<Report>>),
    ) -> anyhow::Result<()> {
        for (name, systems, flags) in cases {
            for &system in systems.iter().filter(|&&system| self.is_selected(name, system)) {
                let label = format!("{name} {}", system.get_name());
                let run =
                    if self.suite == Suite::Memory { measure_memory } else { Experiment::run };
                if let Some(experiment) =
                    self.build_experiment(&label, &format!("{common_flags} {flags}"))?
                {
                    add_result(label, run(&experiment, system));
                }
            }
        }
        Ok(())
    }

    fn publish_reports(&self, reports: &[Report]) -> anyhow::Result<()> {
        let summary = if self.suite == Suite::Commands {
            commands::format_ratios(reports)
        } else {
            format_summary(reports)
        };
        println!("{}\n\n{summary}", format_reports(reports));
        std::fs::create_dir_all(&self.output_directory)?;
        let path = self.output_directory.join(format!("{:?}.svg", self.suite).to_lowercase());
        write_json(&path.with_extension("json"), &reports)?;
        match self.suite {
            Suite::Recovery | Suite::Population | Suite::Warming => draw_bars(
                reports,
                "recovery time, seconds",
                |report| report.measurements.get("recovery s").copied().unwrap_or(0.0),
                &path,
            ),
            Suite::Takeover => draw_bars(
                reports,
                "longest outage of a slot, seconds",
                |report| report.max_unavailability_seconds,
                &path,
            ),
            Suite::Latency | Suite::Launch | Suite::Cold | Suite::Overload => {
                let first_runs: Vec<_> =
                    group_by_label(reports).iter().map(|(_, runs)| runs[0].clone()).collect();
                draw_series(&first_runs, &path)
            }
            Suite::Memory => draw_bars(
                reports,
                "RSS of all processes, GB",
                |report| sum_usage(&report.usage).rss_bytes as f64 / 1e9,
                &path,
            ),
            _ => draw_bars(
                reports,
                "thousand operations per CPU-second",
                |report| report.get_operations_per_cpu_second() / 1e3,
                &path,
            ),
        }
    }
}

/// Measures the growth of the serving nodes' RSS per key, or per member if there is one key.
fn measure_memory(experiment: &Experiment, system: System) -> anyhow::Result<Vec<Report>> {
    let mut testbed = experiment.start_testbed(system)?;
    let role = if system == System::Tercet { "compute" } else { "primary" };
    let initial_bytes = testbed.get_monitor().sample_usage()[role].rss_bytes;
    experiment.preload(system, &*testbed)?;
    let mut report = experiment.measure(system, &mut *testbed)?;
    let workload = &experiment.workload;
    let item_count = match workload.keys.get() {
        _ if workload.commands.is_empty() => workload.players,
        1 => workload.members,
        _ => workload.keys,
    };
    let growth_bytes = report.usage[role].rss_bytes.saturating_sub(initial_bytes);
    report
        .measurements
        .insert("B/item".to_owned(), growth_bytes as f64 / f64::from(item_count.get()));
    report
        .measurements
        .insert("cluster GB".to_owned(), sum_usage(&report.usage).rss_bytes as f64 / 1e9);
    Ok(vec![report])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flags_of_every_case_are_valid() {
        for &suite in Suite::value_variants() {
            let (cases, systems, overrides, output_directory) = Default::default();
            let config = SuiteConfig {
                suite,
                cases,
                systems,
                repeat: 1,
                list: true,
                output_directory,
                overrides,
            };
            assert!(config.run().inspect_err(|error| println!("{error:#}")).is_ok(), "{suite:?}");
        }
    }
}
