//! Reading a key costs in proportion to its live size, whatever its history.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_data::effect::decode_effects;
use tercet_data::json::{self, DeltaList, Location, Operation, PackedValue};
use tercet_data::stream::{StreamDelta, StreamId, encode_items};
use tercet_data::{End, ExpiryUpdate, SlotTable, Transaction, ValueView};
use tercet_engine::{EngineConfig, EngineError, Pacer, ScanRequest, Selection};
use tercet_log::HashRange;
use tercet_log::message::{READ_RESPONSE_BYTES, ReadItem};
use tercet_simdisk::{SimulatedDisk, SimulatedFileSystem};

use crate::support::*;

const KEY: &[u8] = b"key";
const BLOCK_BYTES: usize = 256;

#[derive(Clone, Copy, Debug)]
enum ValueKind {
    String,
    Hash,
    Set,
    SortedSet,
    List,
    Stream,
    Json,
}

/// An owner's table, and a replica of its log.
struct History {
    table: SlotTable,
    node: TestNode<SimulatedFileSystem>,
}

impl History {
    fn new(config: EngineConfig) -> Self {
        let node = TestNode::open(SimulatedDisk::new(0).mount(), config).unwrap();
        Self { table: SlotTable::new(HASHER), node }
    }

    fn commit(&mut self, write: impl FnOnce(&mut Transaction<'_>)) {
        let mut effects = Vec::new();
        write(&mut self.table.begin(0, &mut effects));
        if !effects.is_empty() {
            self.node.commit(1, [effects]).unwrap();
        }
    }

    /// Checks the replica's value. Returns the size of its effects, and the bytes read for them.
    fn fetch_key(&mut self) -> (u64, u64) {
        let previous_bytes = self.node.engine.get_statistics().run_read_bytes_total;
        let effects =
            self.node.scan(create_request(1, select_key("key", HashRange::ALL))).unwrap().effects;
        let read_bytes = self.node.engine.get_statistics().run_read_bytes_total - previous_bytes;
        assert!(list_elements(&mut build_table(&effects)) == list_elements(&mut self.table));
        (effects.len() as u64, read_bytes)
    }
}

fn list_elements(table: &mut SlotTable) -> Vec<Vec<u8>> {
    let mut effects = Vec::new();
    let mut transaction = table.begin(0, &mut effects);
    let sort_elements = |mut elements: Vec<Vec<u8>>| {
        elements.sort_unstable();
        elements
    };
    match transaction.get_value(KEY).unwrap() {
        None => Vec::new(),
        Some(ValueView::String(value)) => vec![value.to_vec()],
        Some(ValueView::Hash(hash)) => {
            sort_elements(hash.iter().map(|(field, value)| [field, value].concat()).collect())
        }
        Some(ValueView::Set(set)) => sort_elements(set.iter().map(Vec::from).collect()),
        Some(ValueView::SortedSet(set)) => {
            set.iter().map(|(member, score)| [member, &score.to_le_bytes()].concat()).collect()
        }
        Some(ValueView::List(list)) => list.iter().map(Vec::from).collect(),
        Some(ValueView::Stream(stream)) => (stream.iter_from(StreamId::MIN))
            .flat_map(|entry| entry.iter_fields().map(|(_, value)| value.to_vec()))
            .collect(),
        Some(ValueView::Json(view)) => vec![view.to_packed().as_bytes().to_vec()],
    }
}

/// Changes an array, which is created if it is absent.
fn splice_array(transaction: &mut Transaction<'_>, removed: Range<usize>, element: Option<&[u8]>) {
    if !transaction.contains_key(KEY).unwrap() {
        transaction.set_json(KEY, &json::Value::EMPTY_ARRAY.into()).unwrap();
    }
    let text = element.map(|bytes| {
        format!("{:?}", String::from_utf8_lossy(&bytes[..60]).escape_default().to_string())
    });
    let array =
        PackedValue::parse_elements(text.as_ref().map(String::as_bytes).as_slice()).unwrap();
    let (elements, mut deltas) = (array.as_value().as_collection().unwrap(), DeltaList::new(None));
    let operation =
        Operation::Splice { index: removed.start, removed_count: removed.len(), elements };
    deltas.push(Location::ROOT, operation).unwrap();
    transaction.update_json(KEY, &deltas).unwrap();
}

fn generate_element(number: u64) -> Vec<u8> {
    generate_bytes(number, 200)
}

/// `numbers` are those of the elements in the key. A string only overwrites its bytes.
fn apply_random_write(
    transaction: &mut Transaction<'_>,
    kind: ValueKind,
    numbers: &mut Range<u64>,
    target_count: u64,
    random: &mut ChaCha8Rng,
) {
    let count = numbers.end - numbers.start;
    let (index, value) = (random.random_range(0..count.max(1)), generate_element(random.random()));
    if count > target_count {
        let removed = numbers.start..numbers.start + random.random_range(1..=count - target_count);
        numbers.start = removed.end;
        let removed_count = removed.clone().count();
        let mut elements = removed.map(generate_element);
        match kind {
            ValueKind::String => {}
            ValueKind::Hash => {
                assert!(elements.all(|e| transaction.write_hash(KEY).unwrap().remove(&e)))
            }
            ValueKind::Set => {
                assert!(elements.all(|e| transaction.write_set(KEY).unwrap().remove(&e)))
            }
            ValueKind::SortedSet => {
                assert!(elements.all(|e| transaction.write_sorted_set(KEY).unwrap().remove(&e)));
            }
            ValueKind::List => transaction.write_list(KEY).unwrap().pop(End::Front, removed_count),
            ValueKind::Json => splice_array(transaction, 0..removed_count, None),
            ValueKind::Stream => {
                let delta = StreamDelta::Trim(removed_count).encode();
                transaction.apply_stream_delta(KEY, &delta).unwrap();
            }
        }
        return;
    }
    let is_update = count > 0 && random.random_bool(0.5);
    let is_update = is_update && !matches!(kind, ValueKind::Set | ValueKind::Stream);
    let element = generate_element(if is_update { numbers.start + index } else { numbers.end });
    numbers.end += u64::from(!is_update);
    match kind {
        ValueKind::String => _ = transaction.set_range(KEY, 200 * index as usize, &value).unwrap(),
        ValueKind::Hash => _ = transaction.write_hash(KEY).unwrap().insert(&element, &value),
        ValueKind::Set => _ = transaction.write_set(KEY).unwrap().insert(&element),
        ValueKind::SortedSet => {
            transaction.write_sorted_set(KEY).unwrap().insert(&element, random.random());
        }
        ValueKind::List => {
            let (mut list, index) = (transaction.write_list(KEY).unwrap(), index as usize);
            match random.random_range(0..3) {
                _ if !is_update => list.push(End::Back, &element),
                0 => list.set(index, &value),
                choice => {
                    list.insert(index, &value);
                    let other =
                        list.view().get(random.random_range(0..list.len())).unwrap().to_vec();
                    assert_eq!(
                        list.remove_matching(&other, 5, [End::Front, End::Back][choice - 1]),
                        1
                    );
                }
            }
        }
        ValueKind::Json => {
            let index = index as usize;
            splice_array(transaction, index..index + usize::from(is_update), Some(&value));
        }
        ValueKind::Stream => {
            let id = StreamId { milliseconds: numbers.end, sequence: 0 };
            let items = &encode_items(&[&b"field"[..], &element]);
            transaction
                .apply_stream_delta(KEY, &StreamDelta::Append { id, items }.encode())
                .unwrap();
        }
    }
}

#[test]
fn read_bytes_follow_the_live_size_for_every_type() {
    use ValueKind::*;

    for (seed, kind) in (0..).zip([String, Hash, Set, SortedSet, List, Stream, Json]) {
        // No checkpoint runs, as on a node whose other data dwarfs the key.
        let mut history = History::new(EngineConfig {
            block_bytes: BLOCK_BYTES,
            scan_read_bytes: 4096,
            checkpoint_min_tail_bytes: u64::MAX,
            segment_bytes: 1 << 20,
            ..EngineConfig::default()
        });
        history.commit(|transaction| {
            for index in 0..100 {
                let key = format!("neighbor:{index}");
                transaction.set_string(key.as_bytes(), b"value", ExpiryUpdate::Clear).unwrap();
            }
        });
        let (mut random, mut numbers) = (ChaCha8Rng::seed_from_u64(seed), 1..1);
        for target_count in [50, 5000, 20, 500] {
            for _ in 0..30 {
                history.commit(|transaction| {
                    for _ in 0..400 {
                        apply_random_write(
                            transaction,
                            kind,
                            &mut numbers,
                            target_count,
                            &mut random,
                        );
                    }
                    let key = format!("neighbor:{}", random.random_range(0..100));
                    transaction.set_string(key.as_bytes(), b"newer", ExpiryUpdate::Clear).unwrap();
                });
                history.node.flush();
                let (live_bytes, read_bytes) = history.fetch_key();
                // Beside the blocks, each of up to 20 sections costs two pages.
                let max_bytes = 4 * live_bytes + 512 * BLOCK_BYTES as u64 + 20 * 8192;
                assert!(read_bytes < max_bytes, "{kind:?}: {read_bytes} bytes for {live_bytes}");
            }
        }
        let effects = history.node.scan(create_request(1, Selection::ALL)).unwrap().effects;
        let neighbors = decode_effects(&effects).filter(|effect| effect.unwrap().key != KEY);
        assert_eq!(neighbors.count(), 100);
    }
}

/// A job queue that removes each finished job with `LREM`.
#[test]
fn replay_of_removals_takes_far_less_time_than_their_searches() {
    let mut history = History::new(EngineConfig::default());
    let format_job = |number: u64| format!("job:{number:036}").into_bytes();
    history.commit(|transaction| {
        let mut list = transaction.write_list(KEY).unwrap();
        (0..100_000).for_each(|number| list.push(End::Back, &format_job(number)));
    });
    let start_time = read_cpu_time();
    for number in 99_999..100_999 {
        history.commit(|transaction| {
            let mut list = transaction.write_list(KEY).unwrap();
            assert_eq!(list.remove_matching(&format_job(number), 1, End::Front), 1);
            list.push(End::Back, &format_job(number + 1));
        });
    }
    let search_time = read_cpu_time() - start_time;
    history.fetch_key();
    let replay_time = read_cpu_time() - start_time - search_time;
    assert!(replay_time < search_time / 4, "{replay_time:?} against {search_time:?}");
}

fn read_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
}

fn create_unflushed_stream() -> History {
    let mut history = History::new(EngineConfig::default());
    history.commit(|transaction| {
        let (mut random, mut numbers) = (ChaCha8Rng::seed_from_u64(0), 1..1);
        for _ in 0..20_000 {
            apply_random_write(transaction, ValueKind::Stream, &mut numbers, u64::MAX, &mut random);
        }
    });
    history
}

#[test]
fn large_unflushed_key_is_reported_without_a_replay_and_a_replay_can_be_cancelled() {
    let history = create_unflushed_stream();
    let request = create_request(1, select_key("key", HashRange::ALL));
    let call_count = Arc::new(AtomicUsize::new(0));
    let pacer_count = call_count.clone();
    let mut scanner = history.node.engine.create_scanner(Pacer::new(move |_| {
        let is_cancelled = pacer_count.fetch_add(1, Ordering::Relaxed) >= 3;
        if is_cancelled { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }));
    let output =
        collect_scan(&mut scanner, ScanRequest { max_key_bytes: Some(1 << 20), ..request });
    assert!(matches!(output.unwrap().large_keys[..], [(_, 4_000_000..5_000_000)]));
    assert_eq!(call_count.load(Ordering::Relaxed), 0);

    // A replay would call the pacer ten times, and so be cancelled.
    let scan = ScanRequest { max_key_bytes: Some(1 << 20), ..create_request(1, Selection::ALL) };
    let output = collect_scan(&mut scanner, scan).unwrap();
    assert!(
        matches!(output.large_keys[..], [(_, 4_000_000..5_000_000)]) && output.effects.is_empty()
    );

    assert!(matches!(collect_scan(&mut scanner, request), Err(EngineError::Cancelled)));
    assert_eq!(call_count.load(Ordering::Relaxed), 4);
}

#[test]
fn replayed_key_is_emitted_in_bounded_items() {
    let mut history = create_unflushed_stream();
    history.node.flush();
    history.commit(|transaction| {
        transaction.apply_stream_delta(KEY, &StreamDelta::Trim(1).encode()).unwrap();
    });
    let mut item_sizes = Vec::new();
    let mut add_item = |item| {
        if let ReadItem::Effects { effects, .. } = item {
            item_sizes.push(effects.len());
        }
        ControlFlow::Continue(())
    };
    let request = create_request(1, select_key("key", HashRange::ALL));
    history.node.engine.create_scanner(Pacer::default()).scan(request, &mut add_item).unwrap();
    assert!(item_sizes.len() > 20 && item_sizes.iter().all(|&size| size < 2 * READ_RESPONSE_BYTES));
}
