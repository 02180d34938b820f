//! The command handlers on one table in this process, with no network or storage.

use std::time::UNIX_EPOCH;

use tercet_commands::{
    CommandResult, Context, EventClasses, EventSink, Outcome, Requirement, resolve_command,
};
use tercet_data::{KeyHasher, SlotTable};
use tercet_resp::ReplyWriter;

use super::effect_store::EffectStore;
use super::{Batch, Event, Server};
use crate::{Mode, Request};

/// The number of requests between two evictions of all keys.
const EVICTION_INTERVAL: usize = 40;

/// Keys are evicted often, and fetched again as far as each command declares that it needs them.
pub struct InProcessServer {
    table: SlotTable,
    store: EffectStore,
    sink: EventSink,
}

impl Default for InProcessServer {
    fn default() -> Self {
        let mut table = SlotTable::new(KeyHasher::new(1));
        table.enable_versions();
        let setting = EventClasses::KEYSPACE | EventClasses::STANDARD | EventClasses::NEW_KEY;
        Self {
            table,
            store: EffectStore::default(),
            sink: EventSink { setting, events: Vec::new() },
        }
    }
}

impl InProcessServer {
    fn execute_request(&mut self, request: &Request, reply: ReplyWriter) -> CommandResult {
        let arguments = request.get_arguments();
        let spec = resolve_command(&arguments)?;
        spec.get_slot(&arguments)?;
        let mut satisfy_requirement = |key, requirement| {
            let result = self.store.satisfy_requirement(&mut self.table, key, requirement);
            result.unwrap_or_else(|error| panic!("cannot fetch a key of {request}: {error}"));
        };
        spec.visit_requirements(&arguments, &mut satisfy_requirement);
        // With `new` events enabled, a write also needs to know whether its keys exist.
        spec.get_keys(&arguments)
            .filter(|_| spec.is_write())
            .for_each(|key| satisfy_requirement(key, Requirement::Metadata));
        let now_ms = UNIX_EPOCH.elapsed().expect("the clock is after 1970").as_millis() as u64;
        let mut effects = Vec::new();
        // Only a live field proves that a partial hash exists, so a node first fetches a sample.
        for key in spec.get_keys(&arguments) {
            let mut transaction = self.table.begin(now_ms, &mut effects);
            transaction.allow_partial_keys(true);
            if transaction.contains_key(key).is_err() && self.table.take_sample_request(key) {
                let result = self.store.sample_members(&mut self.table, key, now_ms);
                result.unwrap_or_else(|error| panic!("cannot sample a key of {request}: {error}"));
            }
        }
        for is_repeated in [false, true] {
            let mut transaction = match spec.can_read_shared(&self.table, now_ms, &arguments) {
                true => self.table.begin_shared(now_ms, &mut effects),
                false => self.table.begin(now_ms, &mut effects),
            };
            transaction.allow_partial_keys(true);
            let mut context =
                Context::new(&mut transaction, ReplyWriter::new(reply.buffer, reply.protocol));
            context.events = Some(&mut self.sink);
            let outcome = spec.execute(&mut context, &arguments);
            if outcome == Outcome::NotResident
                && !is_repeated
                && context.transaction.table_mut().take_sample_request(arguments[1])
            {
                let result = self.store.sample_members(&mut self.table, arguments[1], now_ms);
                result.unwrap_or_else(|error| panic!("cannot sample a key of {request}: {error}"));
                continue;
            }
            assert!(outcome != Outcome::NotResident, "{request} read more than it declares");
            if let (Outcome::WouldBlock(_), Mode::Direct) = (outcome, request.mode) {
                context.reply.buffer.clear();
                context.reply.write_null_array();
            }
            break;
        }
        // Only committed values can be evicted.
        self.table.seal_record(1);
        self.table.advance_commit(1);
        self.store
            .append_effects(&effects)
            .unwrap_or_else(|error| panic!("cannot decode the effects of {request}: {error}"));
        Ok(())
    }
}

impl Server for InProcessServer {
    fn get_modes(&self) -> &'static [Mode] {
        &[Mode::Direct, Mode::Multi]
    }

    fn execute_batch(&mut self, batch: Batch) -> Vec<Vec<u8>> {
        let execute = |(index, request)| {
            if index % EVICTION_INTERVAL == 0 {
                self.force_eviction();
            }
            let mut output = Vec::new();
            if let Err(error) =
                self.execute_request(request, ReplyWriter::new(&mut output, batch.protocol))
            {
                error.write_to(&mut ReplyWriter::new(&mut output, batch.protocol));
            }
            output
        };
        batch.requests.iter().enumerate().map(execute).collect()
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
        self.table = SlotTable::new_unloaded(self.table.hasher());
        self.table.enable_versions();
    }

    fn force_eviction(&mut self) {
        self.table.evict_cold_keys(self.table.count_eviction_candidates(), 0, true);
        self.table.take_garbage();
    }
}
