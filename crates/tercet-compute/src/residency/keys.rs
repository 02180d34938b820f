//! Makes single keys, and members of large keys, resident on demand.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use tercet_cluster::Placement;
use tercet_data::{FetchTicket, KeyBuilder, LoadedKey, SlotTable, hash_member};
use tercet_log::{HashRange, Slot};
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::ResidencyManager;
use super::fetch_client::Fetched;
use crate::replication::read_time;

const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(2);
/// A parked command delays every later reply on its connection, so it waits for a large key only
/// this long after the load began, and only if the key is expected to load in that time.
const LARGE_KEY_WAIT: Duration = Duration::from_millis(150);
const MAX_AWAITED_KEY_BYTES: u64 = 16 << 20;
const MAX_FETCHED_MEMBERS: usize = 1024;
/// Commands that may wait for members of one loading key; others need the whole key. A member
/// costs a disk read per section, so a busy key would otherwise saturate the disks.
const MAX_MEMBER_WAITERS: usize = 8;
/// A script that has written waits even for a large key: giving up reloads the slot, which would
/// restart that key's load.
const SCRIPT_FETCH_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchError {
    /// No replica supplied the key in time.
    Unavailable,
    /// The key is large and is still loading.
    Loading,
    /// Too many commands are waiting for fetches.
    Shed,
}

#[derive(Clone)]
pub(super) enum Progress {
    Started,
    Large { ticket: FetchTicket, wait_deadline: Instant, member_permits: Arc<Semaphore> },
    Finished(Result<(), FetchError>),
}

pub(super) type PendingFetches = HashMap<(Slot, Bytes), watch::Receiver<Progress>>;

enum FetchedKey {
    Small(LoadedKey),
    Large { estimated_bytes: u64 },
}

fn acquire_ticket(table: &mut SlotTable, key: &[u8]) -> Option<FetchTicket> {
    table.get_fetch_ticket(key).cloned().or_else(|| table.begin_fetch(key))
}

impl ResidencyManager {
    /// Lets other slots take precedence over `slot` for a while, unless its move was planned.
    pub(crate) fn expect_backlog(&self, slot: Slot) {
        let topology = self.reader.controller.get_topology();
        if !topology.slots.get(slot).is_some_and(Placement::is_change_planned) {
            self.shedder.record_takeover(slot, read_time());
        }
    }

    /// Makes `key` resident, or only `members` of it if it is large. After `Ok` the caller checks
    /// again, because the key may have been evicted or the slot lost.
    pub async fn fetch_key(
        self: &Arc<Self>,
        slot: Slot,
        key: Bytes,
        members: Option<Vec<Bytes>>,
    ) -> Result<(), FetchError> {
        let mut receiver = self.join_fetch(slot, key.clone());
        loop {
            let progress = receiver.borrow_and_update().clone();
            match progress {
                Progress::Finished(result) => return result,
                Progress::Started => _ = receiver.changed().await,
                Progress::Large { ticket, wait_deadline, member_permits } => {
                    if let Some(members) = &members
                        && (1..=MAX_FETCHED_MEMBERS).contains(&members.len())
                        && let Ok(_permit) = member_permits.try_acquire()
                    {
                        let fetches = members
                            .iter()
                            .map(|member| self.fetch_member(slot, &key, &ticket, member));
                        return try_join_all(fetches).await.map(drop);
                    }
                    if Instant::now() >= wait_deadline {
                        return Err(FetchError::Loading);
                    }
                    _ = timeout_at(wait_deadline, receiver.changed()).await;
                }
            }
        }
    }

    /// [`Self::fetch_key`] for a script, which holds the slot's lock.
    pub async fn fetch_into(
        self: &Arc<Self>,
        slot: Slot,
        table: &mut SlotTable,
        key: &[u8],
        members: Option<Vec<Bytes>>,
    ) -> Result<(), FetchError> {
        let Some(ticket) = acquire_ticket(table, key) else { return Ok(()) };
        let key = Bytes::copy_from_slice(key);
        let loaded = match self.fetch_with_retries(slot, &key, HashRange::ALL).await? {
            FetchedKey::Small(loaded) => loaded,
            FetchedKey::Large { estimated_bytes } => {
                if let Some(members) = members
                    && self.fetch_members_into(slot, table, &ticket, &members).await
                {
                    self.join_fetch(slot, key);
                    return Ok(());
                }
                tokio::select! {
                    result = self.load_large_key(slot, &key, estimated_bytes) => result?,
                    () = self.wait_for_ownership_change(slot) => return Err(FetchError::Loading),
                    () = sleep(SCRIPT_FETCH_TIMEOUT) => return Err(FetchError::Loading),
                }
            }
        };
        table.install_key(&ticket, loaded);
        Ok(())
    }

    /// Returns false if the key must be loaded whole, as a string, list or stream must.
    async fn fetch_members_into(
        &self,
        slot: Slot,
        table: &mut SlotTable,
        ticket: &FetchTicket,
        members: &[Bytes],
    ) -> bool {
        let key = Bytes::copy_from_slice(ticket.key());
        for member in members {
            let fragment = self.fetch_fragment(slot, &key, ticket, member).await;
            if !fragment.is_ok_and(|fragment| table.install_member(ticket, member, &fragment)) {
                return false;
            }
        }
        true
    }

    /// An ownership change needs the lock that the script holds.
    async fn wait_for_ownership_change(&self, slot: Slot) {
        while !self.slots.is_change_pending(slot) {
            sleep(RETRY_DELAY * 10).await;
        }
    }

    /// Starts the fetch of `key`, unless one is in progress.
    pub(super) fn join_fetch(
        self: &Arc<Self>,
        slot: Slot,
        key: Bytes,
    ) -> watch::Receiver<Progress> {
        let mut pending_fetches = self.pending_fetches.lock();
        let start_fetch = || {
            let (progress, receiver) = watch::channel(Progress::Started);
            let (manager, key) = (self.clone(), key.clone());
            self.fetch_runtime.spawn(async move {
                let result = manager.run_fetch(slot, &key, &progress).await;
                manager.pending_fetches.lock().remove(&(slot, key));
                progress.send_replace(Progress::Finished(result));
            });
            receiver
        };
        pending_fetches.entry((slot, key.clone())).or_insert_with(start_fetch).clone()
    }

    async fn run_fetch(
        self: &Arc<Self>,
        slot: Slot,
        key: &Bytes,
        progress: &watch::Sender<Progress>,
    ) -> Result<(), FetchError> {
        let ticket = self.slots.with_table(slot, |table| acquire_ticket(table, key)).await;
        let Some(ticket) = ticket.flatten() else { return Ok(()) };
        let result = match self.fetch_with_retries(slot, key, HashRange::ALL).await {
            Ok(FetchedKey::Small(loaded)) => Ok(loaded),
            Ok(FetchedKey::Large { estimated_bytes }) => {
                let wait_deadline = Instant::now()
                    + LARGE_KEY_WAIT * u32::from(estimated_bytes <= MAX_AWAITED_KEY_BYTES);
                progress.send_replace(Progress::Large {
                    ticket: ticket.clone(),
                    wait_deadline,
                    member_permits: Arc::new(Semaphore::new(MAX_MEMBER_WAITERS)),
                });
                tokio::select! {
                    result = self.load_large_key(slot, key, estimated_bytes) => result,
                    () = self.wait_until_revoked(slot, &ticket) => return Ok(()),
                }
            }
            Err(error) => Err(error),
        };
        let outcome = result.as_ref().map(drop).map_err(|error| *error);
        let finish_fetch = |table: &mut SlotTable| match result {
            Ok(loaded) => _ = table.install_key(&ticket, loaded),
            Err(_) => table.cancel_fetch(&ticket),
        };
        self.slots.with_table(slot, finish_fetch).await;
        outcome
    }

    async fn wait_until_revoked(&self, slot: Slot, ticket: &FetchTicket) {
        while self.slots.with_table(slot, |table| table.is_ticket_valid(ticket)).await == Some(true)
        {
            sleep(LARGE_KEY_WAIT).await;
        }
    }

    /// Fetches the part of a large key that contains `member`.
    async fn fetch_fragment(
        &self,
        slot: Slot,
        key: &Bytes,
        ticket: &FetchTicket,
        member: &[u8],
    ) -> Result<LoadedKey, FetchError> {
        let hash = hash_member(ticket.key_hash(), member);
        match self.fetch_with_retries(slot, key, HashRange { first: hash, last: hash }).await? {
            FetchedKey::Small(fragment) => Ok(fragment),
            FetchedKey::Large { .. } => Err(FetchError::Loading),
        }
    }

    async fn fetch_member(
        &self,
        slot: Slot,
        key: &Bytes,
        ticket: &FetchTicket,
        member: &[u8],
    ) -> Result<(), FetchError> {
        let fragment = self.fetch_fragment(slot, key, ticket, member).await?;
        let install_member = move |table: &mut SlotTable| {
            table.install_member(ticket, member, &fragment) || table.is_member_resident(key, member)
        };
        match self.slots.with_table(slot, install_member).await {
            Some(false) => Err(FetchError::Loading),
            Some(true) | None => Ok(()),
        }
    }

    async fn fetch_with_retries(
        &self,
        slot: Slot,
        key: &Bytes,
        member_range: HashRange,
    ) -> Result<FetchedKey, FetchError> {
        let start = Instant::now();
        let fetch = async {
            loop {
                let target = self.get_read_target(slot)?;
                if let Some(fetched) = self.fetch_client.fetch(target, key, member_range).await {
                    return Some(fetched);
                }
                sleep(RETRY_DELAY.max(start.elapsed() / 4)).await;
            }
        };
        let fetched = timeout(FETCH_TIMEOUT, fetch).await.ok().flatten();
        self.metrics.fetch_duration.observe(start.elapsed().as_secs_f64());
        match fetched.ok_or(FetchError::Unavailable)? {
            Fetched::Large { estimated_bytes } => Ok(FetchedKey::Large { estimated_bytes }),
            Fetched::Effects(chunks) => {
                let mut builder = KeyBuilder::new(member_range.first..=member_range.last);
                if let Err(error) = chunks.iter().try_for_each(|chunk| builder.push_effects(chunk))
                {
                    tracing::error!(slot, %error, "a fetch returned invalid effects");
                    return Err(FetchError::Unavailable);
                }
                Ok(FetchedKey::Small(builder.finish()))
            }
        }
    }
}
