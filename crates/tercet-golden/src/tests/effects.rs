//! Records and effects, whose layouts do not use serde.

use std::collections::BTreeSet;

use tercet_commands::{Context, resolve_command};
use tercet_data::effect::{Effect, decode_effects, encode_clear};
use tercet_data::stream::StreamDelta;
use tercet_data::{KeyHasher, SlotTable, hash_member};
use tercet_log::{Epoch, Record, RecordHeader, RecordKind};
use tercet_resp::{Protocol, ReplyWriter};

use crate::Golden;

/// `*` stands for 200 elements, which make a collection too large to be logged whole.
const COMMANDS: &[&str] = &[
    "SET string value PXAT 5000",
    "PEXPIREAT string 6000",
    "SETRANGE long 5000 tail",
    "SETRANGE long 3 middle",
    "DEL string",
    "HSET hash a 1 b 2",
    "HSET hash c 3",
    "HPEXPIREAT hash 7000 FIELDS 1 a",
    "HDEL hash b",
    "SADD set a b",
    "SADD set c",
    "ZADD board 1.5 a 2 b",
    "ZADD board -3 c",
    "RPUSH short a b",
    "RPUSH list *",
    "RPUSH list x y x",
    "LPUSH list z",
    "LPOP list 2",
    "RPOP list",
    "LSET list 3 w",
    "LINSERT list BEFORE w v",
    "LREM list -1 x",
    "LREM list 0 e",
    "XADD stream 1-1 field value",
    "XADD stream 2-1 field other",
    "COPY hash hash-copy",
    "COPY set set-copy",
    "COPY board board-copy",
    "COPY short short-copy",
    "COPY stream stream-copy",
    r#"JSON.SET doc $ {"a":[null,false,true,23,24,-1,-257,18446744073709551615,-0.25,1e30,"é"],"o":{}}"#,
    "JSON.NUMINCRBY doc $.a[3] 300",
    "JSON.SET doc $.o.name [1]",
    "JSON.DEL doc $.o.name",
    "JSON.ARRINSERT doc $.a 1 5 {}",
    "JSON.ARRPOP doc $.a 0",
    r#"JSON.STRAPPEND doc $.a[-1] "tail""#,
    "PEXPIREAT doc 8000",
    "COPY doc doc-copy",
];

fn execute_command(table: &mut SlotTable, command: &str) -> Vec<u8> {
    let command = command.replace('*', &["e"; 200].join(" "));
    let arguments: Vec<_> = command.split(' ').map(str::as_bytes).collect();
    let (mut effects, mut reply) = (Vec::new(), Vec::new());
    {
        let mut transaction = table.begin(1000, &mut effects);
        let writer = ReplyWriter::new(&mut reply, Protocol::Resp2);
        let mut context = Context::new(&mut transaction, writer);
        _ = resolve_command(&arguments).unwrap().execute(&mut context, &arguments);
    }
    assert_ne!(reply[0], b'-', "{command}: {}", reply.escape_ascii());
    effects
}

#[test]
fn golden_effects() {
    let hasher = KeyHasher::new(1);
    let mut table = SlotTable::new(hasher);
    let mut samples =
        Vec::from_iter(COMMANDS.iter().map(|&name| (name, execute_command(&mut table, name))));
    samples.push(("FLUSHALL", Vec::new()));
    encode_clear(&mut samples.last_mut().unwrap().1);

    let mut golden = Golden::default()
        .add_stored::<StreamDelta>("stream delta")
        .add_bytes("member hash", &hash_member(hasher.hash_key(b"key"), b"member").to_le_bytes());
    let mut sampled_codes = BTreeSet::new();
    for (name, effects) in &samples {
        sampled_codes.extend(decode_effects(effects).map(|effect| effect.unwrap().opcode as u8));
        golden = golden.add_bytes(name, effects);
    }
    for code in 0..=u8::MAX {
        if let Ok(effect) = Effect::decode(&[&[code][..], &[0; 11]].concat()) {
            assert!(sampled_codes.contains(&code), "COMMANDS lacks one with {:?}", effect.opcode);
            golden = golden.add_bytes(&format!("opcode {:?}", effect.opcode), &[code]);
        }
    }
    golden.check_file("effects");
}

#[test]
fn golden_records() {
    use RecordKind::*;
    let mut golden = Golden::default();
    for kind in [EpochStart, Effects, Removal] {
        // A new kind fails to compile here, and belongs in the list above.
        let payload: &[u8] = match kind {
            EpochStart => b"",
            Effects | Removal => b"payload",
        };
        let header = RecordHeader { slot: 1, epoch: Epoch(2), lsn: 3, kind, timestamp_ms: 4 };
        golden = golden.add_bytes(&format!("{kind:?}"), Record::new(header, payload).as_bytes());
    }
    golden.check_file("records");
}
