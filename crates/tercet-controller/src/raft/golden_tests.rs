//! What controllers send each other and store. An update of openraft must not change it.

use openraft::raft::{SnapshotResponse, StreamAppendResult, TransferLeaderResponse, VoteResponse};
use tercet_golden::Golden;

use super::admission::LogSummary;
use super::database::{FORMAT, HardState, Provenance};
use super::{Entry, PeerHealth, PeerRequest, SnapshotData, SnapshotMeta, TypeConfig};

#[test]
fn golden_raft() {
    Golden::default()
        .add_message::<PeerRequest>("request")
        .add_message::<LogSummary>("log summary")
        .add_message::<PeerHealth>("health")
        .add_message::<StreamAppendResult<TypeConfig>>("append response")
        .add_message::<VoteResponse<TypeConfig>>("vote response")
        .add_message::<SnapshotResponse<TypeConfig>>("snapshot response")
        .add_message::<TransferLeaderResponse<TypeConfig>>("transfer response")
        .add_stored::<HardState>("hard state")
        .add_stored::<Provenance>("provenance")
        .add_stored::<Entry>("entry")
        .add_stored::<(SnapshotMeta, SnapshotData)>("snapshot")
        .add_bytes("format", FORMAT.as_bytes())
        .add_bytes("member ID", &super::compute_member_id("host:1").to_le_bytes())
        .check_file("raft");
}
