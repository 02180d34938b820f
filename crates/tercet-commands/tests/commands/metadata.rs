use tercet_commands::{
    CommandSpec, EventClasses, Requirement, find_command, get_all_commands, render_documentation,
    resolve_command,
};
use tercet_wire::ClusterVersion;

use crate::split_arguments;

#[test]
fn documentation_is_current() {
    assert!(
        render_documentation() == include_str!("../../../../docs/commands.md"),
        "run `cargo run -q -p tercet-commands --example documentation > docs/commands.md`"
    );
}

#[test]
fn finds_every_command_by_its_uppercase_name() {
    for (index, spec) in get_all_commands().iter().enumerate() {
        let name = spec.name.to_uppercase();
        assert_eq!(find_command(name.as_bytes()).map(|spec| spec.index), Some(index), "{name}");
        assert!(find_command(format!("\0{name}").as_bytes()).is_none());
    }
}

#[test]
fn lists_only_the_parts_of_a_key_that_a_command_reads() {
    use Requirement::*;

    for (command, expected) in [
        ("SET k v EX 5", &[][..]),
        ("SET k v nx", &[Metadata]),
        ("SET k v nx get", &[WholeKey]),
        ("RENAME k other", &[WholeKey, Metadata]),
        ("SUNIONSTORE k k", &[Metadata, WholeKey]),
        ("HEXPIRE k 5 NX FIELDS 2 a b", &[Member(b"a"), Member(b"b")]),
        ("HSETEX k EX 5 FIELDS 2 a 1 b 2", &[Member(b"a"), Member(b"b")]),
        ("GEOADD k CH 1 2 a 3 4 b", &[Member(b"a"), Member(b"b")]),
        ("SMOVE k other a", &[Member(b"a"), Member(b"a")]),
        ("EXISTS k k", &[Metadata, Metadata]),
        ("HSET k a 1 b 2", &[Member(b"a"), Member(b"b")]),
        ("ZADD k XX CH 1 a 2 b", &[Member(b"a"), Member(b"b")]),
        ("ZINCRBY k 1 a", &[Member(b"a")]),
        ("ZREVRANK k a", &[WholeKey]),
    ] {
        let (arguments, mut actual) = (split_arguments(command), Vec::new());
        resolve_command(&arguments)
            .unwrap()
            .visit_requirements(&arguments, |_, requirement| actual.push(requirement));
        assert_eq!(actual, expected, "{command}");
    }
}

#[test]
fn formats_event_settings_canonically() {
    for (setting, expected) in [
        ("", ""),
        ("KA", "AK"),
        ("gKE", "gKE"),
        ("$lshzxeKE", "$lshzxeKE"),
        ("g$lshzxetdEm", "AEm"),
    ] {
        assert_eq!(EventClasses::parse_setting(setting.as_bytes()).unwrap().to_string(), expected);
    }
    assert_eq!(EventClasses::parse_setting(b"K?"), None);
}

#[test]
fn idle_time_counts_from_the_last_command_that_used_the_value() {
    let mut slot = crate::TestSlot::new();
    // The 24-bit clock wraps during the test.
    slot.now_ms = ((1 << 24) - 12) * 1000;
    slot.assert_reply("OBJECT IDLETIME key", "null");
    for (command, expected_seconds) in [
        ("SET key value", "5"),
        ("EXISTS key", "10"),
        ("TYPE key", "15"),
        ("PTTL key", "20"),
        ("MEMORY USAGE key", "25"),
        ("OBJECT ENCODING key", "30"),
        ("TOUCH key", "5"),
        ("GET key", "5"),
        ("EXPIRE key 100", "5"),
        ("SET key other", "5"),
    ] {
        slot.get_reply(command);
        slot.now_ms += 5000;
        slot.assert_reply("OBJECT IDLETIME key", expected_seconds);
    }
    slot.now_ms -= 6000;
    slot.assert_reply("OBJECT IDLETIME key", "0");
}

#[test]
fn loaded_key_is_idle_since_its_table_was_loaded() {
    let [mut source, mut target] = [(); 2].map(|()| crate::TestSlot::new());
    source.assert_reply("SET key value", "+OK");
    target.table.apply_effects(&source.effects).unwrap();
    target.table.set_load_time(50_000);
    target.now_ms = 57_000;
    target.assert_reply("OBJECT IDLETIME key", "7");
}

#[test]
fn lolwut_prints_the_version() {
    let expected = format!("Tercet ver. {}\n", env!("CARGO_PKG_VERSION"));
    assert_eq!(crate::TestSlot::new().get_reply("LOLWUT VERSION 5").as_str(), Some(&*expected));
}

/// The previous release cannot read users whose rules name a command that it lacks.
#[test]
fn new_commands_need_the_new_cluster_version() {
    let is_old = |spec: &&&CommandSpec| spec.min_cluster_version <= ClusterVersion::MIN;
    assert_eq!(get_all_commands().iter().filter(is_old).count(), 446, "see docs/upgrades.md");
}
