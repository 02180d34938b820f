//! Makes single keys, and members of large keys, resident on demand.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use tercet_data::{FetchTicket, KeyBuilder, LoadedKey, Residency, SlotTable, hash_member};
use tercet_log::message::ReadOperation;
use tercet_log::{HashRange, Slot};
use tercet_residency::{FetchError, Fetched, Host, acquire_ticket, read_whole_key};
use tokio::sync::{oneshot, watch};
use tokio::task::{JoinSet, spawn_blocking, spawn_local};
use tokio::time::{Instant, sleep, timeout};

use super::{KeyDemand, LARGE_KEY_BYTES, ResidencyManager};
use crate::replication::read_clocks;

/// A parked command delays every later reply on its connection, so it waits for a large key only if
/// that is expected to load in this time.
const MAX_EXPECTED_LOAD_TIME: Duration = Duration::from_millis(150);
/// What one stream reads and builds, in bytes per second.
const EXPECTED_LOAD_RATE: u64 = 100_000_000;
const LOAD_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_FETCHED_MEMBERS: usize = 1024;
/// Building a larger key would hold up the event loop.
const MAX_INLINE_BUILD_BYTES: usize = 64 << 10;
const SCRIPT_LOAD_TIMEOUT: Duration = Duration::from_secs(60);
const SCRIPT_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub(super) enum Progress {
    Started,
    Large { ticket: FetchTicket, estimated_bytes: u64 },
    Finished(Result<(), FetchError>),
}

pub(super) type PendingFetches =
    HashMap<(Slot, Bytes), watch::Receiver<Progress>, ahash::RandomState>;

enum FetchedKey {
    Small(LoadedKey),
    Large { estimated_bytes: u64 },
}

impl ResidencyManager {
    /// Makes `key` resident, or only `members` of it if it is large. After `Ok` the caller checks
    /// again, because the key may have been evicted or the slot lost.
    pub async fn fetch_key(
        self: &Arc<Self>,
        slot: Slot,
        key: Bytes,
        members: Option<Vec<Bytes>>,
    ) -> Result<(), FetchError> {
        let mut receiver = self.join_fetch(slot, key);
        let result = receiver.wait_for(|progress| !matches!(progress, Progress::Started)).await;
        let result = match result.map(|progress| progress.clone()).expect("a panic aborts") {
            Progress::Large { ticket, estimated_bytes } => {
                let wait =
                    self.wait_for_large_key(slot, ticket, estimated_bytes, members, receiver);
                Box::pin(wait).await
            }
            Progress::Finished(result) => result,
            Progress::Started => unreachable!("the fetch has advanced"),
        };
        // The slot's next admission then redirects or holds the command.
        if result == Err(FetchError::Fenced) { Ok(()) } else { result }
    }

    async fn wait_for_large_key(
        &self,
        slot: Slot,
        ticket: FetchTicket,
        estimated_bytes: u64,
        members: Option<Vec<Bytes>>,
        mut receiver: watch::Receiver<Progress>,
    ) -> Result<(), FetchError> {
        if let Some(fragments) = self.fetch_members(slot, &ticket, members.as_deref()).await? {
            let install = |table: &mut SlotTable| {
                !table.is_ticket_valid(&ticket) || install_members(table, &ticket, &fragments)
            };
            if self.slots.with_table(slot, install).await != Some(false) {
                return Ok(());
            }
        }
        let rate = EXPECTED_LOAD_RATE.min(self.max_load_rate) as f64;
        if estimated_bytes as f64 / rate > MAX_EXPECTED_LOAD_TIME.as_secs_f64() {
            return Err(FetchError::Overloaded);
        }
        let end = receiver.wait_for(|progress| matches!(progress, Progress::Finished(_)));
        timeout(LOAD_TIMEOUT, end).await.map(drop).or(Err(FetchError::Unavailable))
    }

    /// [`Self::fetch_key`] for a script, which holds the slot's lock. Returns false, and starts its
    /// load, if the key is large and is needed whole.
    pub async fn fetch_into(
        self: &Arc<Self>,
        slot: Slot,
        table: &mut SlotTable,
        key: &[u8],
        members: Option<&[Bytes]>,
    ) -> Result<bool, FetchError> {
        let Some(ticket) = acquire_ticket(table, key) else { return Ok(true) };
        let key = Bytes::copy_from_slice(key);
        if table.take_sample_request(&key) && self.sample_members(slot, table, &ticket).await? {
            self.join_fetch(slot, key);
            return Ok(true);
        }
        if table.get_residency(&key) != Residency::Partial
            && let FetchedKey::Small(loaded) = self.read_key(slot, &key, HashRange::ALL).await?
        {
            table.install_key(&ticket, loaded);
            return Ok(true);
        }
        self.join_fetch(slot, key);
        let fragments = self.fetch_members(slot, &ticket, members).await?;
        Ok(fragments.is_some_and(|fragments| install_members(table, &ticket, &fragments)))
    }

    /// Installs some more live members of a partial key, from ever wider member ranges. Returns
    /// whether it found one.
    async fn sample_members(
        &self,
        slot: Slot,
        table: &mut SlotTable,
        ticket: &FetchTicket,
    ) -> Result<bool, FetchError> {
        let key = Bytes::copy_from_slice(ticket.key());
        for bit_count in [16, 12, 8, 5, 2] {
            let range = HashRange::from_prefix(rand::random_range(0..1 << bit_count), bit_count);
            let FetchedKey::Small(sample) = self.read_key(slot, &key, range).await? else { break };
            let now_ms = read_clocks().wall_clock_ms;
            if table.install_sample(ticket, &(range.first..=range.last), &sample, now_ms) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Loads a large key for a script that holds the slot's lock and cannot start over.
    pub async fn load_into(
        self: &Arc<Self>,
        slot: Slot,
        table: &mut SlotTable,
        key: &[u8],
    ) -> Result<(), FetchError> {
        let Some(ticket) = acquire_ticket(table, key) else { return Ok(()) };
        let (manager, key, mut task) = (self.clone(), Bytes::copy_from_slice(key), JoinSet::new());
        let load = async move {
            let mut attempt = 0;
            loop {
                match read_whole_key(&*manager, slot, key.clone(), attempt).await {
                    Ok(loaded) => return loaded,
                    Err(_) => sleep(SCRIPT_POLL_INTERVAL).await,
                }
                attempt += 1;
            }
        };
        task.spawn_on(load, &self.loader_runtime);
        let deadline = Instant::now() + SCRIPT_LOAD_TIMEOUT;
        // An ownership change needs the lock that the script holds.
        while !self.slots.is_change_pending(slot) && Instant::now() < deadline {
            if let Ok(Some(result)) = timeout(SCRIPT_POLL_INTERVAL, task.join_next()).await {
                table.install_key(&ticket, result.expect("a panic aborts"));
                return Ok(());
            }
        }
        Err(FetchError::Unavailable)
    }

    /// Starts the fetch of `key` on this thread, unless one is in progress.
    pub(crate) fn prefetch_key(self: &Arc<Self>, slot: Slot, key: &[u8]) {
        self.join_fetch(slot, Bytes::copy_from_slice(key));
    }

    fn join_fetch(self: &Arc<Self>, slot: Slot, key: Bytes) -> watch::Receiver<Progress> {
        let start_fetch = || {
            let (progress, receiver) = watch::channel(Progress::Started);
            let (manager, key) = (self.clone(), key.clone());
            spawn_local(async move {
                let result = manager.run_fetch(slot, &key, &progress).await;
                manager.pending_fetches.lock().remove(&(slot, key));
                progress.send_replace(Progress::Finished(result));
            });
            receiver
        };
        self.pending_fetches.lock().entry((slot, key.clone())).or_insert_with(start_fetch).clone()
    }

    async fn run_fetch(
        &self,
        slot: Slot,
        key: &Bytes,
        progress: &watch::Sender<Progress>,
    ) -> Result<(), FetchError> {
        let begin_fetch = |table: &mut SlotTable| {
            let is_shared = table.get_fetch_ticket(key).is_some();
            Some((acquire_ticket(table, key)?, is_shared))
        };
        let Some(Some((ticket, is_shared))) = self.slots.with_table(slot, begin_fetch).await else {
            return Ok(());
        };
        match self.read_key(slot, key, HashRange::ALL).await {
            Ok(FetchedKey::Small(loaded)) => {
                self.slots.with_table(slot, |table| table.install_key(&ticket, loaded)).await;
            }
            Ok(FetchedKey::Large { estimated_bytes }) => {
                progress.send_replace(Progress::Large { ticket, estimated_bytes });
                let (waiter, end) = oneshot::channel();
                _ = self.demands.send(KeyDemand {
                    slot,
                    key: key.clone(),
                    estimated_bytes,
                    waiter,
                });
                _ = end.await;
            }
            // A load of the whole key may be using the ticket.
            Err(error) if is_shared => return Err(error),
            Err(error) => {
                self.slots.with_table(slot, |table| table.cancel_fetch(&ticket)).await;
                return Err(error);
            }
        }
        Ok(())
    }

    /// Fetches the parts of a large key that contain `members`. Returns `None` if the key must be
    /// loaded whole, as a string, list or stream must.
    async fn fetch_members<'a>(
        &self,
        slot: Slot,
        ticket: &FetchTicket,
        members: Option<&'a [Bytes]>,
    ) -> Result<Option<Vec<(&'a Bytes, LoadedKey)>>, FetchError> {
        let Some(members) = members.filter(|all| (1..=MAX_FETCHED_MEMBERS).contains(&all.len()))
        else {
            return Ok(None);
        };
        let key = &Bytes::copy_from_slice(ticket.key());
        let fetch_member = |member: &'a Bytes| async move {
            let hash = hash_member(ticket.key_hash(), member);
            Ok(match self.read_key(slot, key, HashRange { first: hash, last: hash }).await? {
                FetchedKey::Small(fragment) => Some((member, fragment)),
                FetchedKey::Large { .. } => None,
            })
        };
        Ok(try_join_all(members.iter().map(fetch_member)).await?.into_iter().collect())
    }

    /// The caller has the key's ticket, so that `min_lsn` covers the key's last write.
    async fn read_key(
        &self,
        slot: Slot,
        key: &Bytes,
        member_range: HashRange,
    ) -> Result<FetchedKey, FetchError> {
        let start = Instant::now();
        let target = self.get_read_target(slot).ok_or(FetchError::Fenced)?;
        let (key, max_key_bytes) = (key.clone(), Some(LARGE_KEY_BYTES));
        let operation = ReadOperation::Fetch { target, key, member_range, max_key_bytes };
        let response = self.get_fetch_client().start_fetch(slot, operation);
        let result = response.await.expect("every fetch completes");
        self.metrics.record_fetch(start.elapsed(), result.as_ref().err());
        let chunks = match result? {
            Fetched::Large { estimated_bytes } => return Ok(FetchedKey::Large { estimated_bytes }),
            Fetched::Effects(chunks) => chunks,
        };
        let is_inline = chunks.iter().map(Bytes::len).sum::<usize>() <= MAX_INLINE_BUILD_BYTES;
        let build_key = move || {
            let mut builder = KeyBuilder::new(member_range.first..=member_range.last);
            chunks
                .iter()
                .try_for_each(|chunk| builder.push_effects(chunk))
                .map(|()| builder.finish())
        };
        let result = if is_inline {
            build_key()
        } else {
            spawn_blocking(build_key).await.expect("a panic aborts")
        };
        result.map(FetchedKey::Small).map_err(|error| {
            tracing::error!(slot, %error, "a fetch returned invalid effects");
            FetchError::Unavailable
        })
    }
}

fn install_members(
    table: &mut SlotTable,
    ticket: &FetchTicket,
    fragments: &[(&Bytes, LoadedKey)],
) -> bool {
    fragments.iter().all(|(member, fragment)| table.install_member(ticket, member, fragment))
}
