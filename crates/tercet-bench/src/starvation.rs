//! Nodes that lose half of their CPU time, and the late requests and moves that follow.

use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use rustix::process::Signal;

use crate::experiment::{Experiment, System};
use crate::recovery::compute_late_percent;
use crate::report::Report;
use crate::resources::read_usage;
use crate::takeover_steps::list_events;
use crate::testbed::{
    LimitedProcess, ScheduleResult, TercetCluster, Testbed, select_nodes, signal_process_trees,
};

const PERIOD: Duration = Duration::from_millis(100);
/// From the end of the warm-up. A quota is derived from the CPU time that its node uses until then.
const START_OFFSET: Duration = Duration::from_secs(5);
const REACTION_TIME: Duration = Duration::from_secs(10);
/// Handoffs that start within this time of the previous one belong to its round.
const MAX_ROUND_GAP: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Starvation {
    /// A cgroup quota, per 100 ms, of half of the CPU time that the node has used. Requires root
    Quota,
    /// SIGSTOP for 50 ms out of every 100 ms, whatever the node's load
    Pauses,
}

/// Measures the experiment while the nodes of `selector` are starved.
pub(crate) fn measure_round(
    experiment: &Experiment,
    testbed: &mut TercetCluster,
    selector: &str,
) -> anyhow::Result<(Report, ScheduleResult)> {
    let indexes = select_nodes(testbed, selector)?;
    let nodes = Vec::from_iter(indexes.iter().map(|&index| testbed.get_nodes()[index].clone()));
    let pids = Vec::from_iter(nodes.iter().map(|node| node.pid));
    let mut fault_time = SystemTime::now();
    let (mut report, schedule) =
        experiment.measure_round(System::Tercet, testbed, |start_time| {
            fault_time = SystemTime::now() + (start_time + START_OFFSET - Instant::now());
            let end_time = start_time + experiment.load.duration;
            match experiment.starvation {
                Starvation::Quota => apply_quotas(&pids, start_time, end_time),
                Starvation::Pauses => Ok(repeat_pauses(&pids, start_time, end_time)),
            }
        })?;
    let reaction_offset = START_OFFSET + REACTION_TIME;
    let periods = [
        ("late % before", Duration::ZERO..START_OFFSET),
        ("late % in 10 s", START_OFFSET..reaction_offset),
        ("late % after 10 s", reaction_offset..experiment.load.duration),
    ];
    let percents = periods.map(|(name, offsets)| (name, compute_late_percent(&report, offsets)));
    report.add_measurements(percents);
    report.add_measurements(measure_moves(&testbed.read_logs(), fault_time));
    let owners = testbed.get_endpoint().read_slot_map()?.into_iter();
    let owners = owners.filter(|owner| nodes.iter().any(|node| node.address == owner.address));
    report.add_measurements([("kept slots", owners.flat_map(|owner| owner.slots).count() as f64)]);
    Ok((report, schedule))
}

fn sleep_until(time: Instant) {
    std::thread::sleep(time.saturating_duration_since(Instant::now()));
}

fn apply_quotas(
    pids: &[u32],
    start_time: Instant,
    end_time: Instant,
) -> anyhow::Result<Vec<(&'static str, f64)>> {
    let read_cpu_seconds = |time| {
        sleep_until(time);
        let seconds = pids.iter().map(|&pid| Some(read_usage(pid)?.cpu_seconds));
        seconds.collect::<Option<Vec<_>>>().context("a node of --starve has ended")
    };
    let samples = read_cpu_seconds(start_time)?.into_iter();
    let (mut processes, mut core_sum) = (Vec::new(), 0.0);
    for (&pid, (old, new)) in
        pids.iter().zip(samples.zip(read_cpu_seconds(start_time + START_OFFSET)?))
    {
        let core_count = (new - old) / START_OFFSET.as_secs_f64() / 2.0;
        processes.push(LimitedProcess::limit_cpu_time(pid, PERIOD.mul_f64(core_count), PERIOD)?);
        core_sum += core_count;
    }
    sleep_until(end_time);
    Ok(vec![("quota cores", core_sum / pids.len() as f64)])
}

fn repeat_pauses(pids: &[u32], start_time: Instant, end_time: Instant) -> Vec<(&'static str, f64)> {
    let mut time = start_time + START_OFFSET;
    while time < end_time {
        for signal in [Signal::STOP, Signal::CONT] {
            sleep_until(time);
            signal_process_trees(pids.iter().copied(), signal);
            time += PERIOD / 2;
        }
    }
    Vec::new()
}

fn measure_moves(logs: &[String], fault_time: SystemTime) -> Vec<(&'static str, f64)> {
    let events = list_events(logs, fault_time);
    let find_offsets = |text| {
        let matching = events.iter().filter(|(_, message)| message.contains(text));
        Vec::from_iter(BTreeSet::from_iter(matching.map(|&(offset, _)| offset)))
    };
    let handoffs = find_offsets("StartHandoff");
    let round_count =
        handoffs.chunk_by(|&earlier, &later| later - earlier <= MAX_ROUND_GAP).count();
    let mut measurements = vec![
        ("rounds of moves", round_count as f64),
        ("takeovers", find_offsets("taking slots over").len() as f64),
    ];
    let moves = find_offsets("serving slots");
    measurements.extend(moves.first().map(|offset| ("first move s", offset.as_secs_f64())));
    measurements.extend(moves.last().map(|offset| ("last move s", offset.as_secs_f64())));
    measurements
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handoffs_that_start_together_are_one_round() {
        let log = "2027-01-31T12:00:09.000000Z  INFO proposing command=StartHandoff\n\
                   2027-01-31T12:00:14.000000Z  INFO proposing command=StartHandoff\n\
                   2027-01-31T12:00:14.100000Z  INFO proposing command=StartHandoff\n\
                   2027-01-31T12:00:14.500000Z  INFO serving slots\n\
                   2027-01-31T12:00:18.000000Z  INFO proposing command=StartHandoff\n\
                   2027-01-31T12:00:18.250000Z  INFO serving slots";
        let fault_time = humantime::parse_rfc3339("2027-01-31T12:00:10Z").unwrap();
        assert_eq!(
            measure_moves(&[log.to_owned()], fault_time),
            [
                ("rounds of moves", 2.0),
                ("takeovers", 0.0),
                ("first move s", 4.5),
                ("last move s", 8.25)
            ]
        );
    }
}
