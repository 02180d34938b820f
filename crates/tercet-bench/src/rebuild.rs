//! How fast storage nodes copy and confirm replicas after the first fault of a run.

use std::time::{Duration, Instant};

use tercet_testkit::{Node, Role};

use crate::experiment::{Experiment, System};
use crate::phase::summarize_phases;
use crate::report::Report;
use crate::testbed::{ScheduleResult, Testbed, read_metrics};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const METRICS_TIMEOUT: Duration = Duration::from_secs(5);

/// The storage nodes' totals at one time.
struct Sample {
    offset: Duration,
    copied_bytes: f64,
    /// What the sources have read from their disks for snapshots.
    snapshot_read_bytes: f64,
    copying_slot_count: f64,
    unconfirmed_slot_count: f64,
}

type SlotCounter = fn(&Sample) -> f64;

fn take_sample(nodes: &[Node], start_time: Instant) -> Sample {
    let names = [
        "copied_bytes_total",
        "bulk_read_bytes_total{flow=\"Snapshot\"}",
        "learner_slots",
        "lagging_slots",
        "unconfirmed_slots",
    ]
    .map(|name| format!("tercet_storage_{name}"));
    // A node that is down counts as 0.
    let values = Vec::from_iter(
        nodes.iter().filter_map(|node| read_metrics(node, &names, METRICS_TIMEOUT).ok()),
    );
    let [copied_bytes, snapshot_read_bytes, learner_count, lagging_count, unconfirmed_slot_count] =
        std::array::from_fn(|index| values.iter().filter_map(|values| values[index]).sum::<f64>());
    Sample {
        offset: start_time.elapsed(),
        copied_bytes,
        snapshot_read_bytes,
        copying_slot_count: learner_count + lagging_count,
        unconfirmed_slot_count,
    }
}

/// From the sample before the first with such slots, to the one after the last or the end of the run.
fn find_period(samples: &[Sample], count_slots: SlotCounter) -> Option<[&Sample; 2]> {
    let matches = |sample: &Sample| count_slots(sample) > 0.0;
    let first = samples.iter().position(matches)?.saturating_sub(1);
    let last = (samples.iter().rposition(matches)? + 1).min(samples.len() - 1);
    Some([&samples[first], &samples[last]])
}

/// Runs one round, and adds the measurements and the phases to its report.
pub(crate) fn measure_round(
    experiment: &Experiment,
    testbed: &mut dyn Testbed,
) -> anyhow::Result<(Report, ScheduleResult)> {
    let mut nodes = testbed.get_nodes().to_vec();
    nodes.retain(|node| node.role == Role::Storage);
    let fault_offset = experiment.faults.iter().map(|fault| fault.start).min().unwrap_or_default();
    let mut samples = Vec::new();
    let (mut report, schedule) =
        experiment.measure_round(System::Tercet, testbed, |start_time| {
            std::thread::sleep(
                (start_time + fault_offset).saturating_duration_since(Instant::now()),
            );
            while start_time.elapsed() < experiment.load.duration {
                samples.push(take_sample(&nodes, start_time));
                std::thread::sleep(SAMPLE_INTERVAL);
            }
            Ok(Vec::new())
        })?;
    // The nodes of a zone have equal shares.
    let node_bytes = experiment.workload.count_live_bytes() as f64 * 3.0 / nodes.len() as f64;
    report.add_measurements([("node GB", node_bytes / 1e9)]);
    let mut starts = vec![("healthy", 0), ("fault", fault_offset.as_secs())];
    let steps: [(_, SlotCounter); 2] = [
        ("copy", |sample| sample.copying_slot_count),
        ("confirmation", |sample| sample.unconfirmed_slot_count),
    ];
    let mut samples = &samples[..];
    for (name, count_slots) in steps {
        let Some([start, end]) = find_period(samples, count_slots) else { continue };
        samples = &samples[samples.partition_point(|sample| sample.offset < end.offset)..];
        let seconds = (end.offset - start.offset).as_secs_f64();
        let figures = [
            ("s", seconds),
            ("end after the fault s", end.offset.saturating_sub(fault_offset).as_secs_f64()),
            ("received GB", (end.copied_bytes - start.copied_bytes) / 1e9),
            ("read GB", (end.snapshot_read_bytes - start.snapshot_read_bytes) / 1e9),
            ("unfinished slots", count_slots(end)),
        ];
        (report.measurements)
            .extend(figures.map(|(unit, figure)| (format!("{name} {unit}"), figure)));
        starts.extend([(name, start.offset.as_secs()), ("after", end.offset.as_secs() + 1)]);
    }
    let starts = starts.iter().map(|(name, second)| format!("{name}@{second}s").parse());
    report.phases = summarize_phases(&starts.collect::<Result<Vec<_>, _>>()?, &report);
    Ok((report, schedule))
}
