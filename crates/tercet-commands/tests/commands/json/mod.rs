//! The JSON commands. `cargo xtask conformance` runs the client libraries' tests of them.

mod replay;

use tercet_commands::{Context, Outcome, resolve_command};
use tercet_resp::{Protocol, ReplyWriter};
use tercet_wire::ClusterVersion;

use crate::TestSlot;

impl TestSlot {
    /// Executes `arguments` with a context that `configure` has changed.
    fn execute_with(
        &mut self,
        arguments: &[&[u8]],
        configure: fn(&mut Context),
    ) -> (Outcome, Vec<u8>) {
        let mut output = Vec::new();
        self.effects.clear();
        let mut transaction = self.table.begin(self.now_ms, &mut self.effects);
        let mut context =
            Context::new(&mut transaction, ReplyWriter::new(&mut output, Protocol::Resp2));
        configure(&mut context);
        (resolve_command(arguments).unwrap().execute(&mut context, arguments), output)
    }

    #[track_caller]
    fn assert_refused(&mut self, command: &str, expected: &str) {
        let reply = self.get_reply(command);
        let is_expected = reply.as_error().is_some_and(|error| error.contains(expected));
        assert!(is_expected, "{command:.80}: {reply:.200?}");
        assert_eq!(self.effects.len(), 0, "{command:.80}");
    }
}

/// Each line of `transcript.txt` is a command and its reply in RESP2. Double quotes are written as
/// single ones.
#[test]
fn replies_match_the_transcript() {
    let mut slot = TestSlot::new();
    let lines = include_str!("transcript.txt").lines();
    for line in lines.filter(|line| !line.is_empty() && !line.starts_with('#')) {
        let (command, expected) = line.split_once(" => ").unwrap();
        let reply = slot.get_reply(&command.replace('\'', "\""));
        assert!(reply.as_error().is_none() || slot.effects.is_empty(), "{command} has effects");
        let actual = format!("{reply:?}").replace("\\\"", "'").replace('"', "");
        assert_eq!(actual, expected, "{command}");
    }
}

#[test]
fn resp3_has_native_numbers() {
    let mut slot = TestSlot::new();
    slot.assert_reply(r#"JSON.SET k $ [1,1.5,9223372036854775807,"a"]"#, "+OK");
    for (command, expected) in [
        ("JSON.NUMINCRBY k $[*] 1", "*4 :2 ,2.5 (9223372036854775808 _ "),
        ("JSON.NUMINCRBY k [0] 1", "*1 :3 "),
        ("JSON.TYPE k [1]", "*1 $6 number "),
        ("JSON.TYPE absent", "*1 _ "),
        ("JSON.RESP k [1]", ",2.5 "),
    ] {
        let arguments = crate::split_arguments(command);
        let (_, reply) =
            slot.execute_with(&arguments, |context| context.reply.protocol = Protocol::Resp3);
        assert_eq!(str::from_utf8(&reply).unwrap().replace("\r\n", " "), expected, "{command}");
    }
}

#[test]
fn each_change_has_one_event() {
    let mut slot = TestSlot::new();
    for (command, expected) in [
        (r#"JSON.SET k $ {"a":[1,2],"b":true}"#, &["new", "json.set"][..]),
        ("JSON.SET k $ 1 NX", &[]),
        ("JSON.NUMINCRBY k $.a[*] 1", &["json.numincrby"]),
        ("JSON.MSET k $.c 1 k $.d 2", &["json.mset", "json.mset"]),
        ("JSON.TOGGLE k $.a", &[]),
        ("JSON.FORGET k $.a", &["json.del"]),
        ("JSON.DEL k", &["json.del"]),
        ("JSON.GET k", &["keymiss"]),
    ] {
        slot.get_reply(command);
        assert_eq!(slot.get_event_names(), expected, "{command}");
    }
}

#[test]
fn update_of_one_field_logs_the_same_for_any_document() {
    for count in [50, 500, 500_000] {
        let members =
            String::from_iter((0..count).map(|index| format!(r#""item{index}":"0123456","#)));
        let mut slot = TestSlot::new();
        slot.assert_reply(&format!(r#"JSON.SET player:1234567 $ {{{members}"gold":1000}}"#), "+OK");
        slot.assert_reply("JSON.NUMINCRBY player:1234567 $.gold 5", r#""[1005]""#);
        assert_eq!(slot.effects.len(), 35);
    }
}

#[test]
fn write_beyond_a_limit_changes_nothing() {
    let mut slot = TestSlot::new();
    let nest = |depth| "[".repeat(depth) + &"]".repeat(depth);
    slot.assert_reply(&format!(r#"JSON.SET k $ {{"a":{},"b":[]}}"#, nest(127)), "+OK");
    slot.assert_reply(&format!("JSON.ARRAPPEND k .b {}", nest(126)), "1");
    for command in [
        format!("JSON.SET k $ {}", nest(129)),
        format!("JSON.SET k $.c {}", nest(128)),
        format!("JSON.ARRAPPEND k $..* {}", nest(1)),
        format!(r#"JSON.MERGE k $ {{"b":1,"c":{}}}"#, nest(128)),
        format!("JSON.MSET other $ 1 k $.b 1 k $.a[0] {}", nest(127)),
    ] {
        slot.assert_refused(&command, "nested more than 128 levels deep");
    }
    slot.assert_refused("JSON.DEL k $..*..*..*..*", "too costly");
    slot.assert_refused(&format!("JSON.GET k INDENT {}", "x".repeat(10_000)), "too costly");

    let string = format!("\"{}\"", "x".repeat(1 << 20));
    slot.assert_reply(&format!("JSON.SET k $ [{}0]", "0,".repeat(99)), "+OK");
    slot.assert_refused(&format!("JSON.SET k $[*] {string}"), "would exceed 64 MiB");
    slot.assert_reply(&format!("JSON.SET k $[:63] {string}"), "+OK");
    slot.assert_refused(&format!("JSON.STRAPPEND k $[0] {string}"), "would exceed 64 MiB");
    slot.assert_reply(&format!("JSON.SET k $[0] {string}"), "+OK");
    slot.assert_reply("JSON.ARRPOP k", r#""0""#);
}

#[test]
fn size_limit_counts_every_header() {
    const MAX_BYTES: usize = 64 << 20;
    let mut slot = TestSlot::new();
    let (short, long) = ("x".repeat(20), "x".repeat(250));
    let document =
        format!(r#"{{"o":[{{}},{{"s":"{short}"}}],"a":[["{short}"],["{long}"]],"n":23,"p":"@"}}"#);
    for command in [
        r#"JSON.SET k $.o[*][""] 0"#,
        r#"JSON.STRAPPEND k $.o[1].s "four""#,
        "JSON.ARRAPPEND k $.a[*] 1 2 3 4",
        "JSON.NUMINCRBY k $.n 1",
        r#"JSON.MERGE k $ {"n":1000,"m":{"name":1}}"#,
        r#"JSON.MSET other $ 1 k $.o[1].t 1"#,
    ] {
        let small_document = document.replace('@', &"x".repeat(1 << 16));
        slot.assert_reply(&format!("JSON.SET k $ {small_document}"), "+OK");
        slot.get_reply(command);
        let text = slot.get_reply("JSON.GET k");
        let result = tercet_data::json::PackedValue::parse(text.as_bytes().unwrap()).unwrap();
        // The headers of the root and of the padding each grow by one byte.
        let max_padding = (1 << 16) + MAX_BYTES - result.as_bytes().len() - 2;
        for (padding, is_refused) in [(max_padding, false), (max_padding + 1, true)] {
            let document = document.replace('@', &"x".repeat(padding));
            slot.assert_reply(&format!("JSON.SET k $ {document}"), "+OK");
            if is_refused {
                slot.assert_refused(command, "would exceed 64 MiB");
            } else {
                assert_eq!(slot.get_reply(command).as_error(), None, "{command}");
            }
        }
    }
}

#[test]
fn cluster_version_5_stores_no_document() {
    let mut slot = TestSlot::new();
    slot.assert_reply("JSON.SET k $ 1", "+OK");
    let payload = slot.get_reply("DUMP k");
    let restore = [b"RESTORE", &b"copy"[..], b"0", payload.as_bytes().unwrap()];
    for arguments in [&restore, &crate::split_arguments("JSON.SET new $ 1")[..]] {
        let (_, reply) =
            slot.execute_with(arguments, |context| context.cluster_version = ClusterVersion(5));
        assert!(str::from_utf8(&reply).unwrap().contains("needs cluster version 6"));
        assert!(slot.effects.is_empty());
        assert_eq!(slot.execute_with(arguments, |_| {}).0, Outcome::Succeeded);
    }
}

#[test]
fn regular_expressions_are_compiled_once_for_a_command_and_within_a_limit() {
    let mut slot = TestSlot::new();
    slot.assert_reply(r#"JSON.SET j $ ["A"]"#, "+OK");
    let filter = |pattern: &str| format!(r#"$[?@=~"(?i){pattern}"]"#);
    let class = r"\\p{Any}";
    let reply = slot.get_reply(&format!("JSON.GET j {}", filter(&class.repeat(40))));
    assert!(reply.as_error().is_some_and(|error| error.contains("too complex")), "{reply:?}");
    // A hundred compilations would exceed the limit.
    let reply = slot.get_reply(&format!("JSON.MGET{} {}", " j".repeat(100), filter(class)));
    assert_eq!(reply.as_array(), Some(&vec![r#"["A"]"#.into(); 100][..]));
    slot.assert_reply(
        &format!("JSON.MSET{}", format!(r#" j {} "b""#, filter(class)).repeat(100)),
        "+OK",
    );
    let paths =
        String::from_iter((0..40).map(|index| format!(" {}", filter(&format!("[a-z]{index}")))));
    assert_eq!(slot.get_reply(&format!("JSON.GET j{paths}")).as_error(), None);
}
