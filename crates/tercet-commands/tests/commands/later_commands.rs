//! The commands and options that the differential test's servers lack.

use tercet_commands::Outcome;
use tercet_resp::Value;

use crate::TestSlot;

/// Each line has a random command and the reply of Redis 8.12, with `|` for the line ends.
const TRANSCRIPT: &str = include_str!("redis-8.12-transcript.txt");

#[test]
fn replies_equal_those_of_redis_8() {
    let mut slot = TestSlot::new();
    for (index, line) in TRANSCRIPT.lines().enumerate() {
        let (command, reply) = line.split_once(" => ").unwrap();
        let expected = Value::parse(reply.replace('|', "\r\n").as_bytes()).unwrap().unwrap().0;
        assert_eq!(slot.get_reply(command), expected, "line {}: {command}", index + 1);
    }
}

#[test]
fn moves_block_until_the_source_has_enough_elements() {
    let mut slot = TestSlot::new();
    for (command, write) in [
        ("BLMOVEM a b LEFT RIGHT 0 EXACTLY 2 BULK", "RPUSH a 1"),
        ("BLMOVEM a b LEFT RIGHT 0 EXACTLY 2 BULK", "RPUSH a 2"),
        ("BZMOVE y z MAX 0 COUNT 2", "ZADD y 1 a"),
    ] {
        assert!(matches!(slot.execute_command(command).0, Outcome::WouldBlock(_)), "{command}");
        slot.get_reply(write);
    }
    for (command, expected_count) in
        [("BLMOVEM a b LEFT RIGHT 0 EXACTLY 2 BULK", 2), ("BZMOVE y z MAX 0 COUNT 2", 1)]
    {
        assert_eq!(slot.get_reply(command).as_array().unwrap().len(), expected_count);
    }
    slot.assert_reply("EXISTS a y", "0");
}

#[test]
fn sort_reads_only_keys_of_its_own_slot() {
    let mut slot = TestSlot::new();
    for pattern in ["{b}*", "{a*}", "*{a}", "{}{a}*", "a*"] {
        for option in ["BY", "GET"] {
            let reply = slot.get_reply(&format!("SORT a {option} {pattern}"));
            assert!(reply.as_error().unwrap().contains("denied in Cluster mode"), "{pattern}");
        }
    }
}

#[test]
fn trimming_by_references_keeps_max_deleted_id() {
    for policy in ["DELREF", "ACKED"] {
        let mut slot = TestSlot::new();
        slot.assert_reply("XADD stream 5-1 field 1", "\"5-1\"");
        slot.assert_reply("XGROUP CREATE stream group $", "+OK");
        slot.assert_reply(&format!("XTRIM stream MAXLEN 0 {policy}"), "1");
        slot.assert_reply("XSETID stream 1-0", "+OK");
    }
}

#[test]
fn product_of_zero_and_infinity_is_zero_in_every_input() {
    let mut slot = TestSlot::new();
    slot.assert_reply("ZADD five 5 m", "1");
    for (score, weight) in [("inf", "0"), ("-inf", "0"), ("0", "inf"), ("0", "-inf")] {
        slot.get_reply(&format!("ZADD other {score} m"));
        for (aggregate, expected) in [("SUM", 5), ("MIN", 0), ("MAX", 5)] {
            for inputs in
                [format!("five other WEIGHTS 1 {weight}"), format!("other five WEIGHTS {weight} 1")]
            {
                for name in ["ZINTER", "ZUNION"] {
                    let operands = format!("2 {inputs} AGGREGATE {aggregate}");
                    let expected = format!(r#"["m", "{expected}"]"#);
                    slot.assert_reply(&format!("{name} {operands} WITHSCORES"), &expected);
                    slot.assert_reply(&format!("{name}STORE result {operands}"), "1");
                    slot.assert_reply("ZRANGE result 0 -1 WITHSCORES", &expected);
                }
            }
        }
    }
}
