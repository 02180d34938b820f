//! Runs many scenarios on clusters side by side, and adds up their results.

use std::collections::BTreeMap;
use std::fmt;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

use tercet_bench::testbed::FaultKind;

use crate::record::RecordConfig;
use crate::runner::run_scenario;
use crate::scenario::Scenario;

#[derive(Clone, Debug, clap::Args)]
pub struct BatchConfig {
    /// Clusters that run at the same time [default: a quarter of the cores]
    #[arg(long)]
    pub clusters: Option<NonZeroUsize>,

    /// The tercet binary [default: the one beside this program]
    #[arg(long, value_name = "PATH")]
    pub binary: Option<PathBuf>,

    #[command(flatten)]
    pub record: RecordConfig,
}

#[derive(Debug, Default)]
pub struct Totals {
    pub run_count: u64,
    pub failed_names: Vec<String>,
    pub fault_counts: BTreeMap<FaultKind, u64>,
    pub operation_count: u64,
    pub write_count: u64,
    pub max_unavailability: Duration,
}

impl Totals {
    pub fn get_fault_count(&self) -> u64 {
        self.fault_counts.values().sum()
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            run_count,
            failed_names,
            fault_counts,
            operation_count,
            write_count,
            max_unavailability,
        } = self;
        writeln!(formatter, "faults: {fault_counts:?}")?;
        write!(
            formatter,
            "{run_count} runs, {} faults, {operation_count} operations checked ({write_count} writes), \
             longest gap {max_unavailability:.2?}, {} failed {failed_names:?}",
            self.get_fault_count(),
            failed_names.len(),
        )
    }
}

/// Runs the scenarios that `get_next_scenario` returns, and prints each result.
pub fn run_batch(
    config: &BatchConfig,
    get_next_scenario: impl FnMut(&Totals) -> Option<Scenario> + Send,
) -> Totals {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let cluster_count = config.clusters.map_or((core_count / 4).max(1), usize::from);
    let (totals, source) = (Mutex::new(Totals::default()), Mutex::new(get_next_scenario));
    let take_scenario = || source.lock().unwrap()(&totals.lock().unwrap());
    std::thread::scope(|scope| {
        for _ in 0..cluster_count {
            scope.spawn(|| {
                while let Some(scenario) = take_scenario() {
                    run_and_count(config, scenario, &totals);
                }
            });
        }
    });
    totals.into_inner().unwrap()
}

fn run_and_count(config: &BatchConfig, scenario: Scenario, totals: &Mutex<Totals>) {
    let result = run_scenario(&scenario, &config.record, config.binary.as_deref());
    let mut totals = totals.lock().unwrap();
    totals.run_count += 1;
    match &result {
        Ok(result) => {
            println!("{result}");
            result
                .completed_faults
                .iter()
                .for_each(|&kind| *totals.fault_counts.entry(kind).or_default() += 1);
            totals.operation_count += result.verdict.success_count;
            totals.write_count += result.verdict.acknowledged_write_count;
            totals.max_unavailability =
                totals.max_unavailability.max(result.verdict.max_unavailability);
        }
        Err(error) => println!("FAIL {}: {error:#}", scenario.name),
    }
    if !result.is_ok_and(|result| result.has_passed()) {
        totals.failed_names.push(scenario.name);
    }
}
