//! Fetches the keys that a command needs and that are not in memory.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use smallvec::SmallVec;
use tercet_commands::{
    CommandError, CommandResult, CommandSpec, EventClasses, Handler, Requirement, ServerCommand,
    resolve_command,
};
use tercet_data::{Residency, SlotTable, ValueType};
use tercet_log::Slot;
use tercet_residency::FetchError;
use tercet_resp::RequestParser;

use super::Execution;
use crate::commit_dependency::CommitDependency;
use crate::node::Node;
use crate::replication::SlotLog;
use crate::residency::{FetchedMemory, KeyFetch, LARGE_KEY_BYTES, convert_fetch_error};
use crate::slot_store::SlotStore;
use crate::slots::OwnedSlot;

/// Of one command or transaction, and of the rest of its pipeline. While a zone is down, each of them
/// queues at both other replicas, which refuse a long queue.
const MAX_CONCURRENT_FETCHES: usize = 128;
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
        // WATCH needs no more, and a script's commands state their own requirements. A script that
        // declares a string, list or stream is expected to use its value.
        if let (Handler::Server(command), Requirement::WholeKey) = (spec.handler, requirement) {
            let has_members = || table.get_value_type(key).is_none_or(ValueType::has_members);
            let is_sufficient = matches!(command, ServerCommand::Watch) || has_members();
            requirement = if is_sufficient { Requirement::Metadata } else { Requirement::WholeKey };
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
    check_requirements(&owned.table, spec, arguments, |key, requirement| {
        let need = (key, requirement != Requirement::Metadata);
        if keys.len() < max_count && keys.last() != Some(&need) {
            keys.push(need);
        }
    });
    let start_fetch = |(key, needs_value)| {
        node.ownership.residency.start_fetch(&owned.log, &mut owned.table, key, needs_value)
    };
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
#[derive(Clone, Default)]
pub(crate) struct MissingKeys(HashMap<Vec<u8>, Option<Vec<Bytes>>>);

impl MissingKeys {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn remove_whole_keys(&mut self) {
        self.0.retain(|_, members| members.is_some());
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

/// Returns whether the unlogged changes of `table` can be undone. A key without an undo record is
/// evicted instead, for which its earlier changes must have committed.
async fn wait_until_undoable(table: &mut SlotTable, log: &Arc<SlotLog>) -> CommandResult<bool> {
    if table.can_roll_back_unsealed() {
        return Ok(true);
    }
    let lsn = log.last_lsn();
    let dependency =
        CommitDependency { log: log.clone(), lsn, is_write: false, confirmation: None };
    dependency.wait_for_commit().await.or(Err(CommandError::NotResident))?;
    table.advance_commit(lsn);
    Ok(table.can_roll_back_unsealed())
}

impl Execution {
    /// The keys of a write whose `new` or `expired` event depends on a state that is only in storage.
    /// Without these events, a key that is overwritten needs no fetch.
    pub(super) fn find_keys_for_events<'a>(
        &self,
        spec: &CommandSpec,
        arguments: &[&'a [u8]],
    ) -> Vec<&'a [u8]> {
        let table = &self.locked_slot.as_ref().expect("a slot is attached").table;
        let Some(sink) = self.events.as_ref().filter(|_| spec.is_write()) else {
            return Vec::new();
        };
        let is_needed = |key: &&[u8]| {
            if sink.setting.is_enabled(EventClasses::NEW_KEY) {
                return table.get_residency(key) == Residency::Missing;
            }
            sink.setting.is_enabled(EventClasses::EXPIRED)
                && table.is_expiry_unknown(key, self.now_ms)
        };
        spec.get_keys(arguments).filter(is_needed).collect()
    }

    /// Loads the large keys that a rollback is about to evict, for a script that will be repeated.
    /// Otherwise each attempt would evict the keys that the earlier ones have loaded.
    pub(super) fn reload_unrevertible_keys(&mut self) {
        let locked = self.locked_slot.as_ref().expect("a slot is attached");
        for (key, size_bytes) in locked.table.find_unrevertible_keys() {
            let size_bytes = size_bytes.map_or(LARGE_KEY_BYTES, |bytes| bytes as u64);
            // A value can be larger in storage than in memory.
            if size_bytes >= LARGE_KEY_BYTES / 2 {
                drop(self.worker.node.ownership.residency.demand_key(
                    locked.slot,
                    &key,
                    size_bytes,
                ));
            }
        }
    }

    /// Starts the fetches for a command that has returned `Outcome::NotResident`. Returns the last,
    /// unless its key is known to be large.
    pub fn start_fetches(
        &mut self,
        spec: &CommandSpec,
        arguments: &[&[u8]],
    ) -> Option<Rc<KeyFetch>> {
        let keys = self.find_keys_for_events(spec, arguments);
        let (node, owned) = (self.worker.node, &mut **self.get_locked_slot());
        let mut fetches = start_fetches(node, owned, spec, arguments, MAX_CONCURRENT_FETCHES);
        for key in keys.into_iter().take(MAX_CONCURRENT_FETCHES) {
            fetches.extend(node.ownership.residency.start_fetch(
                &owned.log,
                &mut owned.table,
                key,
                false,
            ));
        }
        fetches.pop().filter(|fetch| !fetch.is_large())
    }

    /// Fetches what made the command return `Outcome::NotResident`, without unlocking the slot.
    pub async fn fetch_under_lock(
        &mut self,
        spec: &CommandSpec,
        arguments: &[&[u8]],
    ) -> CommandResult {
        let node = self.worker.node;
        // The keys that a command has missed one by one must stay until it has run.
        let has_missed_keys = !self.missed_keys.is_empty();
        if !has_missed_keys {
            self.evict_for_fetches()?;
        }
        let keys_for_events = self.find_keys_for_events(spec, arguments);
        let locked = self.locked_slot.as_mut().expect("a slot is attached");
        let (slot, owned) = (locked.slot, &mut **locked);
        let mut missing_keys = MissingKeys::default();
        missing_keys.add_command(&owned.table, spec, arguments);
        missing_keys.0.extend(self.missed_keys.drain(..).map(|key| (key, None)));
        for key in keys_for_events {
            missing_keys.0.entry(key.to_vec()).or_insert_with(|| Some(vec![Bytes::new()]));
        }
        if missing_keys.is_empty() {
            return Err(CommandError::NotResident);
        }
        let (residency, table, log) = (&node.ownership.residency, &mut owned.table, &owned.log);
        let observers = &owned.observers;
        let (start, old_bytes) = (std::time::Instant::now(), table.memory_bytes());
        node.running_scripts.begin_fetch(slot);
        let is_thrashing = residency.is_slot_thrashing(slot);
        let needed_keys = LazyCell::new(|| {
            let mut keys = HashSet::<_>::from_iter(spec.get_keys(arguments));
            // STANDBY APPLY declares only its marker.
            spec.visit_requirements(arguments, |key, _| _ = keys.insert(key));
            keys
        });
        let is_pinned = |key: &[u8]| {
            has_missed_keys
                || observers.as_ref().is_some_and(|observers| observers.is_waiter_key(key))
                || needed_keys.contains(key)
        };
        let (fetched_memory, now_ms) = (&mut self.fetched_memory, self.now_ms);
        let mut counted_bytes = old_bytes;
        let mut check_memory = async |table: &mut SlotTable| {
            fetched_memory.add_bytes(table.memory_bytes().saturating_sub(counted_bytes));
            // The evictor cannot lock this slot, but makes room in the others once it sees the growth.
            node.slots.finish_table_update(slot, table);
            residency.memory.sample_usage(&*node.slots);
            fetched_memory.try_release(&residency.memory, table, now_ms, is_pinned);
            counted_bytes = table.memory_bytes();
            node.slots.finish_table_update(slot, table);
            let has_memory = FetchedMemory::wait_for_eviction(
                counted_bytes.saturating_sub(old_bytes),
                &residency.memory,
            );
            match has_memory.await {
                true => Ok(()),
                false => {
                    Err(CommandError::Coded("OOM the command's keys exceed --max-memory".into()))
                }
            }
        };
        let fetch_keys = async {
            if missing_keys.0.len() > 1 || is_thrashing {
                let keys = Vec::from_iter(missing_keys.0.keys().map(Vec::as_slice));
                for keys in keys.chunks(MAX_CONCURRENT_FETCHES) {
                    // An ownership change needs the lock, and nothing can evict these keys.
                    if node.slots.is_change_pending(slot) {
                        return Err(CommandError::NotResident);
                    }
                    check_memory(table).await?;
                    let result = residency.fetch_small_keys_into(slot, table, keys).await;
                    result.or(Err(CommandError::NotResident))?;
                }
            }
            for (key, members) in missing_keys.0 {
                // `fetch_into` would start a second load of a large key.
                if !is_thrashing || members.is_some() {
                    let result = residency.fetch_into(slot, table, &key, members.as_deref()).await;
                    if result.or(Err(CommandError::NotResident))? {
                        continue;
                    }
                }
                if is_thrashing {
                    check_memory(table).await?;
                } else if wait_until_undoable(table, log).await? {
                    // Starting over is cheaper than locking the slot while a large key loads.
                    return Ok(Some(key));
                }
                residency.load_into(slot, table, &key).await.map_err(convert_fetch_error)?;
            }
            Ok(None)
        };
        let result = fetch_keys.await;
        self.fetch_time += start.elapsed();
        self.fetched_memory.add_bytes(owned.table.memory_bytes().saturating_sub(counted_bytes));
        node.slots.finish_table_update(slot, &mut owned.table);
        let Some(large_key) = result? else { return Ok(()) };
        self.roll_back_for_restart().await;
        if self.side_effects.irreversible_command.is_none() {
            self.keys_for_restart = Some(Box::new((slot, MissingKeys([(large_key, None)].into()))));
        }
        Err(CommandError::NotResident)
    }

    /// Call after key names of `byte_count` were added to the table, which the evictor cannot lock.
    pub fn evict_for_names(&mut self, byte_count: usize) -> CommandResult {
        self.fetched_memory.add_bytes(byte_count);
        self.evict_for_fetches()
    }

    fn evict_for_fetches(&mut self) -> CommandResult {
        let memory = &self.worker.node.ownership.residency.memory;
        let OwnedSlot { table, observers, .. } =
            &mut **self.locked_slot.as_mut().expect("a slot is attached");
        // Blocked commands are served at the end, and cannot fetch then.
        let is_pinned =
            |key: &[u8]| observers.as_ref().is_some_and(|observers| observers.is_waiter_key(key));
        if self.fetched_memory.try_release(memory, table, self.now_ms, is_pinned) {
            return Ok(());
        }
        let message = "OOM the keys that the script or transaction has changed exceed --max-memory";
        Err(CommandError::Coded(message.into()))
    }
}
