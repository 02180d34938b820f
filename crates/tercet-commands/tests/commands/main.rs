//! Behaviour that the differential test cannot compare: time, randomness, limits and metadata.

mod blocking;
mod cases;
mod cost;
mod deduplication;
mod expiry;
mod json;
mod later_commands;
mod limits;
mod metadata;
mod replay;
mod sampling;
mod upstream_fixes;

use tercet_commands::{Context, EventClasses, EventSink, Outcome, resolve_command};
use tercet_data::{KeyHasher, SlotTable};
use tercet_resp::{Protocol, ReplyWriter, Value};

fn split_arguments(command: &str) -> Vec<&[u8]> {
    command.split(' ').map(str::as_bytes).collect()
}

/// One slot with a manual clock.
struct TestSlot {
    table: SlotTable,
    now_ms: u64,
    is_retry: bool,
    /// The effects of the last command.
    effects: Vec<u8>,
    max_effects_len: usize,
    sink: EventSink,
}

impl TestSlot {
    fn new() -> Self {
        let sink = EventSink { setting: EventClasses::all(), events: Vec::new() };
        Self {
            table: SlotTable::new(KeyHasher::new(1)),
            now_ms: 1000,
            is_retry: false,
            effects: Vec::new(),
            max_effects_len: usize::MAX,
            sink,
        }
    }

    fn execute_command(&mut self, command: &str) -> (Outcome, Value) {
        let (arguments, mut output) = (split_arguments(command), Vec::new());
        self.effects.clear();
        self.sink.events.clear();
        let mut transaction = self.table.begin(self.now_ms, &mut self.effects);
        transaction.limit_effects(self.max_effects_len);
        let mut context =
            Context::new(&mut transaction, ReplyWriter::new(&mut output, Protocol::Resp2));
        (context.events, context.is_retry) = (Some(&mut self.sink), self.is_retry);
        let outcome = resolve_command(&arguments).unwrap().execute(&mut context, &arguments);
        (outcome, Value::parse(&output).unwrap().unwrap().0)
    }

    fn get_reply(&mut self, command: &str) -> Value {
        self.execute_command(command).1
    }

    #[track_caller]
    fn assert_reply(&mut self, command: &str, expected: &str) {
        assert_eq!(format!("{:?}", self.get_reply(command)), expected, "{command}");
    }

    fn get_event_names(&self) -> Vec<&str> {
        self.sink.events.iter().map(|event| event.name).collect()
    }
}
