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

/// Short decimals, quotients and arbitrary bits, of every magnitude.
fn draw_score(rng: &mut ChaCha8Rng) -> f64 {
    let integer = (rng.random::<i64>() >> rng.random_range(0..64)) as f64;
    match rng.random_range(0..4) {
        0 => integer,
        1 => format!("{integer}e{}", rng.random_range(-25..12)).parse().unwrap(),
        2 => integer / f64::from(rng.random_range(0..10_000)),
        _ => f64::from_bits(rng.random::<u64>() >> (rng.random_range(0..40) / 39 * 20)),
    }
}

/// The checksum is that of a Grisu2 that generates one digit at a time, as Redis's does.
#[test]
fn digits_of_doubles_are_those_of_grisu2() {
    let (mut rng, mut checksum) = (ChaCha8Rng::seed_from_u64(4), 0u64);
    for _ in 0..1_000_000 {
        for byte in DoubleBuffer::new().format(draw_score(&mut rng)).bytes() {
            checksum = (checksum ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
        }
    }
    assert_eq!(checksum, 0xd3d8_6a52_c67b_df52);
}

#[test]
fn scored_members_equal_their_separate_parts() {
    let mut rng = ChaCha8Rng::seed_from_u64(5);
    for _ in 0..10_000 {
        let bytes: [u8; 32] = rng.random();
        let (bytes, is_pair) = (bytes.repeat(4), rng.random());
        let protocol = if rng.random() { Protocol::Resp2 } else { Protocol::Resp3 };
        let entries = Vec::from_iter(
            (0..rng.random_range(0..40))
                .map(|_| (&bytes[..rng.random_range(0..102)], draw_score(&mut rng))),
        );
        let (mut actual, mut expected) = (Vec::new(), Vec::new());
        ReplyWriter::new(&mut actual, protocol).write_scored_members(&entries, is_pair);
        for (member, score) in entries {
            expected.extend(is_pair.then_some(b"*2\r\n").into_iter().flatten());
            expected.extend(encode_value(&Value::Bulk(member.to_vec()), protocol));
            expected.extend(encode_value(&Value::Double(score), protocol));
        }
        assert_eq!(actual, expected);
    }
}
