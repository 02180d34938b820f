//! Metrics, computed for each scrape. Only the leader exports those of the whole cluster.

use std::fmt;
use std::sync::Arc;

use openraft::async_runtime::WatchReceiver;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use tercet_cluster::status::NodeState;
use tercet_cluster::{CertificateKind, CertificateState, ClusterStatus};

use crate::Controller;

pub struct ControllerCollector(pub Arc<Controller>);

impl fmt::Debug for ControllerCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ControllerCollector")
    }
}

impl Collector for ControllerCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let node = &self.0.node;
        let leader = self.0.leader.borrow().clone();
        let term = node.get_raft().map_or(0, |raft| raft.metrics().borrow_watched().current_term);
        let session_count = leader.as_ref().map_or(0, |leader| leader.get_session_count());
        let version = node.history.borrow().topology.version;
        for (name, help, value) in [
            ("is_leader", "1 on the leader", u64::from(leader.is_some())),
            ("term", "Raft term, which increases with each election", term),
            ("topology_version", "Version of the applied topology", version),
            ("sessions", "Connected nodes and admin commands", session_count as u64),
        ] {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }
        let Some(leader) = leader else { return Ok(()) };

        let metrics = &leader.metrics;
        for (name, help, counter) in [
            ("takeover_slots", "Slots reassigned after a failure", &metrics.takeover_slot_count),
            ("handoff_slots", "Slots for which a handoff started", &metrics.handoff_slot_count),
        ] {
            let metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            counter.encode(metric)?;
        }
        let (name, help) = ("commit_duration_seconds", "Time to commit and apply a Raft entry");
        metrics.commit_durations.encode(encoder.encode_descriptor(
            name,
            help,
            None,
            MetricType::Histogram,
        )?)?;
        encode_status(&leader.get_status(), &mut encoder)
    }
}

fn encode_status(status: &ClusterStatus, encoder: &mut DescriptorEncoder) -> fmt::Result {
    let backup = status.backup.unwrap_or_default();
    let readers = status.iter_readers(tercet_net::clock::read_wall_clock_ms());
    let advance_times_ms = Vec::from_iter(readers.map(|(_, time_ms)| time_ms));
    for (name, help, value) in [
        (
            "backup_restorable_timestamp_seconds",
            "Time until which the backup has all writes; 0 without one",
            backup.restorable_time_ms / 1000,
        ),
        (
            "backup_is_continuous",
            "1 if the last report came from backup --continuous",
            backup.is_continuous.into(),
        ),
        ("backup_stored_bytes", "Size of the current backup", backup.stored_bytes),
        ("backup_gaps", "Gaps in the archived log", backup.gap_count),
        ("log_readers", "Named positions that retain the log", advance_times_ms.len() as u64),
        (
            "log_reader_advance_timestamp_seconds",
            "Oldest time of a named position's last advance; 0 without one",
            advance_times_ms.iter().min().map_or(0, |time_ms| time_ms / 1000),
        ),
        ("cluster_version", "Raised by tercet finalize-upgrade", status.cluster_version.0.into()),
        (
            "upgrade_pending",
            "1 while a node supports a higher cluster version",
            status.upgrade.is_some().into(),
        ),
        ("moves_frozen", "1 after tercet freeze-moves", status.are_moves_frozen.into()),
        (
            "replica_recovery_pending",
            "1 while starting storage nodes wait for tercet recover-replicas",
            status.is_recovering_replicas.into(),
        ),
        (
            "copy_blocked",
            "1 while a storage node that should get slots lacks room or reaches no peer",
            status.is_copy_blocked.into(),
        ),
        (
            "crashing_slots",
            "Slots that are quarantined after a command crashed a compute node, or were in the last hour",
            status.quarantines.len() as u64,
        ),
        (
            "cold_large_keys",
            "Large keys that successors have yet to load",
            status.cold_large_key_count,
        ),
    ] {
        encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
    }

    encode_certificates(status, encoder)?;

    let counts = status.slot_counts;
    let help = "Slots by state; under_replicated and the in_ states overlap the others";
    let mut slots = encoder.encode_descriptor("slots", help, None, MetricType::Gauge)?;
    for (state, count) in [
        ("serving", counts.serving),
        ("claiming", counts.claiming),
        ("without_owner", counts.without_owner),
        ("without_quorum", counts.without_quorum),
        ("under_replicated", counts.under_replicated),
        ("in_handoff", counts.in_handoff),
        ("in_replica_change", counts.in_replica_change),
    ] {
        slots.encode_family(&[("state", state)])?.encode_gauge(&(count as u64))?;
    }

    let mut nodes =
        encoder.encode_descriptor("nodes", "Nodes by role and state", None, MetricType::Gauge)?;
    for (role, states) in [
        ("compute", Vec::from_iter(status.compute_nodes.iter().map(|node| node.state))),
        ("storage", Vec::from_iter(status.storage_nodes.iter().map(|node| node.state))),
        ("controller", Vec::from_iter(status.controllers.iter().map(|node| node.state))),
    ] {
        for state in NodeState::ALL {
            let count = states.iter().filter(|&&other| other == state).count() as u64;
            nodes
                .encode_family(&[("node_role", role), ("state", state.as_str())])?
                .encode_gauge(&count)?;
        }
    }
    Ok(())
}

fn encode_certificates(status: &ClusterStatus, encoder: &mut DescriptorEncoder) -> fmt::Result {
    let name = "certificate_expiry_timestamp_seconds";
    let help = "Earliest expiry among the nodes' certificates of a kind; 0 without one";
    let mut times = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
    for kind in CertificateKind::ALL {
        let time = status.find_expiry_time_ms(kind).unwrap_or(0) / 1000;
        times.encode_family(&[("kind", kind.as_str())])?.encode_gauge(&time)?;
    }

    let help = "Nodes by the kind and state of their certificates";
    let mut counts = encoder.encode_descriptor("certificates", help, None, MetricType::Gauge)?;
    for kind in CertificateKind::ALL {
        for state in CertificateState::ALL {
            let certificates = (status.iter_certificates())
                .filter(|(_, certificate)| certificate.kind == kind && certificate.state == state);
            counts
                .encode_family(&[("kind", kind.as_str()), ("state", state.as_str())])?
                .encode_gauge(&(certificates.count() as u64))?;
        }
    }
    Ok(())
}
