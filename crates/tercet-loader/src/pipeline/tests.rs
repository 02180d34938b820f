use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tercet_commands::{Context, DEDUPLICATION_CLUSTER_VERSION, resolve_command};
use tercet_data::json::PackedValue;
use tercet_data::{KeyHasher, SlotTable, Transaction};
use tercet_resp::RequestParser;

use super::*;

const KEY: &[u8] = b"key";
const DEADLINE_MS: u64 = 5000;

/// Returns the first error reply.
fn execute_commands(
    transaction: &mut Transaction,
    pipeline: &Pipeline,
    is_finalized: bool,
) -> Result<(), String> {
    pipeline.iter_requests().try_for_each(|request| {
        let (mut parser, mut reply) = (RequestParser::default(), Vec::new());
        let arguments = parser.parse(request).unwrap().unwrap().arguments;
        let mut context = Context::new(transaction, ReplyWriter::new(&mut reply, Protocol::Resp2));
        context.cluster_version = DEDUPLICATION_CLUSTER_VERSION;
        context.cluster_version.0 -= u8::from(!is_finalized);
        _ = resolve_command(&arguments).unwrap().execute(&mut context, &arguments);
        drop(context);
        if reply.starts_with(b"-") { Err(reply.escape_ascii().to_string()) } else { Ok(()) }
    })
}

/// Writes `value` over another type in parts of `part_bytes`, and compares the result.
fn check_parts(value: &RdbValue, part_bytes: usize) -> Pipeline {
    let mut pipeline = Pipeline { part_bytes, ..Pipeline::from_command(0, &[b"SADD", KEY, b"1"]) };
    pipeline.add_parts(KEY, value, Some(DEADLINE_MS));
    let (mut table, mut effects) = (SlotTable::new(KeyHasher::new(rand::random())), Vec::new());
    let mut transaction = table.begin(1, &mut effects);
    assert_eq!(execute_commands(&mut transaction, &pipeline, true), Ok(()));
    assert_eq!(transaction.get_metadata(KEY).unwrap().unwrap().deadline_ms, Some(DEADLINE_MS));
    let actual = RdbValue::from(transaction.get_value(KEY).unwrap().unwrap());
    let [actual, expected] = [&actual, value].map(|value| value.encode_payload(Dialect::Redis));
    assert!(actual == expected, "{}\n{}", actual.escape_ascii(), expected.escape_ascii());
    pipeline
}

fn generate_string(random: &mut StdRng, max_length: usize) -> String {
    let pieces = ["a", "é", "😀", "\\\"", "\\\\", "\\u0001", "'", ".", "*", "]", " ", "$"];
    let length = random.random_range(0..=max_length);
    let text = String::from_iter((0..length).map(|_| pieces[random.random_range(0..pieces.len())]));
    format!("\"{text}\"")
}

fn generate_document(random: &mut StdRng, depth: usize) -> String {
    let (kind, count) =
        (random.random_range(0..if depth == 0 { 2 } else { 6 }), random.random_range(0..9));
    let scalars = ["null", "false", "-0.0", "2.0", "1e300", "18446744073709551615", "{}", "[]"];
    match kind {
        0 => scalars[random.random_range(0..scalars.len())].to_owned(),
        1 => generate_string(random, 60),
        2 | 3 => {
            let elements = Vec::from_iter((0..count).map(|_| generate_document(random, depth - 1)));
            format!("[{}]", elements.join(","))
        }
        _ => {
            let members = Vec::from_iter((0..count).map(|_| {
                format!("{}:{}", generate_string(random, 3), generate_document(random, depth - 1))
            }));
            format!("{{{}}}", members.join(","))
        }
    }
}

#[test]
fn small_parts_rebuild_any_document() {
    for seed in 0..300 {
        let random = &mut StdRng::seed_from_u64(seed);
        let document = PackedValue::parse(generate_document(random, 4).as_bytes()).unwrap();
        let part_bytes = random.random_range(100..1000);
        let pipeline = check_parts(&RdbValue::Json(document), part_bytes);
        let max_length = pipeline.iter_requests().map(<[u8]>::len).max().unwrap();
        assert!(max_length < 3 * part_bytes + 200, "seed {seed}: {max_length} bytes");
    }
}

#[test]
fn small_parts_rebuild_any_string() {
    for seed in 0..100 {
        let random = &mut StdRng::seed_from_u64(seed);
        let length = random.random_range(1..300);
        let bytes = Vec::from_iter((0..length).map(|_| u8::from(random.random_ratio(1, 20))));
        check_parts(&RdbValue::String(bytes[..].into()), random.random_range(1..40));
    }
}

#[test]
fn element_that_exceeds_a_part_has_its_own_request() {
    let elements = [1, 1, 500, 1].map(|length| vec![7; length]);
    let list = RdbValue::List(elements.iter().map(|element| element[..].into()).collect());
    let pipeline = check_parts(&list, 100);
    let mut expected = Vec::new();
    encode_request(&mut expected, &[b"RPUSH", KEY, &elements[2]]);
    assert!(pipeline.iter_requests().any(|request| request == expected));
}

#[test]
fn stream_with_producers_is_refused_before_the_upgrade_is_finalized() {
    let (mut table, mut effects) = (SlotTable::new(KeyHasher::new(rand::random())), Vec::new());
    let transaction = &mut table.begin(1, &mut effects);
    let addition = ["XADD", "key", "IDMP", "producer", "message", "*", "field", "value"];
    let addition = Pipeline::from_command(0, &addition.map(str::as_bytes));
    execute_commands(transaction, &addition, true).unwrap();
    let (mut pipeline, value) = (Pipeline::new(0), transaction.get_value(KEY).unwrap().unwrap());
    pipeline.add_replacement(KEY, &value.into(), Some(DEADLINE_MS));

    let error = execute_commands(transaction, &pipeline, false).unwrap_err();
    assert!(error.contains("needs cluster version 7"), "{error}");
    execute_commands(transaction, &pipeline, true).unwrap();
    execute_commands(transaction, &addition, true).unwrap();
    assert_eq!(transaction.get_stream(KEY).unwrap().unwrap().len(), 1);
    assert_eq!(transaction.get_metadata(KEY).unwrap().unwrap().deadline_ms, Some(DEADLINE_MS));
}

/// Passes the value that `commands` create to `check`.
fn visit_value<R>(
    commands: impl IntoIterator<Item = String>,
    check: impl FnOnce(&RdbValue) -> R,
) -> R {
    let (mut table, mut effects) = (SlotTable::new(KeyHasher::new(1)), Vec::new());
    let (transaction, mut pipeline) = (&mut table.begin(1, &mut effects), Pipeline::new(0));
    for command in commands {
        pipeline.add_command(&Vec::from_iter(command.split(' ').map(str::as_bytes)));
    }
    execute_commands(transaction, &pipeline, true).unwrap();
    check(&transaction.get_value(KEY).unwrap().unwrap().into())
}

#[test]
fn parts_keep_the_message_ids_of_deleted_entries() {
    for removal in ["XDEL key 1-1", "XTRIM key MAXLEN 1", "XTRIM key MAXLEN 0"] {
        let additions = (0..3).map(|index| format!("XADD key IDMP producer {index} * f v"));
        visit_value(additions.chain([removal.to_owned()]), |stream| check_parts(stream, 10));
    }
}

#[test]
fn parts_keep_a_pending_entry_above_the_last_id() {
    let commands = "XADD key 1-1 f v|XADD key 9-0 f v|XDEL key 1-1|XGROUP CREATE key g 0|\
        XREADGROUP GROUP g c STREAMS key >|XTRIM key MAXLEN 0|XSETID key 2-0|XADD key 3-0 f v";
    visit_value(commands.split('|').map(str::to_owned), |stream| check_parts(stream, 10));
}

#[test]
fn value_is_divided_only_if_that_helps() {
    let count_commands = |mut pipeline: Pipeline, value: &RdbValue| {
        pipeline.add_replacement(KEY, value, None);
        pipeline.count_commands()
    };
    let additions = (0..80_000).map(|_| "XADD key * f v".to_owned());
    assert_eq!(visit_value(additions, |stream| count_commands(Pipeline::new(0), stream)), 1);
    let bytes = vec![1_u8; 9 << 20];
    let string = RdbValue::String(bytes[..].into());
    assert!(count_commands(Pipeline::new(0), &string) > 1);
    assert_eq!(count_commands(Pipeline::for_transaction(0), &string), 1);
}

#[test]
fn object_with_a_long_name_is_divided() {
    let members = (0..100).map(|index| format!(r#""{index}":{index}"#));
    let members = members.chain([format!(r#""{}":1"#, "n".repeat(70_000))]);
    let text = Vec::from_iter(members).join(",");
    let pipeline =
        visit_value([format!("JSON.SET key $ {{{text}}}")], |value| check_parts(value, 600));
    assert!(pipeline.count_commands() > 6);
}
