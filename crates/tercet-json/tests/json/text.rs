use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_json::{JsonError, MAX_DEPTH, PackedValue, Value};

use crate::{join_items, parse_text};

#[test]
fn numbers_and_strings_are_exact() {
    let text = r#"[18446744073709551615,9007199254740993,-9223372036854775808,0,-0.0,0.1,5.0,5e-324,1.7976931348623157e+308,"\u0000é😀\"\\"]"#;
    assert_eq!(parse_text(text).as_value().to_string(), text);
}

#[test]
fn every_float_keeps_its_bits() {
    let random = &mut ChaCha8Rng::seed_from_u64(0);
    for _ in 0..100_000 {
        let magnitude = random.random::<i64>() >> random.random_range(0..64);
        let decimal = magnitude as f64 / 10_f64.powi(random.random_range(0..10));
        for number in
            [decimal, f64::from_bits(random.random())].into_iter().filter(|n| n.is_finite())
        {
            let packed =
                parse_text(&PackedValue::from(Value::Float(number)).as_value().to_string());
            assert!(
                matches!(packed.as_value(), Value::Float(actual) if actual.to_bits() == number.to_bits())
            );
        }
    }
}

#[test]
fn repeated_name_keeps_its_first_position_and_last_value() {
    for count in [1, 100] {
        let others = join_items(count, |index| format!("\"{index}\":0"));
        let packed = parse_text(&format!(r#"{{"a":1,{others},"a":[2]}}"#));
        assert_eq!(packed.as_value().to_string(), format!(r#"{{"a":[2],{others}}}"#));
    }
}

#[test]
fn nesting_is_limited() {
    let nest = |depth| "[".repeat(depth) + &"]".repeat(depth);
    assert_eq!(parse_text(&nest(MAX_DEPTH)).as_value().measure_depth(), MAX_DEPTH);
    for depth in [MAX_DEPTH + 1, 1_000_000] {
        assert_eq!(PackedValue::parse(nest(depth).as_bytes()).unwrap_err(), JsonError::TooDeep);
    }
}

#[test]
fn invalid_text_is_refused() {
    let texts: [&[u8]; 9] = [
        b"",
        b"{a:1}",
        b"[1,]",
        b"1 2",
        b"NaN",
        b"1e999",
        b"\"\xff\"",
        b"\"\\ud800\"",
        b"\xef\xbb\xbf1",
    ];
    for text in texts {
        let result = PackedValue::parse(text);
        assert!(matches!(result, Err(JsonError::InvalidText(_))), "{}", text.escape_ascii());
    }
}
