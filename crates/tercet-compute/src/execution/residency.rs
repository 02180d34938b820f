//! Fetches the keys that a command needs and that are not in memory.

use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tercet_commands::{CommandError, CommandResult, CommandSpec, Handler, Requirement};
use tercet_data::{FetchTicket, Residency, SlotTable};
use tercet_log::Slot;
use tokio::sync::watch;

use super::Execution;
use crate::node::Node;
use crate::replication::SlotLog;
use crate::slots::LockedSlot;

const MAX_CONCURRENT_FETCHES: usize = 64;

#[derive(Clone, PartialEq, Eq, Hash)]
enum FetchScope {
    SmallKey,
    Member(Vec<u8>),
    AnyKey,
}

#[expect(dead_code, reason = "slots are loaded whole before they are served")]
enum Fetched {
    Key(tercet_data::LoadedKey),
    Member(tercet_data::LoadedKey),
}

struct FetchError;

async fn fetch_from_storage(
    _: &SlotLog,
    _: &FetchTicket,
    _: &FetchScope,
) -> Result<Fetched, FetchError> {
    Err(FetchError)
}

type FetchId = (Slot, Vec<u8>, FetchScope);

/// Lets the commands that need one hot key share one fetch.
#[derive(Default)]
pub(crate) struct FetchesInFlight(Mutex<HashMap<FetchId, watch::Sender<()>>>);

/// Wakes the commands that wait for a fetch when it is dropped, after the result is installed.
struct FetchGuard(&'static FetchesInFlight, FetchId);

impl Drop for FetchGuard {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

impl FetchesInFlight {
    /// Returns the completion signal of an equal fetch, if one is in flight.
    fn try_start(&'static self, id: &FetchId) -> Result<FetchGuard, watch::Receiver<()>> {
        match self.0.lock().entry(id.clone()) {
            Entry::Occupied(entry) => return Err(entry.get().subscribe()),
            Entry::Vacant(entry) => entry.insert(watch::Sender::new(())),
        };
        Ok(FetchGuard(self, id.clone()))
    }
}

/// Calls `visit_missing` for what the command needs and `table` lacks. Returns whether the command
/// uses a large key that is only partly loaded.
pub(super) fn check_requirements(
    table: &SlotTable,
    spec: &CommandSpec,
    arguments: &[&[u8]],
    mut visit_missing: impl FnMut(&[u8], Requirement),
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

/// The fetches of one command or transaction.
pub(crate) struct Fetches {
    log: Arc<SlotLog>,
    waits_for_large_keys: bool,
    requests: HashMap<FetchId, FetchTicket>,
}

pub(crate) struct FetchResults(Vec<FetchResult>);

struct FetchResult {
    ticket: FetchTicket,
    scope: FetchScope,
    result: Result<Fetched, FetchError>,
    _guard: Option<FetchGuard>,
}

impl Fetches {
    pub fn new(locked: &LockedSlot, waits_for_large_keys: bool) -> Self {
        Self { log: locked.log.clone(), waits_for_large_keys, requests: HashMap::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn add_command(
        &mut self,
        locked: &mut LockedSlot,
        spec: &CommandSpec,
        arguments: &[&[u8]],
    ) {
        let mut missing = Vec::new();
        check_requirements(&locked.table, spec, arguments, |key, requirement| {
            missing.push((key.to_vec(), self.select_scope(requirement)));
        });
        missing.into_iter().for_each(|(key, scope)| self.add_key(locked, key, scope));
    }

    fn select_scope(&self, requirement: Requirement) -> FetchScope {
        match requirement {
            // The metadata comes with any member.
            Requirement::Metadata => FetchScope::Member(Vec::new()),
            Requirement::Member(member) => FetchScope::Member(member.to_vec()),
            Requirement::WholeKey if self.waits_for_large_keys => FetchScope::AnyKey,
            Requirement::WholeKey => FetchScope::SmallKey,
        }
    }

    fn add_key(&mut self, locked: &mut LockedSlot, key: Vec<u8>, scope: FetchScope) {
        locked.table.begin_fetch(&key);
        if let Some(ticket) = locked.table.get_fetch_ticket(&key) {
            self.requests.insert((locked.slot, key, scope), ticket.clone());
        }
    }

    /// A shared fetch completes once its command has taken the slot's lock and installed all of its
    /// results. So a caller that `holds_lock` or has several fetches shares none, or it could deadlock.
    pub async fn run(self, node: &'static Node, holds_lock: bool) -> FetchResults {
        let log = &self.log;
        let is_shared = !holds_lock && self.requests.len() == 1;
        let fetch_key = async |(id, ticket): (FetchId, FetchTicket)| {
            let _guard = match is_shared.then(|| node.fetches.try_start(&id)).transpose() {
                Ok(guard) => guard,
                Err(mut completion) => return completion.changed().await.ok().and(None),
            };
            let (_, _, scope) = id;
            let result = fetch_from_storage(log, &ticket, &scope).await;
            Some(FetchResult { ticket, scope, result, _guard })
        };
        let fetches = stream::iter(self.requests).map(fetch_key);
        let results: Vec<_> = fetches.buffer_unordered(MAX_CONCURRENT_FETCHES).collect().await;
        FetchResults(results.into_iter().flatten().collect())
    }
}

impl FetchResults {
    /// Installs every result whose ticket is still valid. Fails if any fetch did.
    pub fn install(self, node: &Node, locked: &mut LockedSlot) -> CommandResult {
        let mut outcome = Ok(());
        for FetchResult { ticket, scope, result, _guard } in self.0 {
            match (result, scope) {
                (Ok(Fetched::Key(key)), _) => _ = locked.table.install_key(&ticket, key),
                (Ok(Fetched::Member(fragment)), FetchScope::Member(member))
                    if locked.table.install_member(&ticket, &member, &fragment) => {}
                _ if !locked.table.is_ticket_valid(&ticket) => {}
                _ => outcome = Err(CommandError::NotResident),
            }
        }
        node.slots.finish_table_update(locked.slot, &mut locked.table);
        outcome
    }
}

impl Execution {
    /// Fetches what made the command return `Outcome::NotResident`, without unlocking the slot.
    pub async fn fetch_under_lock(
        &mut self,
        spec: &CommandSpec,
        arguments: &[&[u8]],
    ) -> CommandResult {
        let node = self.worker.node;
        // Giving up after a write reloads the slot, which would restart the large key's load.
        let waits_for_large_keys = self.has_written();
        let missed_key = self.missed_key.take();
        let locked = self.get_locked_slot();
        let mut fetches = Fetches::new(locked, waits_for_large_keys);
        fetches.add_command(locked, spec, arguments);
        if let Some(key) = missed_key {
            fetches.add_key(locked, key, fetches.select_scope(Requirement::WholeKey));
        }
        if fetches.is_empty() {
            return Err(CommandError::NotResident);
        }
        fetches.run(node, true).await.install(node, locked)
    }
}
