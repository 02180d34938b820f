use tercet_golden::Golden;

use super::recovery::Identity;

#[test]
fn golden_disk_identity() {
    Golden::default().add_message::<Identity>("identity").check_file("disk-identity");
}
