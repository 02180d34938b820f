//! Goodput while the offered load is a multiple of the capacity, and the time to recover from that.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::time::Duration;

use crate::experiment::{Experiment, FAULT_RUN_TIMEOUT, System};
use crate::generator::Surge;
use crate::recovery::{find_last_late_offset, sum_late_seconds_before};
use crate::report::Report;
use crate::testbed::{ScheduleResult, Testbed};

const CAPACITY_DURATION: Duration = Duration::from_secs(4);
/// Enough to saturate a node. More would lower its throughput, and so flatter the goodput.
const CAPACITY_CONNECTIONS_PER_NODE: usize = 500;
/// The load outside the surge, as a share of the capacity.
const NORMAL_UTILIZATION: f64 = 0.5;
const SURGE_START_SECOND: usize = 2;

/// Measures the capacity in a closed loop, and then offers `factor` times as much for half of the run.
pub(crate) fn measure_round(
    experiment: &Experiment,
    system: System,
    testbed: &mut dyn Testbed,
    factor: f64,
) -> anyhow::Result<(Report, ScheduleResult)> {
    let mut closed_loop = experiment.clone();
    let connection_count = CAPACITY_CONNECTIONS_PER_NODE * usize::from(experiment.compute_nodes);
    let load = &mut closed_loop.load;
    (load.duration, load.timeout) = (CAPACITY_DURATION, None);
    load.connections = load.connections.min(NonZeroUsize::try_from(connection_count)?);
    let capacity = closed_loop.measure(system, testbed)?.get_throughput();

    let mut open_loop = experiment.clone();
    let load = &mut open_loop.load;
    let second_count = (load.duration.as_secs() as usize / 2).max(1);
    let seconds = SURGE_START_SECOND..SURGE_START_SECOND + second_count;
    load.rate = ((capacity * NORMAL_UTILIZATION) as u64).max(1);
    load.surge = Some(Surge { rate: capacity * factor, offsets: convert_seconds(&seconds) });
    load.timeout.get_or_insert(FAULT_RUN_TIMEOUT);
    let (mut report, schedule) = open_loop.measure_round(system, testbed, |_| Ok(Vec::new()))?;
    report.add_measurements(summarize_surge(&report, seconds, capacity));
    Ok((report, schedule))
}

fn convert_seconds(seconds: &Range<usize>) -> Range<Duration> {
    Duration::from_secs(seconds.start as u64)..Duration::from_secs(seconds.end as u64)
}

fn summarize_surge(
    report: &Report,
    seconds: Range<usize>,
    capacity: f64,
) -> Vec<(&'static str, f64)> {
    let offsets = convert_seconds(&seconds);
    let series = report.series.iter().take(seconds.end).skip(seconds.start);
    let percentages = series.map(|second| second.all.success_count as f64 / capacity * 100.0);
    vec![
        ("capacity kops/s", capacity / 1e3),
        ("goodput %", percentages.clone().sum::<f64>() / seconds.len() as f64),
        ("goodput in the worst second %", percentages.reduce(f64::min).unwrap_or(0.0)),
        ("normal after s", find_last_late_offset(report).saturating_sub(offsets.end).as_secs_f64()),
        ("late before the surge s", sum_late_seconds_before(report, offsets.start)),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recovery::Completion;
    use crate::report::Second;

    #[test]
    fn goodput_covers_the_surge_and_recovery_ends_with_the_last_late_window() {
        let mut report = Report::default();
        for success_count in [50, 50, 90, 70, 60, 50] {
            let mut second = Second::default();
            second.all.success_count = success_count;
            report.series.push(second);
        }
        for (offset_ms, completion) in
            [(3000, Completion::Failed), (4420, Completion::Late), (5000, Completion::OnTime)]
        {
            report.unaffected_timeline.record(Duration::from_millis(offset_ms), completion);
        }
        let figures = summarize_surge(&report, 2..4, 100.0).into_iter().map(|figure| figure.1);
        assert_eq!(Vec::from_iter(figures), [0.1, 80.0, 70.0, 0.45, 0.0]);
    }
}
