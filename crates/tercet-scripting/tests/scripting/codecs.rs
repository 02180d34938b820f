//! Properties of the `cjson`, `cmsgpack` and `struct` libraries.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::Value as Json;

use crate::Node;

/// Values that Lua represents exactly: no empty arrays, and numbers of few digits.
fn generate_json() -> impl Strategy<Value = Json> {
    let leaf = prop_oneof![
        any::<bool>().prop_map(Json::from),
        any::<i32>().prop_map(Json::from),
        "(?s).*".prop_map(Json::from)
    ];
    leaf.prop_recursive(4, 64, 20, |element| {
        prop_oneof![
            prop::collection::vec(element.clone(), 1..20).prop_map(Json::from),
            prop::collection::btree_map(".*", element, 1..20).prop_map(Json::from_iter),
        ]
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(1000) })]

    #[test]
    fn round_trips_through_json_and_message_pack(expected in generate_json()) {
        let source = "return cjson.encode(cmsgpack.unpack(cmsgpack.pack(cjson.decode(ARGV[1]))))";
        let reply = Node::new().evaluate(source, &[expected.to_string().as_bytes()]);
        prop_assert_eq!(serde_json::from_slice::<Json>(reply.as_bytes().unwrap()).unwrap(), expected);
    }

    #[test]
    fn reports_malformed_input_as_catchable_errors(
        bytes in any::<Vec<u8>>(),
        json in r#"[\[\]{}",:\\u0-9a-fnt .+-]{0,20}"#,
        format in "[bBhHlLTiIfdxcs<>!0-9 ]{0,8}",
    ) {
        let source = "pcall(cmsgpack.unpack, ARGV[1]) pcall(cjson.decode, ARGV[1]) pcall(cjson.decode, ARGV[2])
            pcall(struct.unpack, ARGV[3], ARGV[1]) pcall(struct.size, ARGV[3])
            pcall(struct.pack, ARGV[3], 1, -2, 1e300, 4, 5, 6, 7, 8) return 1";
        prop_assert_eq!(Node::new().evaluate(source, &[&bytes, json.as_bytes(), format.as_bytes()]), 1.into());
    }
}
