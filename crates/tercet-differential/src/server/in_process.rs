//! The command handlers on one table in this process, with no network or storage.

use std::time::UNIX_EPOCH;

use tercet_commands::{CommandResult, Context, EventClasses, EventSink, Outcome, resolve_command};
use tercet_data::{KeyHasher, SlotTable};
use tercet_resp::ReplyWriter;

use super::{Batch, Event, Server};
use crate::{Mode, Request};

/// Recovery switches to a second table that has received only the effects.
pub struct InProcessServer {
    table: SlotTable,
    replayed_table: SlotTable,
    sink: EventSink,
}

impl Default for InProcessServer {
    fn default() -> Self {
        let [table, replayed_table] = std::array::from_fn(|_| SlotTable::new(KeyHasher::new(1)));
        let setting = EventClasses::KEYSPACE | EventClasses::STANDARD | EventClasses::NEW_KEY;
        Self { table, replayed_table, sink: EventSink { setting, events: Vec::new() } }
    }
}

impl InProcessServer {
    fn execute_request(&mut self, request: &Request, reply: ReplyWriter) -> CommandResult {
        let arguments = request.get_arguments();
        let spec = resolve_command(&arguments)?;
        spec.get_slot(&arguments)?;
        let now_ms = UNIX_EPOCH.elapsed().expect("the clock is after 1970").as_millis() as u64;
        let mut effects = Vec::new();
        {
            let mut transaction = self.table.begin(now_ms, &mut effects);
            let mut context = Context::new(&mut transaction, reply);
            context.events = Some(&mut self.sink);
            if let (Outcome::WouldBlock(_), Mode::Direct) =
                (spec.execute(&mut context, &arguments), request.mode)
            {
                context.reply.buffer.clear();
                context.reply.write_null_array();
            }
        }
        self.replayed_table
            .apply_effects(&effects)
            .unwrap_or_else(|error| panic!("cannot replay {request}: {error}"));
        Ok(())
    }
}

impl Server for InProcessServer {
    fn get_modes(&self) -> &'static [Mode] {
        &[Mode::Direct, Mode::Multi]
    }

    fn execute_batch(&mut self, batch: Batch) -> Vec<Vec<u8>> {
        let execute = |request| {
            let mut output = Vec::new();
            if let Err(error) =
                self.execute_request(request, ReplyWriter::new(&mut output, batch.protocol))
            {
                error.write_to(&mut ReplyWriter::new(&mut output, batch.protocol));
            }
            output
        };
        batch.requests.iter().map(execute).collect()
    }

    fn take_events(&mut self) -> Option<Vec<Event>> {
        let events = self.sink.events.drain(..);
        Some(
            events
                .map(|event| (String::from_utf8_lossy(&event.key).into(), event.name.into()))
                .collect(),
        )
    }

    fn force_recovery(&mut self) {
        std::mem::swap(&mut self.table, &mut self.replayed_table);
    }
}
