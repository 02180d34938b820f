//! The cost of one field's update, and a document's memory, without networking or replication.
//!
//! `cargo bench -p tercet-commands --bench json`

use std::time::Instant;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_commands::{Context, MAX_INLINE_COST, Outcome, resolve_command};
use tercet_data::{KeyHasher, SlotTable};
use tercet_resp::{Protocol, ReplyWriter};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const KEY: &str = "player:1234567";
const OPERATION_COUNT: usize = 200_000;
const ITEM_TEXT_BYTES: usize = 64;

struct Slot {
    table: SlotTable,
    lsn: u64,
    effects: Vec<u8>,
    reply: Vec<u8>,
}

impl Slot {
    fn new() -> Self {
        let mut table = SlotTable::new(KeyHasher::new(1));
        table.enable_versions();
        Self { table, lsn: 0, effects: Vec::new(), reply: Vec::new() }
    }

    /// Estimates, executes and commits a command, as a compute node does. Returns whether it is cheap.
    fn execute_command(&mut self, arguments: &[&[u8]]) -> bool {
        let spec = resolve_command(arguments).unwrap();
        let is_inline = spec.estimate_cost(&self.table, 0, arguments) <= MAX_INLINE_COST;
        self.effects.clear();
        self.reply.clear();
        let reply = ReplyWriter::new(&mut self.reply, Protocol::Resp2);
        let mut transaction = self.table.begin(0, &mut self.effects);
        let outcome = spec.execute(&mut Context::new(&mut transaction, reply), arguments);
        assert_eq!(outcome, Outcome::Succeeded);
        self.lsn += 1;
        self.table.seal_record(self.lsn);
        self.table.advance_commit(self.lsn);
        is_inline
    }

    /// Prints the median of five rounds, in which `field` is one of `fields` at random.
    fn measure_command(&mut self, name: &str, fields: &[String], operand: &[&[u8]]) {
        let random = &mut ChaCha8Rng::seed_from_u64(0);
        let fields = Vec::from_iter(
            (0..OPERATION_COUNT).map(|_| fields[random.random_range(0..fields.len())].clone()),
        );
        let mut durations = [(); 5].map(|()| {
            let mut arguments = [&[name.as_bytes(), KEY.as_bytes(), b""], operand].concat();
            let start = Instant::now();
            for field in &fields {
                arguments[2] = field.as_bytes();
                assert!(self.execute_command(&arguments));
            }
            start.elapsed() / OPERATION_COUNT as u32
        });
        durations.sort();
        println!("  {name:15} {:>8?} {:3} log bytes", durations[2], self.effects.len());
    }
}

fn main() {
    for text_bytes in [1_000, 10_000, 100_000, 10_000_000] {
        let names = Vec::from_iter(
            (0..text_bytes / ITEM_TEXT_BYTES).map(|index| format!("item{index:06}")),
        );
        let items = names
            .iter()
            .map(|name| format!(r#""{name}":{{"count":100,"quality":0.75,"name":"Iron sword"}}"#));
        let text = format!(r#"{{"gold":1000,"items":{{{}}}}}"#, Vec::from_iter(items).join(","));
        let (mut document, mut hash) = (Slot::new(), Slot::new());
        let empty_bytes = document.table.memory_bytes();
        let start = Instant::now();
        document.execute_command(&["JSON.SET", KEY, "$", &text].map(str::as_bytes));
        let (set_time, start) = (start.elapsed(), Instant::now());
        document.execute_command(&["JSON.GET", KEY].map(str::as_bytes));
        let ratio = (document.table.memory_bytes() - empty_bytes) as f64 / text.len() as f64;
        let get_time = start.elapsed();
        println!(
            "{} bytes: {ratio:.2} in memory, JSON.SET {set_time:?}, JSON.GET {get_time:?}",
            text.len()
        );

        for name in &names {
            hash.execute_command(&["HSET", KEY, name, "100"].map(str::as_bytes));
        }
        hash.measure_command("HINCRBY", &names, &[b"1"]);
        let paths = Vec::from_iter(names.iter().map(|name| format!("$.items.{name}.count")));
        document.measure_command("JSON.NUMINCRBY", &["$.gold".into()], &[b"1"]);
        document.measure_command("JSON.NUMINCRBY", &paths, &[b"1"]);
        document.measure_command("JSON.SET", &paths, &[b"7"]);
        document.measure_command("JSON.GET", &paths, &[]);
    }
}
