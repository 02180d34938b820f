use tercet_commands::{Outcome, matches_glob};

use crate::TestSlot;

#[test]
fn refuses_requests_past_a_limit_without_effects() {
    let mut slot = TestSlot::new();
    slot.assert_reply("SADD set a", "1");
    slot.assert_reply("SETRANGE long 20000 a", "20001");
    for command in [
        "SETRANGE key 536870912 a",
        "SETRANGE key 9223372036854775807 a",
        "SETBIT key 4294967296 1",
        "BITFIELD key SET i64 #9223372036854775807 1",
        "BITFIELD key SET i64 4294967295 1",
        "SRANDMEMBER set -16777217",
        "LCS long long",
        "HSETEX hash PXAT 9007199254740992 FIELDS 1 a b",
    ] {
        assert_eq!(slot.execute_command(command).0, Outcome::Failed, "{command}");
        assert_eq!(slot.effects, b"", "{command}");
    }
}

#[test]
fn geo_commands_accept_any_sorted_set() {
    let mut slot = TestSlot::new();
    slot.assert_reply("ZADD key inf a -inf b -5 c 1e300 d 1e19 e", "5");
    for command in [
        "GEOPOS key a b c d e",
        "GEOHASH key a b c d e",
        "GEODIST key a c",
        "GEOSEARCH key FROMMEMBER e BYRADIUS inf m",
    ] {
        assert_eq!(slot.execute_command(command).0, Outcome::Succeeded, "{command}");
    }
}

#[test]
fn glob_with_many_wildcards_does_not_backtrack_exponentially() {
    let (pattern, text) = ("a*".repeat(1000) + "b", "a".repeat(5000));
    assert!(!matches_glob(pattern.as_bytes(), text.as_bytes()));
    assert!(matches_glob(pattern.as_bytes(), (text + "b").as_bytes()));
}

#[test]
fn float_parsers_survive_arbitrary_text() {
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    let fragments = [
        "0x",
        "0",
        "1",
        "f",
        ".",
        "e",
        "p",
        "-",
        "+",
        "inf",
        "99999999999999999999",
        "4932",
        "32767",
        "00000000000000000000",
    ];
    let (mut slot, mut rng) = (TestSlot::new(), rand::rngs::StdRng::seed_from_u64(1));
    for _ in 0..50_000 {
        let text: String =
            (0..rng.random_range(1..7)).map(|_| *fragments.choose(&mut rng).unwrap()).collect();
        for command in [format!("INCRBYFLOAT key {text}"), format!("ZINCRBY key {text} member")] {
            let reply = slot.get_reply(&command);
            assert!(
                reply.as_error().is_some() || reply.as_str().unwrap().parse::<f64>().is_ok(),
                "{command}"
            );
            slot.get_reply("DEL key");
        }
    }
}

#[test]
fn limits_names_that_many_effects_repeat() {
    let (mut slot, name) = (TestSlot::new(), "k".repeat(4097));
    slot.assert_reply(&format!("SET {name} a"), "+OK");
    slot.assert_reply(&format!("RENAME {name} short"), "+OK");
    slot.assert_reply(&format!("SADD {} a", &name[1..]), "1");
    slot.assert_reply("XGROUP CREATE s g 0 MKSTREAM", "+OK");
    for template in ["SADD # a", "COPY short #", "XGROUP CREATE s # 0", "XCLAIM s g # 0 1 LASTID 5"]
    {
        let reply = slot.get_reply(&template.replace('#', &name));
        assert!(reply.as_error().unwrap().ends_with("4097 bytes, but the limit is 4096"));
        assert_eq!(slot.effects, b"", "{template}");
    }
}

/// For these points, rounding takes the haversine past 1.
#[test]
fn distance_between_antipodes_is_a_number() {
    let mut slot = TestSlot::new();
    slot.assert_reply("GEOADD {t}places -90.891735255718231 57.328940491535974 member", "1");
    let search = "FROMLONLAT 89.108264744281769 -57.328940491388181 BYBOX 50000 50000 km";
    slot.assert_reply(
        &format!("GEOSEARCHSTORE {{t}}distances {{t}}places {search} STOREDIST"),
        "1",
    );
    slot.assert_reply("ZCOUNT {t}distances 20020 20021", "1");
}

#[test]
fn refuses_a_long_pattern_unless_it_is_literal() {
    let mut slot = TestSlot::new();
    let text = "x".repeat(2000);
    slot.assert_reply(&format!("SADD set {text}"), "1");
    assert_eq!(slot.execute_command(&format!("SSCAN set 0 MATCH *[{text}]")).0, Outcome::Failed);
    assert_eq!(slot.execute_command(&format!("SSCAN set 0 MATCH {text}*")).0, Outcome::Succeeded);
}

#[test]
fn sort_counts_the_memory_of_empty_copies() {
    let mut slot = TestSlot::new();
    slot.assert_reply(&format!("RPUSH list{}", " ".repeat(20_000)), "20000");
    let command = format!("SORT_RO list BY nosort{}", " GET #".repeat(400));
    assert_eq!(slot.execute_command(&command).0, Outcome::Failed);
}

#[test]
fn copy_stops_encoding_at_the_limit_of_the_effects() {
    let mut slot = TestSlot::new();
    let members = String::from_iter((0..1000).map(|index| format!(" {index}")));
    slot.assert_reply(&format!("SADD {{t}}set{members}"), "1000");
    slot.max_effects_len = 10_000;
    slot.assert_reply(&format!("COPY {{t}}set {:d<4096}", "{t}"), "1");
    assert!((10_001..15_000).contains(&slot.effects.len()));
}
