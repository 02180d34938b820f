//! Measures the engine alone: CPU per record, WAL latency, recovery, `Fetch` and `Scan`.

mod workload;

use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use tercet_engine::fs::LocalFileSystem;
use tercet_engine::{EngineConfig, LogWriter, Result, ScanRequest, Scanner, Selection};
use tercet_log::durable::LogWrite;
use tercet_log::message::ReadItem;
use tercet_log::{Epoch, HashRange, Record, RecordHeader, RecordKind, Slot};
use workload::{Generator, HASHER, LARGE_KEY, Workload, format_session_key};

type Engine = tercet_engine::Engine<LocalFileSystem>;

const SCAN_COUNT: usize = 3;

#[derive(Parser)]
struct Arguments {
    workload: Workload,
    /// The parent of the temporary data directory.
    #[arg(long, default_value = "target")]
    directory: PathBuf,
    #[arg(long, default_value_t = 2_000_000_000)]
    log_bytes: u64,
    #[arg(long, default_value_t = 0)]
    checkpoint_min_tail_bytes: u64,
    /// A smaller one leaves more sections.
    #[arg(long, default_value_t = EngineConfig::default().memtable_bytes)]
    memtable_bytes: u64,
    /// Records per WAL write.
    #[arg(long, default_value_t = 256)]
    batch_size: usize,
    /// Scans use 2 to this power threads.
    #[arg(long, default_value_t = 3)]
    scan_thread_bits: u32,
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let fs = LocalFileSystem::new(&directory)?;
    let config = EngineConfig {
        checkpoint_min_tail_bytes: arguments.checkpoint_min_tail_bytes,
        memtable_bytes: arguments.memtable_bytes,
        ..EngineConfig::default()
    };
    let open_engine = |label| {
        let start = Instant::now();
        Engine::open(fs.clone(), config.clone(), 1)
            .inspect(|_| println!("{label}: {:.0?}", start.elapsed()))
    };
    let (engine, writer) = open_engine("creation")?;
    measure_writes(&arguments, engine, writer)?;
    let (engine, _) = open_engine("recovery")?;
    measure_fetches(&arguments, &engine);
    (0..SCAN_COUNT).for_each(|_| measure_scan(&arguments, &engine));
    Ok(())
}

fn read_cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is not negative")
}

fn format_percentiles(mut latencies: Vec<Duration>) -> String {
    latencies.sort_unstable();
    let [p50, p99, p999] = [500, 990, 999].map(|rank| latencies[latencies.len() * rank / 1000]);
    format!("p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}")
}

fn measure_writes(
    arguments: &Arguments,
    engine: Engine,
    writer: LogWriter<LocalFileSystem>,
) -> Result<()> {
    let is_done = &AtomicBool::new(false);
    let steps: [&(dyn Fn() -> Result<bool> + Sync); 3] =
        [&|| engine.run_wal_step(), &|| engine.run_flush_step(&mut |_| {}), &|| {
            engine.run_compaction_step(&mut |_| {})
        }];
    thread::scope(|scope| {
        let threads = steps.map(|run_step| {
            scope.spawn(move || {
                while !is_done.load(Ordering::Relaxed) {
                    thread::sleep(Duration::from_millis(10));
                    while run_step().expect("background step failed") {}
                }
                read_cpu_time(ClockId::ThreadCPUTime)
            })
        });
        let record_count = append_records(arguments, &engine, writer);
        is_done.store(true, Ordering::Relaxed);
        let record_count = record_count?;
        let [segments, flush, compaction] =
            threads.map(|thread| thread.join().unwrap() / record_count);
        println!(
            "CPU per record: segments {segments:?}, flush {flush:?}, compaction {compaction:?}"
        );
        println!("{:?}", engine.get_statistics());
        Ok(())
    })
}

fn append_records(
    arguments: &Arguments,
    engine: &Engine,
    mut writer: LogWriter<LocalFileSystem>,
) -> Result<u32> {
    let mut generator = Generator::new(arguments.workload, rand::random());
    let create_append = |slot, lsn, kind, payload: &[u8]| {
        LogWrite::Append(Record::new(
            RecordHeader { slot, epoch: Epoch(1), lsn, kind, timestamp_ms: 0 },
            payload,
        ))
    };
    let slots = 0..arguments.workload.slot_count();
    let mut last_lsns = vec![1; slots.len()];
    let mut writes: Vec<_> =
        slots.map(|slot| create_append(slot, 1, RecordKind::EpochStart, &[])).collect();
    let (mut payload, mut latencies, mut cpu_time) = (Vec::new(), Vec::new(), Duration::ZERO);
    let start = Instant::now();
    while engine.get_statistics().appended_bytes_total < arguments.log_bytes {
        for _ in 0..arguments.batch_size {
            payload.clear();
            let slot = generator.generate_payload(&mut payload);
            let lsn = &mut last_lsns[usize::from(slot)];
            *lsn += 1;
            writes.push(create_append(slot, *lsn, RecordKind::Effects, &payload));
            writes.push(LogWrite::Commit { slot, lsn: *lsn });
        }
        while engine.is_flush_lagging() {
            thread::sleep(Duration::from_millis(1));
        }
        let (cpu_start, write_start) = (read_cpu_time(ClockId::ThreadCPUTime), Instant::now());
        writer.write(&writes)?;
        latencies.push(write_start.elapsed());
        cpu_time += read_cpu_time(ClockId::ThreadCPUTime) - cpu_start;
        writes.clear();
    }
    let record_count = (latencies.len() * arguments.batch_size) as u32;
    println!(
        "append: {record_count} records in {:.1?}, {:?} CPU each",
        start.elapsed(),
        cpu_time / record_count
    );
    println!("WAL write: {}", format_percentiles(latencies));
    Ok(record_count)
}

/// Returns the size of the effects.
fn read_selection(
    scanner: &mut Scanner<LocalFileSystem>,
    slot: Slot,
    selection: Selection<'_>,
    max_key_bytes: Option<u64>,
) -> u64 {
    let mut byte_count = 0;
    let mut count_bytes = |item| {
        if let ReadItem::Effects { effects, .. } = item {
            byte_count += effects.len() as u64;
        }
        ControlFlow::Continue(())
    };
    let request = ScanRequest {
        slot,
        commit_lsn: 0,
        min_lsn: 0,
        max_lsn: u64::MAX,
        selection,
        max_key_bytes,
    };
    scanner.scan(request, &mut count_bytes).expect("scan failed");
    byte_count
}

/// Runs are written with direct I/O, so the page cache starts cold.
fn measure_fetches(arguments: &Arguments, engine: &Engine) {
    let workload = arguments.workload;
    let mut scanner = engine.create_scanner(Default::default());
    let mut fetch_key = |member_range| {
        let player = rand::random_range(0..1_000_000);
        let session_key = format_session_key(player);
        let key = if workload.has_one_key() { LARGE_KEY } else { session_key.as_bytes() };
        let selection = Selection::Key { key_hash: HASHER.hash_key(key), key, member_range };
        let start = Instant::now();
        read_selection(&mut scanner, workload.get_slot(player), selection, Some(1 << 20));
        start.elapsed()
    };
    println!("first fetch: {:.2?}", fetch_key(HashRange::ALL));
    if workload != Workload::List {
        let latencies = (0..2000).map(|_| fetch_key(HashRange::from_prefix(rand::random(), 64)));
        println!("fetch of a key or member: {}", format_percentiles(latencies.collect()));
    }
}

fn measure_scan(arguments: &Arguments, engine: &Engine) {
    let Arguments { workload, scan_thread_bits, .. } = *arguments;
    let byte_count = &AtomicU64::new(0);
    let initial_read_bytes = engine.get_statistics().run_read_bytes_total;
    let (cpu_start, start) = (read_cpu_time(ClockId::ProcessCPUTime), Instant::now());
    thread::scope(|scope| {
        for index in 0..1u16 << scan_thread_bits {
            let range = HashRange::from_prefix(u64::from(index), scan_thread_bits);
            let slots_per_thread = workload.slot_count() >> scan_thread_bits;
            let (slots, selection) = match workload {
                Workload::Game => {
                    (index * slots_per_thread..(index + 1) * slots_per_thread, Selection::ALL)
                }
                Workload::SortedSet => (
                    0..1,
                    Selection::Key {
                        key_hash: HASHER.hash_key(LARGE_KEY),
                        key: LARGE_KEY,
                        member_range: range,
                    },
                ),
                _ => (0..1, Selection::Range(range)),
            };
            scope.spawn(move || {
                let mut scanner = engine.create_scanner(Default::default());
                let sizes = slots.map(|slot| read_selection(&mut scanner, slot, selection, None));
                byte_count.fetch_add(sizes.sum(), Ordering::Relaxed);
            });
        }
    });
    println!(
        "scan: {} MB sent, {} MB read, in {:.2?} with {:.2?} CPU",
        byte_count.load(Ordering::Relaxed) / 1_000_000,
        (engine.get_statistics().run_read_bytes_total - initial_read_bytes) / 1_000_000,
        start.elapsed(),
        read_cpu_time(ClockId::ProcessCPUTime) - cpu_start,
    );
}
