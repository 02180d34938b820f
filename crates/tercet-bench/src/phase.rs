//! Named parts of a run, each with figures of its own.

use std::str::FromStr;

use anyhow::Context;
use serde::{Deserialize, Serialize};

use crate::report::{Report, Second, format_table};
use crate::statistics::{Outcomes, Summary};

/// `NAME@START`. A phase lasts until the next one starts.
#[derive(Clone, Debug)]
pub struct PhaseStart {
    name: String,
    second_index: usize,
}

impl FromStr for PhaseStart {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (name, start) =
            text.split_once('@').context("expected NAME@START, such as stalled@60s")?;
        let start = humantime::parse_duration(start)?;
        anyhow::ensure!(start.subsec_nanos() == 0, "START must be a whole number of seconds");
        Ok(Self { name: name.to_owned(), second_index: start.as_secs() as usize })
    }
}

/// The operations that completed during one phase.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Phase {
    pub name: String,
    pub seconds: std::ops::Range<usize>,
    pub all: Summary,
    pub unaffected: Summary,
    /// The highest per-second write p99 of the unaffected slots.
    pub worst_write_p99_ms: f64,
    /// The longest outage that began in the phase and was the longest of its slot.
    pub outage_seconds: f64,
    pub peak_rss_bytes: u64,
}

/// Omits the phases that start after the end of the run.
pub fn summarize_phases(starts: &[PhaseStart], report: &Report) -> Vec<Phase> {
    let summarize_phase = |&PhaseStart { ref name, second_index: start }| {
        let starts = starts.iter().map(|phase| phase.second_index);
        let end = starts.filter(|&index| index > start).fold(report.series.len(), usize::min);
        let series = report.series.get(start..end).filter(|series| !series.is_empty())?;
        let summarize = |get_outcomes: fn(&Second) -> &Outcomes| {
            let mut total = Outcomes::default();
            series.iter().for_each(|second| total.merge(get_outcomes(second)));
            total.summarize()
        };
        let outages = (report.outages.iter())
            .filter(|outage| (start..end).contains(&(outage.start_seconds as usize)));
        let write_p99s = series.iter().map(|second| second.unaffected.write.p99_ms);
        Some(Phase {
            name: name.clone(),
            seconds: start..end,
            all: summarize(|second| &second.outcomes),
            unaffected: summarize(|second| &second.unaffected_outcomes),
            worst_write_p99_ms: write_p99s.fold(0.0, f64::max),
            outage_seconds: outages.map(|outage| outage.duration_seconds).fold(0.0, f64::max),
            peak_rss_bytes: series.iter().map(|second| second.rss_bytes).max()?,
        })
    };
    starts.iter().filter_map(summarize_phase).collect()
}

pub fn format_phases(phases: &[Phase]) -> String {
    let format_summary = |summary: Summary| {
        [summary.read.to_string(), summary.write.to_string(), summary.failure_count.to_string()]
    };
    let has_affected_slots =
        phases.iter().any(|phase| phase.all.success_count != phase.unaffected.success_count);
    let mut header = vec!["phase", "seconds", "read ms", "write ms", "failed"];
    if has_affected_slots {
        header.extend(["unaffected read", "write", "failed"]);
    }
    header.extend(["worst second", "outage s", "RSS GB"]);
    let format_row = |phase: &Phase| {
        let mut row = vec![phase.name.clone(), format!("{:?}", phase.seconds)];
        row.extend(format_summary(phase.all));
        if has_affected_slots {
            row.extend(format_summary(phase.unaffected));
        }
        let figures =
            [phase.worst_write_p99_ms, phase.outage_seconds, phase.peak_rss_bytes as f64 / 1e9];
        row.extend(figures.map(|figure| format!("{figure:.2}")));
        row
    };
    format_table(&header, phases.iter().map(format_row).collect())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::report::Outage;

    #[test]
    fn phases_merge_the_histograms_of_their_seconds() {
        let build_second = |latency_ms| {
            let mut second = Second { rss_bytes: latency_ms, ..Second::default() };
            second.outcomes.writes.record(Duration::from_millis(latency_ms));
            second
        };
        let report = Report {
            series: [1, 9, 2, 3, 4].map(build_second).into(),
            outages: vec![Outage { slot: 0, start_seconds: 2.5, duration_seconds: 1.5 }],
            ..Report::default()
        };
        let starts = ["first@0s", "second@2s", "late@1m"].map(|text| text.parse().unwrap());
        let get_figures = |phase: Phase| {
            let max_ms = phase.all.write.max_ms.round();
            (phase.seconds, max_ms, phase.outage_seconds, phase.peak_rss_bytes)
        };
        let actual =
            Vec::from_iter(summarize_phases(&starts, &report).into_iter().map(get_figures));
        assert_eq!(actual, [(0..2, 9.0, 0.0, 9), (2..5, 4.0, 1.5, 4)]);
    }

    #[test]
    fn invalid_notation_is_refused() {
        for text in ["", "stalled", "stalled@", "stalled@1500ms"] {
            assert!(text.parse::<PhaseStart>().is_err(), "{text:?}");
        }
    }
}
