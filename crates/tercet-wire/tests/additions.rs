//! A release reads the messages of one that has appended fields, and the reverse.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tercet_wire::decode_message;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct OldReport {
    name: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct NewReport {
    name: String,
    latency_ms: Option<f64>,
    count: u64,
    is_full: bool,
    zones: Vec<String>,
    reason: String,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Status<T: Serialize + DeserializeOwned> {
    #[serde(with = "tercet_wire::delimited", bound = "")]
    rows: Vec<T>,
    #[serde(bound = "")]
    last: T,
}

fn build_status<T: Clone + Serialize + DeserializeOwned>(report: T) -> Status<T> {
    Status { rows: vec![report.clone(); 3], last: report }
}

fn convert_message<T: DeserializeOwned>(message: &impl Serialize) -> T {
    decode_message(&postcard::to_stdvec(message).unwrap()).unwrap()
}

#[test]
fn appended_fields_are_ignored_or_read_as_zero() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..1000 {
        let name = "n".repeat(rng.random_range(0..300));
        let old = build_status(OldReport { name: name.clone() });
        let new = build_status(NewReport {
            name: name.clone(),
            latency_ms: rng.random::<bool>().then(|| rng.random()),
            count: rng.random(),
            is_full: rng.random(),
            zones: vec!["zone".to_owned(); rng.random_range(0..4)],
            reason: "r".repeat(rng.random_range(0..300)),
        });
        assert_eq!(convert_message::<Status<OldReport>>(&new), old);
        assert_eq!(convert_message::<Status<NewReport>>(&new), new);
        let expected = build_status(NewReport { name, ..NewReport::default() });
        assert_eq!(convert_message::<Status<NewReport>>(&old), expected);
    }
}

#[test]
fn false_lengths_are_errors() {
    let input = postcard::to_stdvec(&u64::MAX).unwrap();
    assert!(decode_message::<Vec<u64>>(&input).is_err());
    assert!(decode_message::<String>(b"\x05abc").is_err());
}

#[test]
fn json_has_no_length_prefixes() {
    let status = build_status(OldReport { name: "a".to_owned() });
    let json = serde_json::to_value(&status).unwrap();
    assert_eq!(json["rows"][2]["name"], "a");
    assert_eq!(serde_json::from_value::<Status<OldReport>>(json).unwrap(), status);
}
