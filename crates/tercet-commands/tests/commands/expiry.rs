use crate::TestSlot;

#[test]
fn read_of_expired_key_logs_its_deletion() {
    let mut slot = TestSlot::new();
    slot.assert_reply("SET key value PX 1500", "+OK");
    slot.assert_reply("TTL key", "2");
    slot.now_ms += 1;
    slot.assert_reply("TTL key", "1");
    slot.assert_reply("PTTL key", "1499");
    slot.now_ms += 1500;
    slot.assert_reply("GET key", "null");
    assert_eq!(slot.get_event_names(), ["expired", "keymiss"]);
    assert!(!slot.effects.is_empty());
}

#[test]
fn hash_is_deleted_when_its_last_field_expires() {
    let mut slot = TestSlot::new();
    slot.assert_reply("HSETEX hash PX 100 FIELDS 2 a 1 b 2", "1");
    slot.assert_reply("HPEXPIRE hash 300 GT FIELDS 2 b c", "[1, -2]");
    slot.now_ms += 200;
    slot.assert_reply("HINCRBY hash b 1", "3");
    slot.assert_reply("HPTTL hash FIELDS 2 a b", "[-2, 100]");
    slot.now_ms += 200;
    slot.assert_reply("HDEL hash b", "0");
    assert_eq!(slot.get_event_names(), ["hexpired", "del"]);
}

#[test]
fn automatic_stream_ids_increase_when_the_clock_goes_back() {
    let mut slot = TestSlot::new();
    for (now_ms, expected) in
        [(1000, "1000-0"), (1000, "1000-1"), (900, "1000-2"), (1001, "1001-0")]
    {
        slot.now_ms = now_ms;
        assert_eq!(slot.get_reply("XADD s * f v"), expected.into());
    }
}

#[test]
fn claim_requires_the_minimum_idle_time() {
    let mut slot = TestSlot::new();
    for command in ["XADD s 1 f v", "XGROUP CREATE s g 0", "XREADGROUP GROUP g a STREAMS s >"] {
        assert_eq!(slot.get_reply(command).as_error(), None);
    }
    slot.now_ms += 50;
    slot.assert_reply("XPENDING s g - + 9", r#"[["1-0", "a", 50, 1]]"#);
    slot.assert_reply("XCLAIM s g b 51 1", "[]");
    slot.assert_reply("XAUTOCLAIM s g b 50 0 JUSTID", r#"["0-0", ["1-0"], []]"#);
    slot.now_ms += 7;
    slot.assert_reply("XPENDING s g IDLE 7 - + 9", r#"[["1-0", "b", 7, 1]]"#);
    slot.assert_reply("XREADGROUP GROUP g a STREAMS s >", "null");
    let consumers = slot.get_reply("XINFO CONSUMERS s g");
    let expected = r#"["name", "a", "pending", 0, "idle", 0, "inactive", 57]"#;
    assert_eq!(format!("{:?}", consumers.as_array().unwrap()[0]), expected);
}

#[test]
fn write_reports_the_absent_keys_that_it_reads() {
    for (command, expected_count) in [
        ("GETDEL a", 1),
        ("GETEX a", 1),
        ("GETSET a 1", 1),
        ("SET a 1 GET", 1),
        ("SET a 1", 0),
        ("INCR a", 0),
        ("COPY {t}a {t}b", 1),
        ("SUNIONSTORE {t}a {t}b {t}c", 2),
    ] {
        let mut slot = TestSlot::new();
        slot.get_reply(command);
        let miss_count = slot.get_event_names().iter().filter(|&&name| name == "keymiss").count();
        assert_eq!(miss_count, expected_count, "{command}");
    }
}
