//! Fetches the keys that a command needs and that are not in memory.

use std::collections::HashMap;
use std::rc::Rc;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use smallvec::SmallVec;
use tercet_commands::{
    CommandError, CommandResult, CommandSpec, Handler, Requirement, resolve_command,
};
use tercet_data::{Residency, SlotTable};
use tercet_log::Slot;
use tercet_residency::FetchError;
use tercet_resp::RequestParser;

use super::Execution;
use crate::node::Node;
use crate::residency::KeyFetch;
use crate::slots::OwnedSlot;

/// Of one command or transaction, and of the rest of its pipeline.
const MAX_CONCURRENT_FETCHES: usize = 256;
const MAX_PREFETCHED_BYTES: usize = 64 << 10;

/// Calls `visit_missing` for what the command needs and `table` lacks. Returns whether the command
/// uses a large key that is only partly loaded.
pub(super) fn check_requirements<'a>(
    table: &SlotTable,
    spec: &CommandSpec,
    arguments: &[&'a [u8]],
    mut visit_missing: impl FnMut(&'a [u8], Requirement<'a>),
) -> bool {
    let mut uses_partial_key = false;
    spec.visit_requirements(arguments, |key, mut requirement| {
        // WATCH needs no more, and a script's commands state their own requirements.
        if let Handler::Server(_) = spec.handler {
            requirement = Requirement::Metadata;
        }
        match (table.get_residency(key), requirement) {
            (Residency::Resident, _) => {}
            (Residency::Partial, Requirement::Metadata) => uses_partial_key = true,
            (Residency::Partial, Requirement::Member(member))
                if table.is_member_resident(key, member) =>
            {
                uses_partial_key = true;
            }
            _ => visit_missing(key, requirement),
        }
    });
    uses_partial_key
}

/// Starts or joins the fetches of the first `max_count` keys that the command lacks.
fn start_fetches(
    node: &Node,
    owned: &mut OwnedSlot,
    spec: &CommandSpec,
    arguments: &[&[u8]],
    max_count: usize,
) -> SmallVec<[Rc<KeyFetch>; 2]> {
    let mut keys = SmallVec::<[_; 4]>::new();
    check_requirements(&owned.table, spec, arguments, |key, _| {
        if keys.len() < max_count && keys.last() != Some(&key) {
            keys.push(key);
        }
    });
    let start_fetch = |key| node.ownership.residency.start_fetch(&owned.log, &mut owned.table, key);
    keys.into_iter().filter_map(start_fetch).collect()
}

/// Starts the fetches of the first requests of `input`, which wait behind a command for `slot`, so
/// that a pipeline needs one round trip to storage. Returns the length of those requests.
pub(crate) fn prefetch_requests(node: &Node, slot: Slot, input: &[u8]) -> usize {
    let mut is_cold = false;
    node.slots.try_with_slot(slot, |owned| is_cold = !owned.table.is_fully_resident());
    let input = &input[..input.len().min(MAX_PREFETCHED_BYTES)];
    let (mut parser, mut length, mut fetch_count) = (RequestParser::default(), 0, 0);
    while is_cold
        && fetch_count < MAX_CONCURRENT_FETCHES
        && let Ok(Some(request)) = parser.parse(&input[length..])
    {
        length += request.length;
        let arguments = &request.arguments[..];
        if arguments.len() > 1
            && let Ok(spec) = resolve_command(arguments)
            && let Ok(Some(slot)) = spec.get_slot(arguments)
        {
            node.slots.try_with_slot(slot, |owned| {
                let max_count = MAX_CONCURRENT_FETCHES - fetch_count;
                fetch_count += start_fetches(node, owned, spec, arguments, max_count).len();
            });
        }
    }
    length
}

/// For each key, the members that would suffice if it is large, or `None` for all of it.
#[derive(Default)]
pub(crate) struct MissingKeys(HashMap<Vec<u8>, Option<Vec<Bytes>>>);

impl MissingKeys {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_key(&mut self, key: &[u8]) {
        self.0.insert(key.to_vec(), None);
    }

    pub fn add_command(&mut self, table: &SlotTable, spec: &CommandSpec, arguments: &[&[u8]]) {
        check_requirements(table, spec, arguments, |key, requirement| {
            let members = self.0.entry(key.to_vec()).or_insert(Some(Vec::new()));
            match (requirement, members) {
                // The metadata comes with any member.
                (Requirement::Metadata, Some(members)) => members.push(Bytes::new()),
                (Requirement::Member(member), Some(members)) => {
                    members.push(Bytes::copy_from_slice(member))
                }
                (_, members) => *members = None,
            }
        });
    }

    /// The caller must not hold the lock of `slot`.
    pub async fn fetch_all(self, node: &Node, slot: Slot) -> Result<(), FetchError> {
        let residency = &node.ownership.residency;
        let mut fetches = stream::iter(self.0)
            .map(async |(key, members)| residency.fetch_key(slot, &key, members).await)
            .buffer_unordered(MAX_CONCURRENT_FETCHES);
        while let Some(result) = fetches.next().await {
            result?;
        }
        Ok(())
    }
}

impl Execution {
    /// Starts the fetches for a command that has returned `Outcome::NotResident`. Returns the last,
    /// unless its key is known to be large.
    pub fn start_fetches(
        &mut self,
        spec: &CommandSpec,
        arguments: &[&[u8]],
    ) -> Option<Rc<KeyFetch>> {
        let (node, owned) = (self.worker.node, &mut **self.get_locked_slot());
        start_fetches(node, owned, spec, arguments, MAX_CONCURRENT_FETCHES)
            .pop()
            .filter(|fetch| !fetch.is_large())
    }

    /// Fetches what made the command return `Outcome::NotResident`, without unlocking the slot.
    pub async fn fetch_under_lock(
        &mut self,
        spec: &CommandSpec,
        arguments: &[&[u8]],
    ) -> CommandResult {
        let (node, can_restart) = (self.worker.node, !self.has_written() || self.can_undo_writes());
        let locked = self.locked_slot.as_mut().expect("a slot is attached");
        let (slot, owned) = (locked.slot, &mut **locked);
        let mut missing_keys = MissingKeys::default();
        missing_keys.add_command(&owned.table, spec, arguments);
        missing_keys.0.extend(self.missed_key.take().map(|key| (key, None)));
        if missing_keys.is_empty() {
            return Err(CommandError::NotResident);
        }
        let (residency, table) = (&node.ownership.residency, &mut owned.table);
        let start = std::time::Instant::now();
        node.running_scripts.begin_fetch(slot);
        let fetch_keys = async {
            for (key, members) in missing_keys.0 {
                if residency.fetch_into(slot, table, &key, members.as_deref()).await? {
                    continue;
                }
                // Starting over is cheaper than locking the slot while a large key loads.
                if can_restart {
                    self.keys_for_restart = Some(Box::new(MissingKeys([(key, None)].into())));
                    return Err(FetchError::Overloaded);
                }
                residency.load_into(slot, table, &key).await?;
            }
            Ok(())
        };
        let result = fetch_keys.await;
        self.fetch_time += start.elapsed();
        node.slots.finish_table_update(slot, &mut owned.table);
        result.or(Err(CommandError::NotResident))
    }
}
