//! The encodings of public types. A crate with private ones has its own `golden_tests` module.

mod coverage;
mod effects;
mod rules;

use tercet_cluster::{Topology, TopologyDelta, message as controller, status};
use tercet_log::message as log;
use tercet_net::{Preamble, Service};
use tercet_scripting::Libraries;

use crate::Golden;

#[test]
fn golden_handshake() {
    let preamble = Preamble {
        service: Service::Raft,
        zone: "a".into(),
        address: "b:1".into(),
        cluster_id: 7,
        target_address: "c:2".into(),
    };
    let mut bytes = preamble.encode();
    // The versions change with a release.
    bytes[4..6].fill(0);
    let golden = Golden::default().add_message::<Preamble>("preamble");
    golden.add_bytes("handshake", &bytes).check_file("handshake");
}

#[test]
fn golden_log_messages() {
    Golden::default()
        .add_message::<log::WriterMessage>("writer")
        .add_message::<log::ReplicaMessage>("replica")
        .add_message::<log::LeaseRequest>("lease request")
        .add_message::<log::LeaseGrant>("lease grant")
        .add_message::<log::ReadRequest>("read request")
        .add_message::<log::ReadResponse>("read response")
        .add_message::<log::IndexProbe>("index probe")
        .add_message::<log::IndexAnswer>("index answer")
        .check_file("log-messages");
}

#[test]
fn golden_controller_messages() {
    Golden::default()
        .add_message::<controller::Hello>("hello")
        .add_message::<controller::ClockReport>("clock report")
        .add_message::<controller::ClientMessage>("client")
        .add_message::<controller::ServerMessage>("server")
        .add_message::<Topology>("snapshot payload")
        .add_message::<TopologyDelta>("delta payload")
        .add_message::<status::ControllerStatus>("controller row")
        .add_message::<status::ComputeStatus>("compute row")
        .add_message::<status::StorageStatus>("storage row")
        .add_message::<status::RangeStatus>("range row")
        .add_message::<status::BackupStatus>("backup status")
        .add_message::<tercet_cluster::ReadReplicaListing>("read replica listing")
        .add_message::<tercet_cluster::SlotLimit>("slot limit")
        .add_message::<tercet_cluster::DiskInventory>("disk inventory")
        .check_file("controller-messages");
}

#[test]
fn golden_function_libraries() {
    Golden::default()
        .add_stored::<Libraries>("libraries")
        .add_bytes("no libraries", &Libraries::default().encode())
        .check_file("function-libraries");
}
