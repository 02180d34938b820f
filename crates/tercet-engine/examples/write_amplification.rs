//! Runs the compaction policy for a node of any size, with every size divided by `--scale`.
//!
//! The disk is simulated and background work takes no time, so the results are deterministic.

use clap::Parser;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_data::KeyHasher;
use tercet_data::effect::EffectEncoder;
use tercet_engine::fs::{AlignedBuffer, File};
use tercet_engine::{Engine, EngineConfig, LogWriter, Result, ScanRequest, Selection};
use tercet_log::durable::LogWrite;
use tercet_log::{Epoch, HashRange, Record, RecordHeader, RecordKind, Slot};
use tercet_simdisk::{SimulatedDisk, SimulatedFileSystem};

const HASHER: KeyHasher = KeyHasher::new(1);
const BATCH_BYTES: u64 = 128 << 10;
/// Overwrites of this multiple of the keys precede the measurement, which covers the next multiple.
const WARM_UP_ROUND_COUNT: u64 = 1;
const MEASURED_ROUND_COUNT: u64 = 2;

#[derive(Parser)]
struct Arguments {
    /// The node's keys and values.
    #[arg(long)]
    gigabytes: u64,
    #[arg(long, default_value_t = 256)]
    value_bytes: u64,
    #[arg(long, default_value_t = 256)]
    scale: u64,
    #[arg(long, default_value_t = 32)]
    slot_count: u64,
    #[arg(long, default_value_t = 64)]
    memtable_mebibytes: u64,
    #[arg(long, default_value_t = EngineConfig::default().max_space_overhead_percent)]
    overhead_percent: u64,
    #[arg(long, default_value_t = EngineConfig::default().merge_fan_in)]
    fan_in: usize,
}

struct Node {
    arguments: Arguments,
    engine: Engine<SimulatedFileSystem>,
    writer: LogWriter<SimulatedFileSystem>,
    last_lsns: Vec<u64>,
    key_count: u64,
    random: ChaCha8Rng,
}

fn format_key(index: u64) -> Vec<u8> {
    format!("key:{index:012}").into_bytes()
}

impl Node {
    fn add_record(
        &mut self,
        slot: Slot,
        kind: RecordKind,
        payload: &[u8],
        writes: &mut Vec<LogWrite>,
    ) {
        let lsn = &mut self.last_lsns[usize::from(slot)];
        *lsn += 1;
        let header = RecordHeader { slot, epoch: Epoch(1), lsn: *lsn, kind, timestamp_ms: 0 };
        writes.push(LogWrite::Append(Record::new(header, payload)));
        writes.push(LogWrite::Commit { slot, lsn: *lsn });
    }

    fn write_keys(&mut self, indexes: &[u64]) -> Result<()> {
        let (mut writes, mut value) = (Vec::new(), vec![0; self.arguments.value_bytes as usize]);
        for &index in indexes {
            let (key, mut payload) = (format_key(index), Vec::new());
            self.random.fill(&mut value[..]);
            EffectEncoder::new(&mut payload, HASHER.hash_key(&key), &key).put_string(&value, None);
            let slot = (index % self.arguments.slot_count) as Slot;
            self.add_record(slot, RecordKind::Effects, &payload, &mut writes);
        }
        self.writer.write(&writes)?;
        while self.engine.run_flush_step(&mut drop)?
            || self.engine.run_compaction_step(&mut drop)?
            || self.engine.run_wal_step()?
        {}
        Ok(())
    }

    /// Returns the number of disk reads.
    fn fetch_key(&self, index: u64) -> u64 {
        let (key, slot) = (&format_key(index), (index % self.arguments.slot_count) as Slot);
        let selection =
            Selection::Key { key_hash: HASHER.hash_key(key), key, member_range: HashRange::ALL };
        let request = ScanRequest {
            slot,
            commit_lsn: 0,
            min_lsn: 0,
            max_lsn: u64::MAX,
            selection,
            max_key_bytes: None,
        };
        let Some(mut fetch) = self.engine.start_fetch(request) else { return 1 };
        let mut read_count = 0;
        while let Some(read_id) = fetch.poll_read() {
            let (file, range) = fetch.get_read(read_id);
            let mut buffer = AlignedBuffer::new((range.end - range.start) as usize);
            let bytes = &mut buffer[..(range.end - range.start) as usize];
            file.read_direct(range.start, bytes).expect("the disk has no faults");
            fetch.handle_read(read_id, Some(bytes), &mut Vec::new());
            read_count += 1;
        }
        read_count
    }

    fn measure_writes(&mut self, label: &str, indexes: &[u64]) -> Result<()> {
        let before = self.engine.get_statistics();
        let (mut peak_bytes, mut max_index, mut read_count, mut fetch_count) = (0, 0, 0, 0);
        for batch in indexes.chunks(BATCH_BYTES.div_ceil(self.arguments.value_bytes) as usize) {
            self.write_keys(batch)?;
            peak_bytes = peak_bytes.max(self.engine.get_statistics().run_bytes);
            max_index = batch.iter().copied().fold(max_index, u64::max);
            for _ in 0..4 {
                let index = self.random.random_range(0..=max_index);
                (read_count, fetch_count) = (read_count + self.fetch_key(index), fetch_count + 1);
            }
        }
        let after = self.engine.get_statistics();
        let logged_bytes = (after.appended_bytes_total - before.appended_bytes_total) as f64;
        let run_bytes = (after.run_written_bytes_total - before.run_written_bytes_total) as f64;
        let live_bytes = self.key_count * (self.arguments.value_bytes + format_key(0).len() as u64);
        println!(
            "{label}: written/logged {:.2} (WAL 1), peak runs/live {:.2}, reads/fetch {:.3}",
            1.0 + run_bytes / logged_bytes,
            peak_bytes as f64 / live_bytes as f64,
            read_count as f64 / f64::from(fetch_count),
        );
        Ok(())
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let (defaults, scale) = (EngineConfig::default(), arguments.scale);
    let config = EngineConfig {
        segment_bytes: 256 << 10,
        memtable_bytes: (arguments.memtable_mebibytes << 20) / scale,
        max_unflushed_wal_bytes: (arguments.memtable_mebibytes << 22) / scale,
        max_retained_wal_bytes: 0,
        filter_budget_bytes: defaults.filter_budget_bytes / scale,
        compaction_step_bytes: defaults.compaction_step_bytes / scale,
        max_space_overhead_percent: arguments.overhead_percent,
        merge_fan_in: arguments.fan_in,
        ..defaults
    };
    let (engine, writer) = Engine::open(SimulatedDisk::new(0).mount(), config, 1)?;
    let key_count = arguments.gigabytes * 1_000_000_000 / scale / arguments.value_bytes;
    let (last_lsns, random) =
        (vec![0; arguments.slot_count as usize], ChaCha8Rng::seed_from_u64(1));
    let mut node = Node { arguments, engine, writer, last_lsns, key_count, random };
    let mut writes = Vec::new();
    for slot in 0..node.arguments.slot_count as Slot {
        node.add_record(slot, RecordKind::EpochStart, &[], &mut writes);
    }
    node.writer.write(&writes)?;
    node.measure_writes("new keys", &Vec::from_iter(0..key_count))?;
    for (label, round_count) in
        [("warm-up", WARM_UP_ROUND_COUNT), ("overwrites", MEASURED_ROUND_COUNT)]
    {
        let draw_index = |_| node.random.random_range(0..key_count);
        let indexes = Vec::from_iter((0..round_count * key_count).map(draw_index));
        node.measure_writes(label, &indexes)?;
    }
    Ok(())
}
