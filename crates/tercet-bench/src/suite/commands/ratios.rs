//! The ratios of Tercet's throughput to its peers'.

use std::collections::BTreeMap;

use crate::report::{Report, format_table, get_median, group_by_label};

const PRINTED_RATIO_COUNT: usize = 25;

/// Median operations per second. The faster peer counts.
pub(super) struct Comparison<'a> {
    pub name: &'a str,
    throughputs: [f64; 2],
    pub ratio: f64,
}

/// Returns the cases that ran on Tercet and on a peer, by ascending ratio.
pub(super) fn compare_cases(reports: &[Report]) -> Vec<Comparison<'_>> {
    let mut throughputs = BTreeMap::<&str, [f64; 2]>::new();
    for (label, runs) in group_by_label(reports) {
        let (name, system_name) = label.split_once(' ').unwrap_or_default();
        let best = &mut throughputs.entry(name).or_default()[usize::from(system_name != "tercet")];
        *best = best.max(get_median(&runs, Report::get_throughput));
    }
    let mut cases: Vec<_> = (throughputs.into_iter())
        .map(|(name, throughputs @ [tercet, peer])| Comparison {
            name,
            throughputs,
            ratio: tercet / peer,
        })
        .filter(|case| case.ratio.is_normal())
        .collect();
    cases.sort_by(|left, right| left.ratio.total_cmp(&right.ratio));
    cases
}

/// Returns a table of the lowest ratios, and one that summarizes each family.
pub fn format_ratios(reports: &[Report]) -> String {
    let cases = compare_cases(reports);
    let format_case = |case: &Comparison| {
        let [tercet, peer] = case.throughputs.map(|throughput| format!("{:.1}", throughput / 1e3));
        vec![case.name.to_owned(), tercet, peer, format!("{:.2}", case.ratio)]
    };
    let mut groups = BTreeMap::<&str, Vec<f64>>::new();
    for case in &cases {
        // The prefixes are `read` or `write`, and that with the family.
        for (length, _) in case.name.match_indices('/').take(2) {
            groups.entry(&case.name[..length]).or_default().push(case.ratio);
        }
    }
    let format_group = |(name, ratios): (&str, Vec<f64>)| {
        vec![
            name.to_owned(),
            format!("{:.2} ({:.2})", ratios[(ratios.len() - 1) / 2], ratios[0]),
            format!("{} of {}", ratios.partition_point(|&ratio| ratio < 1.0), ratios.len()),
        ]
    };
    format!(
        "{}\n\n{}",
        format_table(
            &["lowest ratios, kops/s", "tercet", "peer", "ratio"],
            cases.iter().take(PRINTED_RATIO_COUNT).map(format_case).collect()
        ),
        format_table(
            &["family", "median (lowest) ratio", "slower cases"],
            groups.into_iter().map(format_group).collect()
        ),
    )
}
