//! Consumers depend on these exact lines.

use tercet_archive::Position;
use tercet_data::effect::{EffectEncoder, Opcode};

use super::*;

fn format_record(effects: Vec<u8>) -> String {
    let position = Position { lsn: 7, epoch: None };
    let record = LogRecord { slot: 3, position, timestamp_ms: 1250, effects: effects.into() };
    let mut output = Vec::new();
    write_record(&mut output, &record, |key| key != b"other").unwrap();
    String::from_utf8(output).unwrap()
}

#[test]
fn record_has_the_documented_lines() {
    let mut effects = Vec::new();
    EffectEncoder::new(&mut effects, 1, b"a\n\xff").put_string("\"é\n".as_bytes(), Some(9));
    let mut encoder = EffectEncoder::new(&mut effects, 2, b"board");
    encoder.set_score(b"top", f64::INFINITY);
    encoder.set_score(b"", 0.1);
    encoder.remove_member(b"old");
    EffectEncoder::new(&mut effects, 3, b"other").delete_key();
    let expected = [
        r#""index":0,TIME,"key":{"base64":"YQr/"},"op":"put","type":"string","value":"\"é\n","deadline_ms":9,"end":false"#,
        r#""index":1,TIME,"key":"board","op":"add","type":"zset","value":[{"member":"top","score":"inf"},{"member":"","score":0.1}],"end":false"#,
        r#""index":2,TIME,"key":"board","op":"remove","members":["old"],"end":true"#,
    ];
    let expected = expected.map(|fields| format!("{{\"slot\":3,\"lsn\":7,{fields}}}\n")).concat();
    assert_eq!(
        format_record(effects),
        expected.replace("TIME", r#""time":"1970-01-01T00:00:01.250Z""#)
    );
}

#[test]
fn document_has_the_documented_lines() {
    let mut table = tercet_data::SlotTable::new(tercet_data::KeyHasher::new(1));
    for (command, expected) in [
        (
            r#"JSON.SET k $ {"a":[1,"s"]}"#,
            r#""put","type":"ReJSON-RL","value":"{\"a\":[1,\"s\"]}""#,
        ),
        ("JSON.NUMINCRBY k $..[0] 2", r#""set_json","path":["a",0],"value":"3""#),
        ("JSON.SET k $.b null", r#""set_json","path":["b"],"value":"null""#),
        ("JSON.DEL k $.b", r#""remove_json","path":["b"]"#),
        (r#"JSON.STRAPPEND k a[-1] "t""#, r#""append_json","path":["a",1],"value":"t""#),
        (
            "JSON.ARRAPPEND k a 4 5",
            r#""splice_json","path":["a"],"offset":2,"count":0,"value":"[4,5]""#,
        ),
    ] {
        let (arguments, mut effects) =
            (Vec::from_iter(command.split(' ').map(str::as_bytes)), Vec::new());
        let (mut transaction, mut reply) = (table.begin(0, &mut effects), Vec::new());
        let reply = tercet_resp::ReplyWriter::new(&mut reply, tercet_resp::Protocol::Resp2);
        let context = &mut tercet_commands::Context::new(&mut transaction, reply);
        _ = tercet_commands::resolve_command(&arguments).unwrap().execute(context, &arguments);
        let line = format_record(effects);
        assert!(line.ends_with(&format!("\"op\":{expected},\"end\":true}}\n")), "{line}");
    }
}

#[test]
fn large_value_has_bounded_lines_in_any_order_of_its_effects() {
    let format_set = |numbers: &mut dyn Iterator<Item = u32>| {
        let mut effects = Vec::new();
        let mut encoder = EffectEncoder::new(&mut effects, rand::random(), b"set");
        encoder.put_empty_value(Opcode::PutSet, None);
        numbers.for_each(|number| encoder.add_member(format!("{number:0100}").as_bytes()));
        format_record(effects)
    };
    let text = format_set(&mut (0..5000));
    assert!(text == format_set(&mut (0..5000).rev()));
    assert!(text.lines().all(|line| line.len() < LINE_BYTES));
    assert_eq!(text.matches("\"0000").count(), 5000);
    assert_eq!([r#""op":"put""#, r#""end":true"#].map(|field| text.matches(field).count()), [1, 1]);
}
