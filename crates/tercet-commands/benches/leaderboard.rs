//! The cost of a leaderboard's reads, without networking or replication.
//!
//! `cargo bench -p tercet-commands --bench leaderboard`

use std::time::Instant;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_commands::{Context, Outcome, resolve_command};
use tercet_data::{KeyHasher, SlotTable};
use tercet_resp::{Protocol, ReplyWriter};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const KEY: &[u8] = b"leaderboard";
const MEMBER_COUNT: usize = 5_000_000;
const OPERATION_COUNT: usize = 20_000;
/// 20,000 writes per second that each take 2 ms to commit.
const UNCOMMITTED_COUNT: usize = 40;

fn format_member(index: usize) -> String {
    format!("player:{index:09}")
}

/// Returns the nanoseconds per command in the fastest of seven rounds, and the reply's length.
fn measure_commands(
    table: &mut SlotTable,
    protocol: Protocol,
    mut create_command: impl FnMut() -> String,
) -> (u128, usize) {
    let (mut effects, mut reply) = (Vec::new(), Vec::new());
    let durations = [(); 7].map(|()| {
        let lines = Vec::from_iter((0..OPERATION_COUNT).map(|_| create_command()));
        let split_line = |line| Vec::from_iter(str::split(line, ' ').map(str::as_bytes));
        let commands = Vec::from_iter(lines.iter().map(String::as_str).map(split_line));
        let start = Instant::now();
        for arguments in &commands {
            let spec = resolve_command(arguments).unwrap();
            std::hint::black_box(spec.estimate_cost(table, 0, arguments));
            reply.clear();
            let mut transaction = table.begin(0, &mut effects);
            transaction.use_committed_view();
            let writer = ReplyWriter::new(&mut reply, protocol);
            let outcome = spec.execute(&mut Context::new(&mut transaction, writer), arguments);
            assert_eq!(outcome, Outcome::Succeeded);
        }
        start.elapsed().as_nanos() / OPERATION_COUNT as u128
    });
    (durations.into_iter().min().unwrap(), reply.len())
}

fn measure_reads(table: &mut SlotTable, label: &str, random: &mut ChaCha8Rng) {
    let top = || "ZREVRANGE leaderboard 0 99 WITHSCORES".to_owned();
    let (resp2_ns, byte_count) = measure_commands(table, Protocol::Resp2, top);
    let (resp3_ns, _) = measure_commands(table, Protocol::Resp3, top);
    let (page_ns, _) = measure_commands(table, Protocol::Resp2, || {
        let start = random.random_range(0..MEMBER_COUNT - 100);
        format!("ZREVRANGE leaderboard {start} {} WITHSCORES", start + 99)
    });
    let (rank_ns, _) = measure_commands(table, Protocol::Resp2, || {
        format!("ZREVRANK leaderboard {}", format_member(random.random_range(0..MEMBER_COUNT)))
    });
    println!(
        "  {label:22} top 100 ({byte_count} bytes) {resp2_ns:5} ns, in RESP3 {resp3_ns:5}, \
         any 100 {page_ns:5}, rank {rank_ns:4}"
    );
}

fn main() {
    let random = &mut ChaCha8Rng::seed_from_u64(0);
    for (name, divisor) in [("integers", 1.0), ("two decimals", 100.0), ("17 digits", 7001.0)] {
        println!("{name}");
        let (mut table, mut effects) = (SlotTable::new(KeyHasher::new(1)), Vec::new());
        let mut set_score = |table: &mut SlotTable, index: usize, number: u32| {
            effects.clear();
            let mut transaction = table.begin(0, &mut effects);
            let mut set = transaction.write_sorted_set(KEY).unwrap();
            set.insert(format_member(index).as_bytes(), f64::from(number) / divisor);
        };
        for index in 0..MEMBER_COUNT {
            set_score(&mut table, index, random.random_range(0..1_000_000_000));
        }
        table.enable_versions();
        measure_reads(&mut table, "all committed", random);
        // Four of the top members get a quarter of the writes.
        for step in 0..2 * UNCOMMITTED_COUNT {
            let (index, number) = match step % 4 {
                0 => (step % 16, 1_000_000_000 + step as u32),
                _ => (random.random_range(0..MEMBER_COUNT), random.random_range(0..1_000_000_000)),
            };
            set_score(&mut table, index, number);
            table.seal_record(step as u64 + 1);
        }
        table.advance_commit(UNCOMMITTED_COUNT as u64);
        measure_reads(&mut table, "40 uncommitted writes", random);
    }
}
