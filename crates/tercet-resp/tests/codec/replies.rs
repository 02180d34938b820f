use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_resp::{DoubleBuffer, MalformedReply, Protocol, ReplyScanner, ReplyWriter, Value};

fn encode_value(value: &Value, protocol: Protocol) -> Vec<u8> {
    let mut output = Vec::new();
    value.write_to(&mut ReplyWriter::new(&mut output, protocol));
    output
}

#[test]
fn parses_every_type_only_when_complete() {
    let value = Value::Push(vec![
        Value::Map(vec![(Value::Simple("OK".into()), Value::Error("ERR x".into()))]),
        Value::Set(vec![Value::Null, Value::Boolean(true), Value::Double(f64::NEG_INFINITY)]),
        Value::Array([0, 10, 999, 1000, i64::MIN].map(Value::Integer).into()),
        Value::Verbatim { format: *b"txt", text: b"a\r\nb".to_vec() },
        Value::BigNumber("12345678901234567890".into()),
        "\r\n".into(),
    ]);
    let (bytes, mut scanner) = (encode_value(&value, Protocol::Resp3), ReplyScanner::default());
    for end in 0..bytes.len() {
        assert_eq!(
            (scanner.scan(&bytes[..end]), Value::parse(&bytes[..end])),
            (Ok(None), Ok(None))
        );
    }
    assert_eq!(scanner.scan(&bytes), Ok(Some(bytes.len())));
    assert_eq!(Value::parse(&bytes), Ok(Some((value, bytes.len()))));
}

#[test]
fn error_text_cannot_inject_a_reply() {
    assert_eq!(
        encode_value(&Value::Error("ERR a\r\n+OK".into()), Protocol::Resp2),
        b"-ERR a  +OK\r\n"
    );
}

#[test]
fn refuses_unbounded_nesting() {
    assert_eq!(
        Value::parse("*1\r\n".repeat(100_000).as_bytes()),
        Err(MalformedReply::TooDeep(256))
    );
}

#[test]
fn formats_doubles_as_redis_does() {
    for text in [
        "0",
        "-0",
        "3",
        "10000000000000000",
        "1e+20",
        "0.1",
        "0.00001",
        "1e-7",
        "-1.5e+300",
        "5e-324",
        "inf",
        "1.23456789012345e+5",
    ] {
        assert_eq!(DoubleBuffer::new().format(text.parse().unwrap()), text);
    }
}

#[test]
fn formatted_doubles_parse_to_the_same_bits() {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    for value in
        (0..1_000_000).map(|_| f64::from_bits(rng.random())).filter(|value| !value.is_nan())
    {
        assert_eq!(
            DoubleBuffer::new().format(value).parse().map(f64::to_bits),
            Ok(value.to_bits())
        );
    }
}
