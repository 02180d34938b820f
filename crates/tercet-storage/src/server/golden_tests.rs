use tercet_golden::Golden;

use super::control::ControlRequest;
use crate::node::SlotDigest;

#[test]
fn golden_storage_control() {
    Golden::default()
        .add_message::<ControlRequest>("request")
        .add_message::<Option<SlotDigest>>("digest response")
        .add_message::<Vec<Option<u64>>>("sums of digests")
        .check_file("storage-control");
}
