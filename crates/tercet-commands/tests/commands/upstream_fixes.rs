//! Bugs of the differential test's servers that their later releases have fixed.

use tercet_commands::{KeyFlags, resolve_command};

use crate::{TestSlot, split_arguments};

fn create_slot(commands: &[&str]) -> TestSlot {
    let mut slot = TestSlot::new();
    for command in commands {
        assert!(slot.get_reply(command).as_error().is_none(), "{command}");
    }
    slot
}

#[test]
fn empty_score_bound_is_an_error() {
    let mut slot = create_slot(&["ZADD z 1 a"]);
    for command in ["ZCOUNT z ( 5", "ZRANGEBYSCORE z  5", "ZREMRANGEBYSCORE z 0 ("] {
        slot.assert_reply(command, "-ERR min or max is not a float");
    }
}

#[test]
fn score_that_is_no_geohash_has_no_position() {
    let mut slot = create_slot(&["ZADD g -5 negative 1e30 large 7 valid"]);
    slot.assert_reply("GEOHASH g negative large", "[null, null]");
    slot.assert_reply("GEODIST g valid large", "null");
    let expected = "-ERR could not decode requested zset member";
    slot.assert_reply("GEOSEARCH g FROMMEMBER negative BYRADIUS 1 m", expected);
}

#[test]
fn stream_id_with_a_negative_part_is_an_error() {
    let expected = "-ERR Invalid stream ID specified as stream command argument";
    TestSlot::new().assert_reply("XADD s 1--9223372036854775809 f v", expected);
}

#[test]
fn overflowing_ttl_of_restore_is_an_error() {
    let expected = "-ERR invalid expire time in 'restore' command";
    TestSlot::new().assert_reply("RESTORE k 9223372036854775807 payload", expected);
}

#[test]
fn hgetex_declares_that_it_changes_its_key() {
    let arguments = split_arguments("HGETEX k PXAT 1 FIELDS 1 f");
    let mut keys = resolve_command(&arguments).unwrap().get_keys_with_flags(&arguments);
    assert!(keys.next().unwrap().1.contains(KeyFlags::UPDATE));
}

#[test]
fn group_has_read_at_most_the_added_entries() {
    let mut slot = create_slot(&["XADD s 1-0 f v", "XADD s 2-0 f v", "XADD s 3-0 f v"]);
    for (command, expected) in [
        ("XGROUP CREATE s g 1-0 ENTRIESREAD 1", r#""entries-read", 1, "lag", 2"#),
        ("XGROUP SETID s g 3-0 ENTRIESREAD 50", r#""entries-read", 3, "lag", 0"#),
        ("XTRIM s MAXLEN 1", r#""entries-read", 3, "lag", 0"#),
        ("XSETID s 3-0 ENTRIESADDED 1", r#""entries-read", 1, "lag", 0"#),
    ] {
        slot.get_reply(command);
        let groups = format!("{:?}", slot.get_reply("XINFO GROUPS s"));
        assert!(groups.contains(expected), "{command}: {groups}");
    }
}

#[test]
fn absent_entry_is_not_reported_as_referenced() {
    let mut slot = create_slot(&[
        "XADD s 1-0 f v",
        "XGROUP CREATE s g1 0",
        "XGROUP CREATE s g2 0",
        "XREADGROUP GROUP g1 c STREAMS s >",
        "XDEL s 1-0",
    ]);
    slot.assert_reply("XDELEX s ACKED IDS 1 5-0", "[-1]");
    slot.assert_reply("XACKDEL s g1 ACKED IDS 1 1-0", "[1]");
}

#[test]
fn claiming_reader_removes_deleted_pending_entries() {
    let mut slot = create_slot(&[
        "XADD s 1-0 f v",
        "XGROUP CREATE s g 0",
        "XREADGROUP GROUP g alice STREAMS s >",
        "XDEL s 1-0",
        "XREADGROUP GROUP g bob CLAIM 0 STREAMS s >",
    ]);
    slot.assert_reply("XPENDING s g - + 9", "[]");
}
