//! Memory and CPU cost of the data structures alone, without networking or replication.
//!
//! `cargo bench -p tercet-data --bench structures [-- SCENARIO [COUNT]]`. Each scenario runs in
//! its own process, so that RSS growth is its own.

use std::hint::black_box;
use std::process::Command;
use std::time::Instant;

use rustix::time::{ClockId, clock_gettime};
use tercet_data::effect::{EffectEncoder, Opcode};
use tercet_data::{
    End, ExpiryUpdate, KeyBuilder, KeyHasher, LoadedKey, SegmentBuilder, SlotTable, Transaction,
    hash_member,
};
use tercet_prefetch::PrefetchQueue;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const HASHER: KeyHasher = KeyHasher::new(1);
/// The slots of one of six compute nodes.
const SLOT_COUNT: u64 = 2731;
const OPERATION_COUNT: u64 = 1_000_000;
const PIPELINE_DEPTH: u64 = 16;

/// A name, the function and its default element count.
type Scenario = (&'static str, fn(u64), u64);
const SCENARIOS: [Scenario; 7] = [
    ("strings", |count| run_strings(count, |_| 256), 4_000_000),
    ("sessions", |count| run_strings(count, get_session_length), 4_000_000),
    ("hashes", run_hashes, 1_000_000),
    ("sorted-set", run_sorted_set, 5_000_000),
    ("list", run_list, 5_000_000),
    ("load-keys", run_key_load, 4_000_000),
    ("load-sorted-set", run_sorted_set_load, 5_000_000),
];

fn main() {
    let mut arguments = std::env::args().skip(1).filter(|argument| argument != "--bench");
    let Some(selected) = arguments.next() else {
        for (name, ..) in SCENARIOS {
            assert!(
                Command::new(std::env::current_exe().unwrap())
                    .arg(name)
                    .status()
                    .unwrap()
                    .success()
            );
        }
        return;
    };
    let (name, run, count) =
        SCENARIOS.into_iter().find(|scenario| scenario.0 == selected).expect("unknown scenario");
    println!("{name}");
    run(arguments.next().map_or(count, |count| count.parse().expect("COUNT is not an integer")));
}

fn read_resident_bytes() -> f64 {
    let statistics = std::fs::read_to_string("/proc/self/statm").unwrap();
    statistics.split(' ').nth(1).unwrap().parse::<f64>().unwrap()
        * rustix::param::page_size() as f64
}

/// Returns a function that prints the RSS growth since now, per element.
fn track_memory(count: u64) -> impl Fn(&[SlotTable]) {
    let start_bytes = read_resident_bytes();
    move |tables| {
        let accounted_bytes = tables.iter().map(SlotTable::memory_bytes).sum::<usize>() as f64;
        let [resident, accounted] = [read_resident_bytes() - start_bytes, accounted_bytes]
            .map(|bytes| bytes / count as f64);
        println!("  {:<34}{resident:8.1} B ({accounted:.1} accounted)", "RSS");
    }
}

fn measure_total<T>(name: &str, count: u64, run: impl FnOnce() -> T) -> T {
    let (start_cpu, start) = (clock_gettime(ClockId::ProcessCPUTime), Instant::now());
    let result = run();
    let cpu = clock_gettime(ClockId::ProcessCPUTime) - start_cpu;
    let cpu_ns = (cpu.tv_sec as f64 * 1e9 + cpu.tv_nsec as f64) / count as f64;
    println!("  {name:<34}{cpu_ns:8.0} CPU ns ({:.2?} in total)", start.elapsed());
    result
}

fn measure_each(name: &str, count: u64, run: impl FnMut(u64)) {
    measure_total(name, count, || (0..count).for_each(run));
}

fn draw_number(index: u64, limit: u64) -> u64 {
    hash_member(limit, &index.to_le_bytes()) % limit
}

fn format_name<const LENGTH: usize>(number: u64) -> [u8; LENGTH] {
    let mut name = [b'k'; LENGTH];
    name[LENGTH - 8..].copy_from_slice(&number.to_be_bytes());
    name
}

/// Exponential from 100 B to 1 KB, with a mean near 256 B.
fn get_session_length(index: u64) -> usize {
    let uniform = (1 + draw_number(index, 1 << 20)) as f64 / f64::from(1 << 20);
    (100 + (-156.0 * uniform.ln()) as usize).min(1024)
}

fn create_tables(count: u64) -> Vec<SlotTable> {
    let mut tables: Vec<_> = (0..count).map(|_| SlotTable::new(HASHER)).collect();
    tables.iter_mut().for_each(SlotTable::enable_versions);
    tables
}

/// Runs and commits one transaction.
fn execute_transaction(
    table: &mut SlotTable,
    effects: &mut Vec<u8>,
    run: impl FnOnce(&mut Transaction<'_>),
) {
    effects.clear();
    run(&mut table.begin(1, effects));
    if !effects.is_empty() {
        table.seal_record(1);
        table.advance_commit(1);
    }
}

/// The operation indexes of the pipeline that starts at `index`, if one does.
fn get_pipeline(index: u64, is_prefetched: bool) -> std::ops::Range<u64> {
    index
        ..index
            + if is_prefetched && index.is_multiple_of(PIPELINE_DEPTH) { PIPELINE_DEPTH } else { 0 }
}

fn locate_key(number: u64) -> (usize, [u8; 20]) {
    (draw_number(number, SLOT_COUNT) as usize, format_name(number))
}

fn run_strings(count: u64, get_length: fn(u64) -> usize) {
    let (print_memory, mut tables, effects) =
        (track_memory(count), create_tables(SLOT_COUNT), &mut Vec::new());
    for (name, offset) in [("SET EX, new key", 0), ("SET EX, overwrite", count)] {
        measure_each(name, count, |index| {
            let (slot, key) =
                locate_key(if offset == 0 { index } else { draw_number(index, count) });
            let (value, expiry) =
                (&[7; 1024][..get_length(offset + index)], ExpiryUpdate::At(1000 + offset + index));
            execute_transaction(&mut tables[slot], effects, |transaction| {
                transaction.set_string(&key, value, expiry).unwrap()
            });
        });
        print_memory(&tables);
    }
    let (mut reply, mut queue) = (Vec::new(), PrefetchQueue::default());
    for (name, is_prefetched) in [("GET", false), ("GET, prefetched", true)] {
        measure_each(name, OPERATION_COUNT, |index| {
            for take_step in [SlotTable::queue_bucket, SlotTable::queue_entry] {
                for (slot, key) in get_pipeline(index, is_prefetched)
                    .map(|index| locate_key(draw_number(index, count)))
                {
                    take_step(&tables[slot], HASHER.hash_key(&key), &mut queue);
                }
                queue.issue_prefetches();
            }
            let (slot, key) = locate_key(draw_number(index, count));
            tables[slot]
                .begin(1, effects)
                .get_string(&key)
                .unwrap()
                .unwrap()
                .clone_into(black_box(&mut reply));
        });
    }
    measure_total("active expiry", count, || {
        for table in &mut tables {
            while table.key_count() > 0 {
                effects.clear();
                table.begin(u64::MAX - 1, effects).expire_due(64);
                table.seal_record(1);
                table.advance_commit(1);
            }
        }
    });
}

fn run_hashes(count: u64) {
    let (print_memory, mut tables, effects) =
        (track_memory(count), create_tables(SLOT_COUNT), &mut Vec::new());
    for (name, field_count) in [("HSET of 30 fields, new key", 30), ("HSET of 1 field", 1)] {
        measure_each(name, count, |index| {
            let (slot, key) =
                locate_key(if field_count == 30 { index } else { draw_number(index, count) });
            execute_transaction(&mut tables[slot], effects, |transaction| {
                let mut writer = transaction.write_hash(&key).unwrap();
                for field in index..index + field_count {
                    writer.insert(&format_name::<8>(field % 30), &[7; 16]);
                }
            });
        });
        print_memory(&tables);
    }
    measure_each("HGET", OPERATION_COUNT, |index| {
        let (slot, key) = locate_key(draw_number(index, count));
        let mut transaction = tables[slot].begin(1, effects);
        assert!(
            transaction
                .get_hash(&key)
                .unwrap()
                .unwrap()
                .get(&format_name::<8>(index % 30))
                .is_some()
        );
    });
}

fn run_sorted_set(count: u64) {
    let (print_memory, mut tables, effects) =
        (track_memory(count), create_tables(1), &mut Vec::new());
    let draw_member = |index| format_name::<16>(draw_number(index, count));
    let increment_score = |transaction: &mut Transaction<'_>, member: &[u8], index| {
        let increment = 1.0 + draw_number(index, 1_000_000) as f64;
        transaction
            .write_sorted_set(b"key")
            .unwrap()
            .update(member, |score| Some(score.unwrap_or(0.0) + increment));
    };
    let mut queue = PrefetchQueue::default();
    let mut prefetch_pipeline = |table: &SlotTable, index, is_prefetched| {
        let mut lookups: Vec<_> = get_pipeline(index, is_prefetched)
            .map(|index| (draw_member(index), tercet_data::MemberPrefetch::default()))
            .collect();
        while !lookups.is_empty() {
            lookups.retain_mut(|(member, progress)| {
                table.queue_member(HASHER.hash_key(b"key"), member, progress, &mut queue)
            });
            queue.issue_prefetches();
        }
    };
    measure_each("ZADD, new member", count, |index| {
        execute_transaction(&mut tables[0], effects, |transaction| {
            increment_score(transaction, &format_name::<16>(index), index)
        });
    });
    for (suffix, is_prefetched) in [("", false), (", prefetched", true)] {
        print_memory(&tables);
        let table = &mut tables[0];
        measure_each(&format!("ZINCRBY{suffix}"), OPERATION_COUNT, |index| {
            prefetch_pipeline(table, index, is_prefetched);
            execute_transaction(table, effects, |transaction| {
                increment_score(transaction, &draw_member(index), index)
            });
        });
        measure_each(&format!("ZRANK{suffix}"), OPERATION_COUNT, |index| {
            prefetch_pipeline(table, count.next_multiple_of(PIPELINE_DEPTH) + index, is_prefetched);
            let member = draw_member(count.next_multiple_of(PIPELINE_DEPTH) + index);
            black_box(
                table
                    .begin(1, effects)
                    .get_sorted_set(b"key")
                    .unwrap()
                    .unwrap()
                    .get_rank(&member)
                    .unwrap(),
            );
        });
    }
    print_memory(&tables);
    let table = &mut tables[0];
    for uncommitted_count in [0, 30, 500] {
        table.advance_commit(1);
        for index in 0..uncommitted_count {
            increment_score(&mut table.begin(1, effects), &draw_member(index), index);
            table.seal_record(1);
        }
        for (name, is_range) in [("ZRANK", false), ("ZREVRANGE 0 99", true)] {
            measure_each(&format!("{name}, {uncommitted_count} uncommitted"), 50_000, |index| {
                assert!(table.can_read_committed(b"key", 1));
                let mut transaction = table.begin(1, effects);
                transaction.use_committed_view();
                let set = transaction.get_sorted_set(b"key").unwrap().unwrap();
                if is_range {
                    assert_eq!(
                        set.range(set.len() - 100..usize::MAX)
                            .rev()
                            .filter(|element| black_box(element).1 > 0.0)
                            .count(),
                        100
                    );
                } else {
                    black_box(set.get_rank(&draw_member(index)).unwrap());
                }
            });
        }
    }
    measure_total("RENAME, per member", count, || {
        table.begin(1, effects).rename(b"key", b"renamed").unwrap()
    });
    measure_total("COPY, per member", count, || {
        table.begin(1, effects).copy(b"renamed", b"key").unwrap()
    });
}

fn run_list(count: u64) {
    let (print_memory, mut tables, effects) =
        (track_memory(count), create_tables(1), &mut Vec::new());
    for (name, push_end, pop_end, pop_count) in [
        ("RPUSH of 100 B", End::Back, End::Front, 0),
        ("RPUSH and LPOP", End::Back, End::Front, 1),
        ("LPUSH and RPOP", End::Front, End::Back, 1),
    ] {
        measure_each(name, count, |_| {
            execute_transaction(&mut tables[0], effects, |transaction| {
                let mut writer = transaction.write_list(b"key").unwrap();
                writer.push(push_end, &[7; 100]);
                writer.pop(pop_end, pop_count);
            });
        });
    }
    print_memory(&tables);
}

/// Encodes `count` elements in hash order, as storage returns them, in 8 equal hash ranges.
fn encode_ranges(
    count: u64,
    prefix: &[u8],
    get_hash: impl Fn(u64) -> u64,
    encode: impl Fn(&mut Vec<u8>, u64, u64),
) -> Vec<(std::ops::RangeInclusive<u64>, Vec<u8>)> {
    let mut hashes: Vec<_> = (0..count).map(|number| (get_hash(number), number)).collect();
    hashes.sort_unstable();
    let mut ranges: Vec<_> =
        (0..8).map(|index| (index << 61..=index << 61 | u64::MAX >> 3, prefix.to_vec())).collect();
    hashes
        .into_iter()
        .for_each(|(hash, number)| encode(&mut ranges[(hash >> 61) as usize].1, hash, number));
    ranges
}

fn run_key_load(count: u64) {
    let ranges = encode_ranges(
        count,
        &[],
        |number| HASHER.hash_key(&format_name::<20>(number)),
        |effects, key_hash, number| {
            EffectEncoder::new(effects, key_hash, &format_name::<20>(number))
                .put_string(&[7; 100], None);
        },
    );
    let segments: Vec<_> = measure_total("build segments", count, || {
        let segments = ranges.iter().flat_map(|(range, effects)| {
            let mut builder = SegmentBuilder::new(HASHER, range.clone());
            builder.push_effects(effects).unwrap();
            builder.finish()
        });
        segments.collect()
    });
    let mut table = SlotTable::new_unloaded(HASHER);
    let ticket = table.begin_scan(0..=u64::MAX);
    measure_total("install segments", count, || {
        segments.into_iter().for_each(|segment| assert!(table.install_segment(&ticket, segment)))
    });
    assert!(table.is_loaded() && table.key_count() as u64 == count);
}

fn run_sorted_set_load(count: u64) {
    let (key_hash, mut header) = (HASHER.hash_key(b"key"), Vec::new());
    EffectEncoder::new(&mut header, key_hash, b"key").put_empty_value(Opcode::PutSortedSet, None);
    let ranges = encode_ranges(
        count,
        &header,
        |number| hash_member(key_hash, &format_name::<16>(number)),
        |effects, _, number| {
            EffectEncoder::new(effects, key_hash, b"key")
                .set_score(&format_name::<16>(number), draw_number(number, 1_000_000) as f64);
        },
    );
    let pool = rayon::ThreadPoolBuilder::new().num_threads(8).build().unwrap();
    let loaded = measure_total("bulk build on 8 threads", count, || {
        let parts = pool.broadcast(|context| {
            let (range, effects) = &ranges[context.index()];
            let mut builder = KeyBuilder::new(range.clone());
            builder.push_effects(effects).unwrap();
            builder
        });
        pool.install(|| LoadedKey::from_member_ranges(parts).unwrap())
    });
    println!("  {:<34}{:8.1} B", "accounted", loaded.memory_bytes() as f64 / count as f64);
    measure_total("insertion of the first range", count / 8, || {
        SlotTable::new(HASHER).apply_effects(&ranges[0].1).unwrap()
    });
}
