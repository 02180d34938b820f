//! The commands and options that the differential test's servers lack.

use tercet_commands::Outcome;
use tercet_resp::Value;

use crate::TestSlot;

/// Each line has a random command and the reply of Redis, with `|` for the line ends. The replies
/// to `ACKED` are those of the development branch, which has fixed them.
const TRANSCRIPTS: [&str; 2] =
    [include_str!("redis-8.12-transcript.txt"), include_str!("redis-8.8-transcript.txt")];

#[test]
fn replies_equal_those_of_redis_8() {
    for transcript in TRANSCRIPTS {
        let mut slot = TestSlot::new();
        for (index, line) in transcript.lines().enumerate() {
            let (command, reply) = line.split_once(" => ").unwrap();
            let expected = Value::parse(reply.replace('|', "\r\n").as_bytes()).unwrap().unwrap().0;
            assert_eq!(slot.get_reply(command), expected, "line {}: {command}", index + 1);
        }
    }
}

#[test]
fn group_reader_claims_the_longest_idle_entries_before_new_ones() {
    let mut slot = TestSlot::new();
    for command in
        ["XGROUP CREATE s g 0 MKSTREAM", "XADD s 1-0 f v", "XADD s 2-0 f v", "XADD s 3-0 f v"]
    {
        slot.get_reply(command);
    }
    slot.get_reply("XREADGROUP GROUP g alice STREAMS s >");
    slot.now_ms += 10;
    for command in ["XCLAIM s g alice 0 1-0", "XDEL s 2-0", "XADD s 4-0 f v", "XADD s 5-0 f v"] {
        slot.get_reply(command);
    }
    slot.now_ms += 20;
    slot.assert_reply(
        "XREADGROUP GROUP g bob CLAIM 20 COUNT 3 NOACK STREAMS s >",
        r#"[["s", [["3-0", ["f", "v"], 30, 1], ["1-0", ["f", "v"], 20, 2], ["4-0", ["f", "v"], 0, 0]]]]"#,
    );
    slot.assert_reply("XPENDING s g - + 9 bob", r#"[["1-0", "bob", 0, 3], ["3-0", "bob", 0, 2]]"#);
    slot.assert_reply(
        "XREADGROUP GROUP g bob CLAIM 1 STREAMS s >",
        r#"[["s", [["5-0", ["f", "v"], 0, 0]]]]"#,
    );
    slot.now_ms += 5;
    let outcome = slot.execute_command("XREADGROUP GROUP g carol CLAIM 25 BLOCK 0 STREAMS s >").0;
    assert!(matches!(outcome, Outcome::WouldBlock(request) if request.retry_delay_ms == Some(20)));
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
fn sort_pattern_without_a_star_gives_nulls_in_its_own_slot() {
    let mut slot = TestSlot::new();
    slot.get_reply("RPUSH a 1 2");
    slot.get_reply("SET {a}name value");
    for pattern in ["{a}name", "a"] {
        let reply = slot.get_reply(&format!("SORT a GET {pattern}"));
        assert_eq!(
            reply.as_array(),
            Some(&[tercet_resp::Value::Null, tercet_resp::Value::Null][..])
        );
    }
    assert!(slot.get_reply("SORT a GET {b}name").as_error().unwrap().contains("denied"));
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
