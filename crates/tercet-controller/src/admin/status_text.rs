//! The text form of `tercet status`.

use std::time::{Duration, UNIX_EPOCH};

use bytesize::ByteSize;
use tercet_cluster::{CertificateKind, ClusterStatus, ReaderPosition};
use tercet_log::SLOT_COUNT;
use tercet_net::clock::read_wall_clock_ms;

pub fn format_status(status: &ClusterStatus) -> String {
    let summary = format!(
        "Cluster {} is {}: {} of {SLOT_COUNT} slots are served.",
        status.cluster_id, status.condition, status.slot_counts.serving
    );
    let controllers = status.controllers.iter().map(|node| {
        let is_leader = node.address == status.leader_address;
        let state = if is_leader { "leader" } else { node.state.as_str() };
        [
            node.address.clone(),
            node.zone.clone(),
            state.to_owned(),
            node.lag_entry_count.to_string(),
        ]
    });
    let compute_nodes = status.compute_nodes.iter().map(|node| {
        [
            node.address.clone(),
            node.zone.clone(),
            node.state.as_str().to_owned(),
            node.id.to_string(),
            node.slot_count.to_string(),
            node.operations_per_second.to_string(),
            format_usage(node.used_memory_bytes, node.max_memory_bytes),
            format_milliseconds(node.quorum_round_trip_ms),
            format_milliseconds(node.commit_latency_ms),
            format_milliseconds(node.commit_latency_p99_ms),
        ]
    });
    let storage_nodes = status.storage_nodes.iter().map(|node| {
        [
            node.address.clone(),
            node.zone.clone(),
            node.state.as_str().to_owned(),
            node.id.to_string(),
            node.slot_count.to_string(),
            node.lagging_slot_count.to_string(),
            format_usage(node.disk_used_bytes, node.disk_total_bytes),
            format_milliseconds(node.round_trip_ms),
            format_milliseconds(node.wal_write_ms),
        ]
    });
    let readers = (status.iter_readers(read_wall_clock_ms())).map(|(name, advance_time_ms)| {
        [name.clone(), format!("{} ago", format_age(advance_time_ms))]
    });
    let hot_slots = status.hot_slots.iter().map(|load| {
        [
            load.slot.to_string(),
            load.operations_per_second.to_string(),
            ByteSize(load.memory_bytes).to_string(),
        ]
    });
    let format_keys = |title, loads: &[tercet_cluster::KeyLoad]| {
        let rows = loads.iter().map(|load| {
            [
                load.key.clone(),
                load.slot.to_string(),
                load.operations_per_second.to_string(),
                ByteSize(load.memory_bytes).to_string(),
            ]
        });
        format_table([title, "SLOT", "OPS/S", "MEMORY"], rows)
    };
    let sections = [
        Some(summary),
        status.write_refusal.clone(),
        Some(match &status.upgrade {
            Some(upgrade) => {
                format!("The cluster version is {}. {upgrade}", status.cluster_version)
            }
            None => format!("The cluster version is {}.", status.cluster_version),
        }),
        Some(status.backup.map_or("No backup has been made.".to_owned(), describe_backup)),
        describe_certificates(status),
        status.has_read_replicas.then(|| describe_read_replicas(status)),
        (status.excess_hot_key_count > 0).then(|| {
            let count = status.excess_hot_key_count;
            format!("Hot keys that do not fit in their successors' --max-memory: {count}.")
        }),
        status.are_moves_frozen.then(|| super::FROZEN_NOTICE.to_owned()),
        format_list("Problems:", &status.problems),
        describe_stalled_readers(status, read_wall_clock_ms()),
        format_list("In progress:", &status.activities),
        format_table(["CONTROLLER", "ZONE", "STATE", "LOG LAG"], controllers),
        format_table(
            [
                "COMPUTE NODE",
                "ZONE",
                "STATE",
                "ID",
                "SLOTS",
                "OPS/S",
                "MEMORY",
                "ROUND TRIP",
                "COMMIT",
                "COMMIT P99",
            ],
            compute_nodes,
        ),
        format_table(
            [
                "STORAGE NODE",
                "ZONE",
                "STATE",
                "ID",
                "SLOTS",
                "LAGGING",
                "DISK",
                "ROUND TRIP",
                "WAL WRITE",
            ],
            storage_nodes,
        ),
        format_table(["LOG READER", "LAST ADVANCE"], readers),
        format_table(["HOT SLOT", "OPS/S", "MEMORY"], hot_slots),
        format_keys("HOT KEY", &status.hot_keys),
        format_keys("LARGE KEY", &status.large_keys),
    ];
    Vec::from_iter(sections.into_iter().flatten()).join("\n\n")
}

fn format_age(time_ms: u64) -> humantime::FormattedDuration {
    let age_ms = read_wall_clock_ms().saturating_sub(time_ms);
    humantime::format_duration(Duration::from_secs(age_ms / 1000))
}

fn describe_backup(backup: tercet_cluster::status::BackupStatus) -> String {
    let age = format_age(backup.restorable_time_ms);
    let kind = if backup.is_continuous { "continuous" } else { "last" };
    format!("The {kind} backup has all writes until {age} ago.")
}

fn describe_stalled_readers(status: &ClusterStatus, now_ms: u64) -> Option<String> {
    let timeout = ReaderPosition::STALL_TIMEOUT;
    let readers = status.iter_readers(now_ms).filter(|&(_, advance_time_ms)| {
        Duration::from_millis(now_ms.saturating_sub(advance_time_ms)) >= timeout
    });
    let names = Vec::from_iter(readers.map(|(name, _)| name.clone()));
    format_list(&format!("Log readers that have not advanced for {timeout:?}:"), &names)
}

fn describe_read_replicas(status: &ClusterStatus) -> String {
    let pairs = status.list_missing_read_replicas().into_iter();
    let lines = Vec::from_iter(
        pairs.map(|(node, primary)| format!("{} for {}", node.address, primary.address)),
    );
    format_list(
        "Read replicas that are not listed, because they are loading, slow, down or out of ports:",
        &lines,
    )
    .unwrap_or_else(|| "All read replicas are listed.".to_owned())
}

fn describe_certificates(status: &ClusterStatus) -> Option<String> {
    let sentences = Vec::from_iter(CertificateKind::ALL.into_iter().filter_map(|kind| {
        let time = UNIX_EPOCH + Duration::from_millis(status.find_expiry_time_ms(kind)?);
        let time = humantime::format_rfc3339_seconds(time);
        Some(format!("The earliest expiry of a {} certificate is {time}.", kind.as_str()))
    }));
    (!sentences.is_empty()).then(|| sentences.join(" "))
}

fn format_usage(used_bytes: u64, total_bytes: u64) -> String {
    match (used_bytes, total_bytes) {
        (0, 0) => "-".to_owned(),
        (_, 0) => ByteSize(used_bytes).to_string(),
        _ => format!("{} of {}", ByteSize(used_bytes), ByteSize(total_bytes)),
    }
}

fn format_milliseconds(milliseconds: Option<f64>) -> String {
    milliseconds.map_or("-".to_owned(), |milliseconds| format!("{milliseconds:.2} ms"))
}

fn format_list(heading: &str, items: &[String]) -> Option<String> {
    (!items.is_empty()).then(|| format!("{heading}\n  {}", items.join("\n  ")))
}

fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> Option<String> {
    let rows: Vec<_> = [header.map(str::to_owned)].into_iter().chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let lines = rows.iter().map(|row| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}"));
        Vec::from_iter(cells).join("  ").trim_end().to_owned()
    });
    (rows.len() > 1).then(|| Vec::from_iter(lines).join("\n"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn status_names_the_readers_that_do_not_advance() {
        let (mut status, now_ms) = (ClusterStatus::default(), read_wall_clock_ms());
        for (name, advance_time_ms) in [("current", u64::MAX), ("stalled", now_ms - 60_000)] {
            let position =
                ReaderPosition { advance_count: 1, report_time_ms: now_ms, advance_time_ms };
            status.readers.insert(name.to_owned(), position);
        }
        assert!(format_status(&status).contains("have not advanced for 60s:\n  stalled\n\n"));
    }
}
