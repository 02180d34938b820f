//! `XADD IDMP` over time, and the replay of its effects. A transcript compares its replies with Redis's.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_commands::{Context, resolve_command};
use tercet_data::stream::Stream;
use tercet_rdb::{Dialect, RdbValue, decode_payload};
use tercet_resp::{Protocol, ReplyWriter, format_export_marker_key, hash_slot};
use tercet_wire::ClusterVersion;

use crate::TestSlot;

fn encode_stream(stream: &Stream) -> Vec<u8> {
    let mut deltas = Vec::new();
    stream.encode_clients_as_deltas(|delta| deltas.extend_from_slice(delta));
    deltas
}

fn copy_stream(slot: &mut TestSlot) -> Stream {
    slot.table.begin(slot.now_ms, &mut Vec::new()).get_stream(b"s").unwrap().unwrap().clone()
}

#[test]
fn message_is_remembered_for_the_duration_and_then_leaves_memory() {
    let mut slot = TestSlot::new();
    for index in 0..50 {
        slot.assert_reply(&format!("XADD s IDMP p{index} m * f v"), &format!("\"1000-{index}\""));
    }
    slot.now_ms += 99_999;
    slot.assert_reply("XADD s IDMP p49 m * f other", r#""1000-49""#);
    assert!(slot.get_event_names().is_empty());
    slot.now_ms += 1;
    slot.assert_reply("XADD s IDMP p49 m * f v", r#""101000-0""#);
    slot.get_reply("XADD s * f v");
    assert_eq!(copy_stream(&mut slot).get_deduplication().unwrap().get_producers().len(), 1);
}

#[test]
fn replay_and_payload_equal_memory_and_a_model() {
    for seed in 0..20 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let [mut slot, mut replay] = [(); 2].map(|()| TestSlot::new());
        let mut execute_command = |slot: &mut TestSlot, command: &str| {
            let reply = slot.get_reply(command);
            replay.table.apply_effects(&slot.effects).unwrap();
            reply
        };
        execute_command(&mut slot, "XADD s * f v");
        execute_command(&mut slot, "XCFGSET s IDMP-DURATION 2 IDMP-MAXSIZE 3");
        let mut model = [(); 4].map(|()| Vec::new());
        for _ in 0..300 {
            slot.now_ms += rng.random_range(0..200);
            let (producer, message) = (rng.random_range(0..4), rng.random_range(0..6));
            let command = format!("XADD s IDMP {producer} {message} MAXLEN 5 * f v");
            let id = execute_command(&mut slot, &command);
            let messages = &mut model[producer];
            messages.retain(|(_, time_ms, _)| time_ms + 2000 > slot.now_ms);
            if let Some((.., expected)) = messages.iter().find(|(other, ..)| *other == message) {
                assert_eq!(&id, expected, "seed {seed}");
                continue;
            }
            assert_eq!(slot.get_event_names()[0], "xadd", "seed {seed}");
            messages.push((message, slot.now_ms, id));
            messages.drain(..messages.len().saturating_sub(3));
        }
        let stream = copy_stream(&mut slot);
        assert_eq!(encode_stream(&copy_stream(&mut replay)), encode_stream(&stream), "seed {seed}");
        let payload =
            RdbValue::from(tercet_data::ValueView::Stream(&stream)).encode_payload(Dialect::Redis);
        let Ok(RdbValue::Stream(restored)) = decode_payload(&payload) else {
            panic!("seed {seed}")
        };
        assert_eq!(encode_stream(&restored), encode_stream(&stream), "seed {seed}");
    }
}

#[test]
fn stream_from_redis_recognizes_its_automatic_message_id() {
    /// Redis 8.8's DUMP after `XADD s 9000000000000-0 f v` and `XADD s IDMPAUTO p * item sword count 2`.
    const PAYLOAD: &str = "1b01100000082f79cd900000000000000000003d3d000000130002010001010181660200010201000100018176\
        0204010001000101010201846974656d058573776f72640685636f756e740602010801ff02810000082f79cd900001810000082f79cd90000\
        0000002004064406401017001103204b54dfd710292bb813b6fd0989e53810000082f79cd90000101000e0043a0b7d5def4dfd4";
    let parse_byte = |index| u8::from_str_radix(&PAYLOAD[index..index + 2], 16).unwrap();
    let value = decode_payload(&Vec::from_iter((0..PAYLOAD.len()).step_by(2).map(parse_byte)));
    let mut slot = TestSlot::new();
    value.unwrap().store(&mut slot.table.begin(0, &mut Vec::new()), b"s").unwrap();
    slot.assert_reply("XADD s IDMPAUTO p * count 2 item sword", r#""9000000000000-1""#);
}

#[test]
fn standby_refuses_message_ids_until_its_upgrade_is_finalized() {
    let mut source = TestSlot::new();
    source.get_reply("XADD s IDMP producer message * f v");
    let marker_key = format_export_marker_key(hash_slot(b"s"));
    let arguments: [&[u8]; 7] =
        [b"STANDBY", b"APPLY", marker_key.as_bytes(), b"1", b"", b"new", &source.effects];
    let replies = [6, 7].map(|version| {
        let (mut standby, mut output) = (TestSlot::new(), Vec::new());
        let mut transaction = standby.table.begin(standby.now_ms, &mut standby.effects);
        let mut context =
            Context::new(&mut transaction, ReplyWriter::new(&mut output, Protocol::Resp2));
        (context.standby_id, context.cluster_version) = (Some(1), ClusterVersion(version));
        _ = resolve_command(&arguments).unwrap().execute(&mut context, &arguments);
        String::from_utf8(output).unwrap()
    });
    assert!(replies[0].starts_with("-ERR XADD IDMP needs cluster version 7"), "{replies:?}");
    assert_eq!(replies[1], "$3\r\nnew\r\n");
}
