//! The result of a run, as JSON and as a table.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use serde::{Deserialize, Serialize};

use crate::phase::{Phase, format_phases};
use crate::recovery::Timeline;
use crate::resources::{UsageByRole, sum_usage};
use crate::statistics::{Latencies, Outcomes, Summary};
use crate::traffic::ZoneFigures;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub label: String,
    pub seed: u64,
    /// The end of the warm-up, from which all other times are offsets.
    #[serde(default)]
    pub start_time_utc: Option<SystemTime>,
    pub duration_seconds: f64,
    pub summary: Summary,
    pub outcomes: Outcomes,
    /// The subset of `outcomes` on slots whose owner was not the target of a fault.
    pub unaffected_outcomes: Outcomes,
    #[serde(default)]
    pub affected_timeline: Timeline,
    #[serde(default)]
    pub unaffected_timeline: Timeline,
    /// How late the generator itself was for each intended send time.
    pub generator_lag: Latencies,
    /// Reads of unaffected slots, without their wait in the generator for a free connection.
    #[serde(default)]
    pub unaffected_round_trips: Latencies,
    #[serde(default)]
    pub zones: ZoneFigures,
    /// The share of the generator machine's non-idle CPU time that its hypervisor withheld.
    #[serde(default)]
    pub steal_percent: f64,
    pub max_unavailability_seconds: f64,
    /// The longest outage of each slot, if it lasted at least 50 ms.
    pub outages: Vec<Outage>,
    /// Counters cover the measured interval. RSS is from the sample with the highest total.
    pub usage: UsageByRole,
    pub series: Vec<Second>,
    #[serde(default)]
    pub phases: Vec<Phase>,
    /// Figures that are specific to the experiment. Each name ends with its unit.
    pub measurements: BTreeMap<String, f64>,
    /// The first few wrong answers and unexpected errors.
    pub error_samples: Vec<String>,
}

/// An interval during which a slot had a request outstanding and answered none successfully.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Outage {
    pub slot: u16,
    pub start_seconds: f64,
    pub duration_seconds: f64,
}

impl Outage {
    pub fn get_end_seconds(&self) -> f64 {
        self.start_seconds + self.duration_seconds
    }

    /// Adds an outage of the same slot that another generator saw. If they overlap, the slot's
    /// outage ended with the first answer to either generator. Otherwise the longer one remains.
    fn merge(&mut self, other: Self) {
        let end_seconds = self.get_end_seconds().min(other.get_end_seconds());
        if self.start_seconds.max(other.start_seconds) < end_seconds {
            self.start_seconds = self.start_seconds.min(other.start_seconds);
            self.duration_seconds = end_seconds - self.start_seconds;
        } else if other.duration_seconds > self.duration_seconds {
            *self = other;
        }
    }
}

/// The operations that completed during one second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    pub all: Summary,
    pub unaffected: Summary,
    pub cpu_seconds: f64,
    pub rss_bytes: u64,
    /// The histograms behind `all` and `unaffected`, from which phases are summarized.
    #[serde(default)]
    pub outcomes: Outcomes,
    #[serde(default)]
    pub unaffected_outcomes: Outcomes,
}

impl Report {
    pub fn get_throughput(&self) -> f64 {
        self.summary.success_count as f64 / self.duration_seconds
    }

    pub fn get_operations_per_cpu_second(&self) -> f64 {
        self.summary.success_count as f64 / sum_usage(&self.usage).cpu_seconds
    }

    pub fn add_measurements(
        &mut self,
        measurements: impl IntoIterator<Item = (&'static str, f64)>,
    ) {
        let measurements = measurements.into_iter().map(|(name, value)| (name.to_owned(), value));
        self.measurements.extend(measurements);
    }

    /// Returns the offset of `time` from the end of the warm-up.
    pub fn get_offset(&self, time: SystemTime) -> anyhow::Result<Duration> {
        let start_time = self.start_time_utc.context("the report has no start_time_utc")?;
        let offset = time.duration_since(start_time).ok();
        offset.filter(|offset| offset.as_secs_f64() < self.duration_seconds).with_context(|| {
            let [time, start_time] = [time, start_time].map(humantime::format_rfc3339_millis);
            format!("{time} is not within the {} s from {start_time}", self.duration_seconds)
        })
    }

    /// Returns the highest per-second `get_value` of the unaffected slots.
    fn get_worst_second(&self, get_value: fn(&Summary) -> f64) -> f64 {
        self.series.iter().map(|second| get_value(&second.unaffected)).fold(0.0, f64::max)
    }

    /// Makes the offsets relative to `start_time`, which is not after the report's own start.
    fn move_start(&mut self, start_time: SystemTime) {
        let own_time = self.start_time_utc.replace(start_time).unwrap_or(start_time);
        let delay = own_time.duration_since(start_time).unwrap_or_default();
        self.affected_timeline.shift(delay);
        self.unaffected_timeline.shift(delay);
        self.outages.iter_mut().for_each(|outage| outage.start_seconds += delay.as_secs_f64());
        let second_count = delay.as_secs_f64().round() as usize;
        self.series.splice(0..0, std::iter::repeat_n(Second::default(), second_count));
    }

    /// Adds the report of a generator that ran at the same time.
    pub fn merge(&mut self, mut other: Self) {
        if let Some(start_time) = self.start_time_utc.into_iter().chain(other.start_time_utc).min()
        {
            self.move_start(start_time);
            other.move_start(start_time);
        }
        self.affected_timeline.merge(&other.affected_timeline);
        self.unaffected_timeline.merge(&other.unaffected_timeline);
        self.duration_seconds = self.duration_seconds.max(other.duration_seconds);
        self.outcomes.merge(&other.outcomes);
        self.unaffected_outcomes.merge(&other.unaffected_outcomes);
        self.summary = self.outcomes.summarize();
        self.generator_lag.merge(&other.generator_lag);
        self.unaffected_round_trips.merge(&other.unaffected_round_trips);
        self.zones.merge(&other.zones);
        let mut outages = BTreeMap::<u16, Outage>::new();
        for outage in self.outages.drain(..).chain(other.outages) {
            outages.entry(outage.slot).and_modify(|known| known.merge(outage)).or_insert(outage);
        }
        self.outages = outages.into_values().collect();
        // Short outages are not listed.
        let durations = self.outages.iter().map(|outage| outage.duration_seconds);
        self.max_unavailability_seconds = (durations.reduce(f64::max))
            .unwrap_or(self.max_unavailability_seconds.max(other.max_unavailability_seconds));
        self.steal_percent = self.steal_percent.max(other.steal_percent);
        for (role, usage) in other.usage {
            self.usage.entry(role).or_default().add(&usage);
        }
        self.series.resize(self.series.len().max(other.series.len()), Second::default());
        for (second, other_second) in self.series.iter_mut().zip(other.series) {
            second.outcomes.merge(&other_second.outcomes);
            second.unaffected_outcomes.merge(&other_second.unaffected_outcomes);
            second.all = second.outcomes.summarize();
            second.unaffected = second.unaffected_outcomes.summarize();
            second.cpu_seconds += other_second.cpu_seconds;
            second.rss_bytes += other_second.rss_bytes;
        }
        self.error_samples.extend(other.error_samples);
    }

    /// Returns the figures that [`format_reports`] omits.
    pub fn format_details(&self) -> String {
        let mut lines = vec![format!(
            "{}: seed {}, generator lag {} ms, failures {:?}, retries {:?}, slots with an outage {}",
            self.label,
            self.seed,
            self.generator_lag.get_percentiles(),
            self.outcomes.failure_counts,
            self.outcomes.retry_counts,
            self.outages.len(),
        )];
        lines.extend(self.usage.iter().map(|(role, usage)| {
            let disk_writes =
                usage.get_disk_bytes().map_or("unavailable".to_owned(), |(_, bytes)| {
                    format!("{:.1} MB/s", bytes / 1e6 / self.duration_seconds)
                });
            format!(
                "  {role}: {:.2} cores, RSS {:.2} GB, disk writes {disk_writes}",
                usage.cpu_seconds / self.duration_seconds,
                usage.rss_bytes as f64 / 1e9,
            )
        }));
        lines.extend(self.zones.format_lines(self.summary.success_count));
        lines.extend(self.error_samples.iter().map(|sample| format!("  error: {sample}")));
        lines.extend((!self.phases.is_empty()).then(|| format_phases(&self.phases)));
        lines.join("\n")
    }
}

/// Returns a table with one row per report. Latencies are p50/p99/p99.9.
pub fn format_reports(reports: &[Report]) -> String {
    type Column = (&'static str, fn(&Report) -> String);
    let mut columns: Vec<Column> = vec![
        ("run", |report| report.label.clone()),
        ("kops/s", |report| format!("{:.1}", report.get_throughput() / 1e3)),
        ("read ms", |report| report.summary.read.to_string()),
        ("write ms", |report| report.summary.write.to_string()),
        ("failed", |report| report.summary.failure_count.to_string()),
        ("wrong", |report| report.summary.wrong_answer_count.to_string()),
        ("outage s", |report| format!("{:.3}", report.max_unavailability_seconds)),
        ("steal %", |report| format!("{:.1}", report.steal_percent)),
    ];
    if reports.iter().any(|report| !report.usage.is_empty()) {
        columns.extend::<[Column; 2]>([
            ("kops/CPU-s", |report| format!("{:.1}", report.get_operations_per_cpu_second() / 1e3)),
            ("RSS GB", |report| format!("{:.2}", sum_usage(&report.usage).rss_bytes as f64 / 1e9)),
        ]);
    }
    if reports
        .iter()
        .any(|report| report.unaffected_outcomes.success_count != report.outcomes.success_count)
    {
        columns.extend::<[Column; 3]>([
            ("unaffected read", |report| report.unaffected_outcomes.summarize().read.to_string()),
            ("write", |report| report.unaffected_outcomes.summarize().write.to_string()),
            ("failed", |report| report.unaffected_outcomes.summarize().failure_count.to_string()),
        ]);
    }
    let header: Vec<&str> = columns.iter().map(|column| column.0).collect();
    let format_row = |report| columns.iter().map(|column| column.1(report)).collect();
    format_table(&header, reports.iter().map(format_row).collect())
}

/// A name, its decimal places, and its value, of which lower is better.
type Figure = (&'static str, usize, fn(&Report) -> f64);

const COMMON_FIGURES: [Figure; 7] = [
    ("read p50 ms", 2, |report| report.summary.read.p50_ms),
    ("read p99 ms", 2, |report| report.summary.read.p99_ms),
    ("write p99 ms", 2, |report| report.summary.write.p99_ms),
    ("failed", 0, |report| report.summary.failure_count as f64),
    ("CPU us/op", 1, |report| 1e6 / report.get_operations_per_cpu_second()),
    ("RSS GB", 2, |report| sum_usage(&report.usage).rss_bytes as f64 / 1e9),
    ("steal %", 1, |report| report.steal_percent),
];

/// Returns a table of `median (worst)` for each label, then a line of all figures for each label.
pub fn format_summary(reports: &[Report]) -> String {
    let mut rows = Vec::new();
    let mut measurement_lines = String::new();
    for (label, runs) in group_by_label(reports) {
        let summarize =
            |precision: usize, is_higher_better: bool, get_value: &dyn Fn(&Report) -> f64| {
                let mut values: Vec<f64> = runs.iter().map(|report| get_value(report)).collect();
                values.sort_by(|left, right| {
                    if is_higher_better { right.total_cmp(left) } else { left.total_cmp(right) }
                });
                match values[..] {
                    [.., _, worst] => {
                        format!("{:.precision$} ({worst:.precision$})", values[values.len() / 2])
                    }
                    _ => format!("{:.precision$}", values[0]),
                }
            };
        let get_unaffected = |report: &Report| report.unaffected_outcomes.summarize();
        rows.push(vec![
            label.to_owned(),
            summarize(0, true, &|report| report.get_throughput() / 1e3),
            summarize(1, true, &|report| report.get_operations_per_cpu_second() / 1e3),
            summarize(2, false, &|report| report.max_unavailability_seconds),
            summarize(2, false, &|report| get_unaffected(report).read.p99_ms),
            summarize(2, false, &|report| report.unaffected_round_trips.get_percentiles().p99_ms),
            summarize(2, false, &|report| get_unaffected(report).write.p99_ms),
            format!(
                "{:.1}/{:.1}",
                get_median(&runs, |report| report.get_worst_second(|summary| summary.read.p99_ms)),
                get_median(&runs, |report| report.get_worst_second(|summary| summary.write.p99_ms))
            ),
            runs.iter().map(|report| get_unaffected(report).failure_count).sum::<u64>().to_string(),
            summarize(0, false, &|report| report.steal_percent),
        ]);
        let format_measurement = |name: &String| {
            format!(
                "{name} {}",
                summarize(2, false, &|report| report
                    .measurements
                    .get(name)
                    .copied()
                    .unwrap_or(f64::NAN))
            )
        };
        let mut figures: Vec<_> = runs[0].measurements.keys().map(format_measurement).collect();
        if !runs[0].zones.bytes.is_empty() {
            let bytes = summarize(0, false, &|report| {
                report.zones.bytes.values().sum::<u64>() as f64
                    / report.summary.success_count as f64
            });
            figures.push(format!("B/op across zones {bytes}"));
        }
        let throughput = summarize(1, true, &|report| report.get_throughput() / 1e3);
        figures.push(format!("kops/s {throughput}"));
        figures.extend(COMMON_FIGURES.iter().map(|(name, precision, get_value)| {
            format!("{name} {}", summarize(*precision, false, get_value))
        }));
        measurement_lines += &format!("\n{label}: {}", figures.join(", "));
    }
    let header = [
        "median (worst)",
        "kops/s",
        "kops/CPU-s",
        "outage s",
        "read p99*",
        "once sent*",
        "write p99*",
        "worst second*",
        "failed*",
        "steal %",
    ];
    format!("{}\n* unaffected slots; latency in ms{measurement_lines}", format_table(&header, rows))
}

/// Returns the lower median of `get_value` over `runs`.
pub fn get_median(runs: &[&Report], get_value: fn(&Report) -> f64) -> f64 {
    let mut values: Vec<f64> = runs.iter().copied().map(get_value).collect();
    values.sort_by(f64::total_cmp);
    values[(values.len() - 1) / 2]
}

/// Groups `reports` in the order of each label's first appearance.
pub fn group_by_label(reports: &[Report]) -> Vec<(&str, Vec<&Report>)> {
    let mut groups: Vec<(&str, Vec<&Report>)> = Vec::new();
    for report in reports {
        match groups.iter_mut().find(|group| group.0 == report.label) {
            Some(group) => group.1.push(report),
            None => groups.push((&report.label, vec![report])),
        }
    }
    groups
}

/// Returns an aligned Markdown table.
pub fn format_table(header: &[&str], mut rows: Vec<Vec<String>>) -> String {
    rows.insert(0, header.iter().map(|&name| name.to_owned()).collect());
    let get_width = |index: usize| rows.iter().map(|row| row[index].len()).max().unwrap_or(0);
    let widths: Vec<usize> = (0..header.len()).map(get_width).collect();
    rows.insert(1, widths.iter().map(|&width| "-".repeat(width)).collect());
    let format_row = |row: &Vec<String>| {
        let cells: Vec<_> =
            row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        format!("|{}|", cells.join("|"))
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

pub fn write_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    std::fs::write(path, serde_json::to_vec(value)?)
        .with_context(|| format!("cannot write {path:?}"))
}

pub fn read_reports(path: &Path) -> anyhow::Result<Vec<Report>> {
    let json = std::fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
    serde_json::from_slice(&json).with_context(|| format!("{path:?} is not a list of reports"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_outage_ends_with_the_first_answer_to_any_generator() {
        let build_report = |outages: [(f64, f64); 2]| {
            let build_outage = |(slot, (start_seconds, duration_seconds))| Outage {
                slot,
                start_seconds,
                duration_seconds,
            };
            Report { outages: (0..).zip(outages).map(build_outage).collect(), ..Report::default() }
        };
        let mut report = build_report([(1.0, 4.0), (1.0, 0.5)]);
        report.merge(build_report([(2.0, 1.0), (2.0, 1.5)]));
        let durations = Vec::from_iter(report.outages.iter().map(|outage| outage.duration_seconds));
        assert_eq!((durations, report.max_unavailability_seconds), (vec![2.0, 1.5], 2.0));
    }
}
