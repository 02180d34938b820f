use std::collections::BTreeSet;

use tercet_resp::Value;

use crate::TestSlot;

fn create_set(member_count: i64) -> TestSlot {
    let mut slot = TestSlot::new();
    (0..member_count).for_each(|member| slot.assert_reply(&format!("SADD set {member}"), "1"));
    slot
}

fn parse_members(reply: &Value) -> BTreeSet<i64> {
    reply.as_array().unwrap().iter().map(|member| member.as_integer().unwrap()).collect()
}

#[test]
fn spop_returns_each_member_once() {
    let (mut slot, mut popped) = (create_set(1000), BTreeSet::new());
    for (count, expected_total) in [(100, 100), (800, 900), (500, 1000)] {
        popped.extend(parse_members(&slot.get_reply(&format!("SPOP set {count}"))));
        assert_eq!(popped.len(), expected_total);
    }
    assert_eq!(popped, (0..1000).collect());
    slot.assert_reply("EXISTS set", "0");
}

#[test]
fn repeated_sampling_reaches_every_member() {
    for member_count in [10, 1000] {
        let reply = create_set(member_count).get_reply("SRANDMEMBER set -100000");
        assert_eq!(parse_members(&reply), (0..member_count).collect());
    }
}

#[test]
fn sscan_visits_every_member_over_several_calls() {
    let (mut slot, mut members) = (create_set(5000), BTreeSet::new());
    let (mut cursor, mut call_count) = ("0".to_owned(), 0);
    while cursor != "0" || call_count == 0 {
        let reply = slot.get_reply(&format!("SSCAN set {cursor} COUNT 50"));
        cursor = reply.as_array().unwrap()[0].as_str().unwrap().to_owned();
        members.extend(parse_members(&reply.as_array().unwrap()[1]));
        call_count += 1;
    }
    assert!(call_count > 1);
    assert_eq!(members, (0..5000).collect());
}
