//! Compares the command handlers and the command table with real servers, without a cluster.

use tercet_commands::{Handler, get_all_commands};
use tercet_differential::{
    Batch, InProcessServer, Reference, ReferenceProgram, Request, Server, Settings, run_comparison,
};
use tercet_resp::{Protocol, Value};

const LATER_COMMANDS: &str = "blmovem bzmove delex digest increx lmovem msetex xackdel xcfgset xdelex xidmprecord xnack zmove zmovemember";

#[test]
fn every_data_command_matches_its_reference() {
    let reports = [(ReferenceProgram::Redis, 250), (ReferenceProgram::Valkey, 50)].map(
        |(reference, session_count)| {
            let settings = Settings { reference, seed: 1, command_count: 1, session_count };
            let report = run_comparison(&mut InProcessServer::default(), settings);
            assert!(report.differences.is_empty(), "{}", report.differences.join("\n"));
            report
        },
    );
    // Later commands are compared with a recording instead.
    let transcript = concat!(
        include_str!("../../../tercet-commands/tests/commands/redis-8.12-transcript.txt"),
        include_str!("../../../tercet-commands/tests/commands/redis-8.8-transcript.txt")
    );
    let successes = transcript.lines().filter(|line| !line.contains(" => -"));
    let recorded_names: Vec<_> = successes.filter_map(|line| line.split(' ').next()).collect();
    let is_recorded = |name: &str| {
        LATER_COMMANDS.split(' ').any(|later| later == name)
            && recorded_names.contains(&&*name.to_uppercase())
    };
    for spec in get_all_commands().iter().filter(|spec| matches!(spec.handler, Handler::Data(_))) {
        assert!(
            reports.iter().any(|report| report.succeeded_commands.contains(spec.name))
                || is_recorded(spec.name)
                // No reference server has the module. The conformance suites test these.
                || spec.group == "json"
                // Only Tercet has it. The tests of standbys cover it.
                || spec.get_root_name() == "standby",
            "{} never succeeded",
            spec.name
        );
    }
}

#[test]
fn sort_parses_numbers_as_redis_does() {
    let mut requests = Vec::new();
    for element in ["\0x", "7\0x", " \0", " ", "", "\x0b7", "7 ", "1e-310", "1e999", "inf", "0x10"]
    {
        requests.push(Request::new(&["RPUSH", "key", "5", element]));
        // Clears Redis's `errno`.
        requests.push(Request::new(&["ZADD", "{key}errno", "XX", "0.5", "member"]));
        requests.extend([Request::new(&["SORT", "key"]), Request::new(&["DEL", "key"])]);
    }
    let batch = Batch { hash_tag: "{key}", protocol: Protocol::Resp2, requests: &requests };
    let expected = Reference::start(ReferenceProgram::Redis).execute_batch(batch).0;
    assert_eq!(InProcessServer::default().execute_batch(batch), expected);
}

/// Removes the subcommands, which are compared separately, and the notes of key specifications.
fn parse_command_info(reply: &[u8]) -> Option<Vec<Value>> {
    let reply = Value::parse(reply).unwrap()?.0;
    let mut fields = reply.as_array()?[0].as_array()?[..9].to_vec();
    // Later releases of Redis have this flag too.
    if let [name, _, Value::Set(flags), ..] = &mut fields[..]
        && name.as_str() == Some("client|reply")
    {
        flags.retain(|flag| flag.as_str() != Some("no_multi"));
    }
    let Value::Set(key_specs) = &mut fields[8] else {
        panic!("no key specifications in {reply:?}")
    };
    for key_spec in key_specs {
        let Value::Map(pairs) = key_spec else { panic!("{key_spec:?} is not a map") };
        pairs.retain(|(name, _)| name.as_str() != Some("notes"));
    }
    Some(fields)
}

/// Whether `argument` is, or starts with, an option that Redis 7.2 lacks.
fn is_later_option(argument: &Value) -> bool {
    let get_text = |name| argument.get_field(name).and_then(Value::as_str);
    match get_text("token") {
        Some("COUNT") => get_text("type") == Some("pure-token"),
        Some(token) => {
            "ANDOR BYPOLYGON CLAIM DIFF DIFF1 IDMPAUTO IFDEQ IFDNE IFEQ IFNE KEEPREF MAXAGE NOVALUES ONE"
                .split(' ')
                .any(|option| option == token)
        }
        None => (argument.get_field("arguments").and_then(Value::as_array))
            .is_some_and(|children| is_later_option(&children[0])),
    }
}

/// Returns the arguments without their names and descriptions.
fn parse_command_docs(reply: &[u8]) -> Option<Vec<Value>> {
    fn extract_arguments(parent: &Value) -> Vec<Value> {
        let extract_argument = |argument: &Value| {
            let fields = ["type", "token", "flags", "key_spec_index"].into_iter();
            let values = fields.filter_map(|name| argument.get_field(name).cloned());
            Value::Array(values.chain(extract_arguments(argument)).collect())
        };
        let arguments = parent.get_field("arguments").and_then(Value::as_array);
        arguments
            .unwrap_or_default()
            .iter()
            .filter(|argument| !is_later_option(argument))
            .map(extract_argument)
            .collect()
    }
    let Value::Map(commands) = Value::parse(reply).unwrap()?.0 else { panic!("not a map") };
    let (name, fields) = commands.first()?;
    Some([vec![name.clone()], extract_arguments(fields)].concat())
}

#[test]
fn command_info_matches_redis() {
    compare_command_metadata("INFO", parse_command_info);
}

#[test]
fn command_docs_has_the_arguments_of_redis() {
    compare_command_metadata("DOCS", parse_command_docs);
}

fn compare_command_metadata(subcommand: &str, parse_reply: fn(&[u8]) -> Option<Vec<Value>>) {
    let requests: Vec<_> = get_all_commands()
        .iter()
        // The conditions of EXEC change its arity, flags and keys. No reference server has them.
        .filter(|spec| !spec.is_refused && spec.name != "exec")
        .map(|spec| Request::new(&["COMMAND", subcommand, spec.name]))
        .collect();
    let batch = Batch { hash_tag: "", protocol: Protocol::Resp3, requests: &requests };
    let expected_replies = Reference::start(ReferenceProgram::Redis).execute_batch(batch).0;
    let actual_replies = InProcessServer::default().execute_batch(batch);
    let pairs: Vec<_> = expected_replies
        .iter()
        .zip(&actual_replies)
        .filter_map(|(expected, actual)| {
            Some((parse_reply(expected)?, parse_reply(actual).unwrap()))
        })
        .collect();
    assert!(pairs.len() > 300);
    assert_eq!(
        Vec::from_iter(pairs.into_iter().filter(|(expected, actual)| expected != actual)),
        []
    );
}
