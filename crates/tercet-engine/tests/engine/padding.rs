//! Strings that a small effect extends with zeros.

use std::ops::ControlFlow;

use tercet_data::effect::Opcode;
use tercet_engine::{EngineConfig, ScanRequest, Selection};
use tercet_log::HashRange;
use tercet_log::message::ReadItem;
use tercet_simdisk::{SimulatedDisk, SimulatedFileSystem};

use crate::support::*;

const MAX_KEY_BYTES: u64 = 1 << 20;
const MAX_ALLOCATED_BYTES: u64 = 10 * MAX_KEY_BYTES;

/// `flush_count` is 1 to flush the empty strings, and 2 to flush their padding too.
fn create_node(
    key_count: usize,
    offsets: &[u64],
    flush_count: usize,
) -> TestNode<SimulatedFileSystem> {
    let mut node = TestNode::open(SimulatedDisk::new(0).mount(), EngineConfig::default()).unwrap();
    let keys = Vec::from_iter((0..key_count).map(|index| index.to_string()));
    node.commit(1, keys.iter().map(|key| encode_set(key, b"old"))).unwrap();
    if flush_count > 0 {
        node.flush();
    }
    for &offset in offsets {
        let pad_key = |key: &String| {
            encode_effects(key, |encoder| encoder.append(Opcode::SetRange, None, &[offset], b"v"))
        };
        node.commit(1, keys.iter().map(pad_key)).unwrap();
    }
    if flush_count > 1 {
        node.engine.request_flush();
        while node.engine.run_flush_step(&mut |_| {}).unwrap() {}
    }
    node
}

#[test]
fn scan_builds_one_padded_string_at_a_time() {
    for flush_count in 0..3 {
        let node = create_node(100, &[900_000], flush_count);
        let request =
            ScanRequest { max_key_bytes: Some(MAX_KEY_BYTES), ..create_request(1, Selection::ALL) };
        let mut key_count = 0;
        let mut check_item = |item| {
            let ReadItem::Effects { effects, .. } = item else { return ControlFlow::Continue(()) };
            for effect in tercet_data::effect::decode_effects(&effects).map(Result::unwrap) {
                assert_eq!((effect.opcode, effect.body.len()), (Opcode::PutString, 900_002));
                assert!(effect.body.starts_with(b"\0old\0") && effect.body.ends_with(b"\0v"));
                key_count += 1;
            }
            ControlFlow::Continue(())
        };
        let mut scanner = node.engine.create_scanner(Default::default());
        let peak_bytes =
            allocation_counter::measure(|| scanner.scan(request, &mut check_item).unwrap())
                .bytes_max;
        assert_eq!(key_count, 100);
        assert!(peak_bytes < MAX_ALLOCATED_BYTES, "{peak_bytes} after {flush_count} flushes");
    }
}

#[test]
fn large_padded_string_is_reported_without_being_built() {
    let one_member = HashRange { first: 1, last: 1 };
    for flush_count in 0..3 {
        let node = create_node(1, &[2_000_000, 50_000_000, 3_000_000], flush_count);
        for selection in
            [Selection::ALL, select_key("0", HashRange::ALL), select_key("0", one_member)]
        {
            let request =
                ScanRequest { max_key_bytes: Some(MAX_KEY_BYTES), ..create_request(1, selection) };
            let allocations = allocation_counter::measure(|| {
                let output = node.scan(request).unwrap();
                assert_eq!(output.large_keys, [(b"0".to_vec(), 50_000_000)]);
                assert!(output.effects.is_empty());
            });
            assert!(allocations.bytes_max < MAX_ALLOCATED_BYTES, "after {flush_count} flushes");
        }
    }
}

/// The compressor's buffer counts as a copy, although it touches few of its pages.
#[test]
fn flush_and_scan_hold_few_copies_of_a_large_string() {
    const VALUE_BYTES: u64 = 20 << 20;
    let count_copies = |action: &mut dyn FnMut()| {
        (allocation_counter::measure(action).bytes_max as f64 / VALUE_BYTES as f64).round()
    };
    let mut node = create_node(3, &[VALUE_BYTES], 0);
    let flush_count = count_copies(&mut || node.flush());
    let set_byte =
        encode_effects("1", |encoder| encoder.append(Opcode::SetRange, None, &[9], b"v"));
    node.commit(1, [set_byte]).unwrap();
    let mut scanner = node.engine.create_scanner(Default::default());
    let mut prefixes = Vec::new();
    let mut check_item = |item| {
        let ReadItem::Effects { effects, .. } = item else { return ControlFlow::Continue(()) };
        for effect in tercet_data::effect::decode_effects(&effects).map(Result::unwrap) {
            assert!(effect.body.len() as u64 == VALUE_BYTES + 2 && effect.body.ends_with(b"\0v"));
            prefixes.push(effect.body[1..11].to_vec());
        }
        ControlFlow::Continue(())
    };
    let scan_count = count_copies(&mut || {
        scanner.scan(create_request(1, Selection::ALL), &mut check_item).unwrap()
    });
    prefixes.sort();
    assert_eq!(prefixes, [b"old\0\0\0\0\0\0\0", b"old\0\0\0\0\0\0\0", b"old\0\0\0\0\0\0v"]);
    assert!(flush_count <= 3.0 && scan_count <= 3.0, "{flush_count} and {scan_count} copies");
}
