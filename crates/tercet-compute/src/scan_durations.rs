//! How long before its first call to this node a client's SCAN of the cluster may have begun.
//!
//! A client may scan one node after another, so that depends on how long the other nodes take.
//! Each node reports its slow scans in the controllers' metadata, which outlives its process. A
//! duration is rounded up to a *level*, and each level has a key with the minute of its last report.

use std::sync::LazyLock;

use tercet_cluster::{CLUSTER_KEY_PREFIX, ControllerError, Topology};
use tercet_controller_client::ControllerClient;
use tokio::sync::watch;

use crate::follower_ports::PORT_REUSE_DELAY;
use crate::metadata_encoding::{decode_value, encode_value};

/// The total time in which a client scans no node, from its reading of the list of nodes on.
const MAX_IDLE_MINUTES: u32 = 30;
const _: () = assert!(PORT_REUSE_DELAY.as_secs() >= 60 * MAX_IDLE_MINUTES as u64);
/// The limit of level 0, which is not reported. A cursor's start can be 3 minutes early.
const BASE_DURATION_MINUTES: u32 = 8;
/// Its limit exceeds the age of any cursor.
const MAX_LEVEL: u32 = 12;

/// One node's part of a scan of `level` takes less than this.
fn get_limit_minutes(level: u32) -> u32 {
    BASE_DURATION_MINUTES << level
}

/// By level. Each SCAN reads all of them.
static KEYS: LazyLock<Vec<String>> = LazyLock::new(|| {
    (0..=MAX_LEVEL).map(|level| format!("{CLUSTER_KEY_PREFIX}scan-duration/{level}")).collect()
});

/// Returns the revision and the Unix minute of the last report.
fn read_report(topology: &Topology, level: u32) -> Option<(u64, u32)> {
    let entry = topology.metadata.get(&KEYS[level as usize])?;
    Some((entry.revision, decode_value(&entry.value).ok()?))
}

/// Returns the earliest Unix minute at which a client can have read its list of nodes, if it makes
/// its first call to this node at `start_minute`.
pub(crate) fn find_earliest_start(topology: &Topology, start_minute: u32) -> u32 {
    let other_node_count = topology.compute_nodes.len().saturating_sub(1).max(1) as u32;
    let get_start = |level| {
        start_minute.saturating_sub(MAX_IDLE_MINUTES + other_node_count * get_limit_minutes(level))
    };
    let is_recent = |&level: &u32| {
        // A report is renewed only after its limit.
        read_report(topology, level)
            .is_some_and(|(_, minute)| minute + get_limit_minutes(level) >= get_start(level))
    };
    get_start((1..=MAX_LEVEL).rfind(is_recent).unwrap_or(0))
}

/// By level, the last Unix minute in which this process has answered such a scan.
#[derive(Default)]
pub(crate) struct ScanDurations(watch::Sender<[u32; MAX_LEVEL as usize + 1]>);

impl ScanDurations {
    pub fn record_call(&self, start_minute: u32, now_minute: u32) {
        let duration_minutes = now_minute.saturating_sub(start_minute);
        let level = (0..MAX_LEVEL).find(|&level| duration_minutes < get_limit_minutes(level));
        let level = level.unwrap_or(MAX_LEVEL) as usize;
        if level > 0 {
            self.0.send_if_modified(|minutes| {
                std::mem::replace(&mut minutes[level], now_minute) != now_minute
            });
        }
    }

    pub async fn run_reports(&self, controller: &ControllerClient) {
        let mut receiver = self.0.subscribe();
        loop {
            let minutes = *receiver.borrow_and_update();
            for (level, minute) in (0..).zip(minutes) {
                let (revision, reported_minute) =
                    read_report(&controller.get_topology(), level).unzip();
                if minute > reported_minute.unwrap_or(0) + get_limit_minutes(level) {
                    let value = Some(encode_value(&minute).into());
                    // A mismatch means that another node has just reported this level.
                    let result = controller
                        .swap_metadata(KEYS[level as usize].clone(), revision, value)
                        .await;
                    if let Err(error @ ControllerError::MetadataTooLarge { .. }) = result {
                        tracing::warn!(%error, level, "cannot report a slow SCAN");
                    }
                }
            }
            receiver.changed().await.expect("`self` has the sender");
        }
    }
}
