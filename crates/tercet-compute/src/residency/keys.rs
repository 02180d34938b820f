//! Makes single keys, and members of large keys, resident on demand.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::try_join_all;
use tercet_data::{FetchTicket, KeyBuilder, LoadedKey, Residency, SlotTable, hash_member};
use tercet_log::message::{ReadOperation, ReadTarget};
use tercet_log::{HashRange, Slot};
use tercet_residency::{FetchError, Fetched, Host, acquire_ticket, read_whole_key};
use tokio::sync::oneshot;
use tokio::task::{JoinSet, spawn_blocking, spawn_local};
use tokio::time::{Instant, sleep, timeout};

use super::fetch_client::Recipient;
use super::key_fetch::{FetchResult, KeyFetch, KeyFetches, Progress};
use super::{KeyDemand, LARGE_KEY_BYTES, ResidencyManager, make_read_target};
use crate::replication::{SlotLog, read_time};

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
        key: &[u8],
        members: Option<Vec<Bytes>>,
    ) -> Result<(), FetchError> {
        let start_fetch =
            |table: &mut SlotTable| self.join_fetch(self.get_read_target(slot)?, table, key);
        let Some(Some(fetch)) = self.slots.with_table(slot, start_fetch).await else {
            return Ok(());
        };
        let result = match fetch.wait_for_progress(Progress::Started).await {
            Progress::Large { estimated_bytes } => {
                Box::pin(self.wait_for_large_key(&fetch, estimated_bytes, members)).await
            }
            Progress::Finished(result) => result,
            Progress::Started => unreachable!("the fetch has advanced"),
        };
        ignore_fence(result)
    }

    async fn wait_for_large_key(
        self: &Arc<Self>,
        fetch: &KeyFetch,
        estimated_bytes: u64,
        members: Option<Vec<Bytes>>,
    ) -> Result<(), FetchError> {
        let KeyFetch { slot, ticket, .. } = fetch;
        if let Some(fragments) = self.fetch_members(*slot, ticket, members.as_deref()).await? {
            let install = |table: &mut SlotTable| {
                !table.is_ticket_valid(ticket) || install_members(table, ticket, &fragments)
            };
            if self.slots.with_table(*slot, install).await != Some(false) {
                return Ok(());
            }
        }
        let rate = EXPECTED_LOAD_RATE.min(self.max_load_rate) as f64;
        if estimated_bytes as f64 / rate > MAX_EXPECTED_LOAD_TIME.as_secs_f64() {
            return Err(FetchError::Overloaded);
        }
        let end = fetch.wait_for_progress(Progress::Large { estimated_bytes });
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
            self.get_read_target(slot).map(|target| self.join_fetch(target, table, &key));
            return Ok(true);
        }
        if table.get_residency(&key) != Residency::Partial
            && let FetchedKey::Small(loaded) = self.read_key(slot, &key, HashRange::ALL).await?
        {
            table.install_key(&ticket, loaded);
            return Ok(true);
        }
        self.get_read_target(slot).map(|target| self.join_fetch(target, table, &key));
        let fragments = self.fetch_members(slot, &ticket, members).await?;
        Ok(fragments.is_some_and(|fragments| install_members(table, &ticket, &fragments)))
    }

    /// Installs some more live members of a partial key, from ever wider member ranges. Returns
    /// whether it found one.
    async fn sample_members(
        self: &Arc<Self>,
        slot: Slot,
        table: &mut SlotTable,
        ticket: &FetchTicket,
    ) -> Result<bool, FetchError> {
        let key = Bytes::copy_from_slice(ticket.key());
        for bit_count in [16, 12, 8, 5, 2] {
            let range = HashRange::from_prefix(rand::random_range(0..1 << bit_count), bit_count);
            let FetchedKey::Small(sample) = self.read_key(slot, &key, range).await? else { break };
            let now_ms = self.read_expiry_time_ms(slot);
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

    /// Returns this thread's fetch of `key`, which it starts if necessary, or `None` if the key is
    /// resident. The caller holds the lock of the slot that `log` and `table` belong to.
    pub(crate) fn start_fetch(
        self: &Arc<Self>,
        log: &SlotLog,
        table: &mut SlotTable,
        key: &[u8],
    ) -> Option<Rc<KeyFetch>> {
        self.join_fetch(make_read_target(log), table, key)
    }

    /// `target` was read under the slot's lock, so that its `min_lsn` covers the key's last write.
    fn join_fetch(
        self: &Arc<Self>,
        target: ReadTarget,
        table: &mut SlotTable,
        key: &[u8],
    ) -> Option<Rc<KeyFetch>> {
        let client = self.get_fetch_client();
        let (ticket, is_shared) = match table.begin_fetch(key) {
            Some(ticket) => (ticket, false),
            None => (table.get_fetch_ticket(key)?.clone(), true),
        };
        if is_shared && let Some(fetch) = client.key_fetches.find(&ticket) {
            return Some(fetch);
        }
        let (now, slot) = (read_time(), target.slot);
        let fetch = client.key_fetches.insert(slot, ticket, is_shared, now);
        let operation = make_operation(target, Bytes::copy_from_slice(key), HashRange::ALL);
        client.start_fetch(now, slot, operation, Recipient::Key(fetch.clone()));
        Some(fetch)
    }

    pub(super) async fn handle_responses(self: Arc<Self>, fetches: &'static KeyFetches) {
        // The thread's tasks share it without updating a reference count that all threads use.
        let manager: &'static Self = Box::leak(Box::new(self));
        let mut responses = Vec::new();
        loop {
            fetches.take_responses(&mut responses).await;
            let now = read_time();
            for (fetch, response) in &responses {
                manager.slots.prefetch_slot(fetch.slot);
                let latency = now.duration_since(fetch.start_time);
                manager.metrics.record_fetch(latency, response.as_ref().err());
            }
            for (fetch, response) in responses.drain(..) {
                let mut completion = Box::pin(async move {
                    let result = manager.install_response(&fetch, response).await;
                    fetches.finish_fetch(&fetch, ignore_fence(result));
                });
                // Only a large value or a locked slot needs a task.
                if completion.as_mut().now_or_never().is_none() {
                    spawn_local(completion);
                }
            }
        }
    }

    async fn install_response(
        &self,
        fetch: &KeyFetch,
        response: FetchResult,
    ) -> Result<(), FetchError> {
        let &KeyFetch { slot, ref ticket, .. } = fetch;
        match build_key(slot, response, HashRange::ALL).await {
            Ok(FetchedKey::Small(loaded)) => {
                self.slots.with_table(slot, |table| table.install_key(ticket, loaded)).await;
            }
            Ok(FetchedKey::Large { estimated_bytes }) => {
                fetch.set_progress(Progress::Large { estimated_bytes });
                let (key, (waiter, end)) =
                    (Bytes::copy_from_slice(ticket.key()), oneshot::channel());
                _ = self.demands.send(KeyDemand { slot, key, estimated_bytes, waiter });
                _ = end.await;
            }
            Err(error) if fetch.is_ticket_shared => return Err(error),
            Err(error) => {
                self.slots.with_table(slot, |table| table.cancel_fetch(ticket)).await;
                return Err(error);
            }
        }
        Ok(())
    }

    /// Fetches the parts of a large key that contain `members`. Returns `None` if the key must be
    /// loaded whole, as a string, list or stream must.
    async fn fetch_members<'a>(
        self: &Arc<Self>,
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
        self: &Arc<Self>,
        slot: Slot,
        key: &Bytes,
        member_range: HashRange,
    ) -> Result<FetchedKey, FetchError> {
        let (start, (sender, receiver)) = (read_time(), oneshot::channel());
        let target = self.get_read_target(slot).ok_or(FetchError::Fenced)?;
        let operation = make_operation(target, key.clone(), member_range);
        self.get_fetch_client().start_fetch(start, slot, operation, Recipient::Channel(sender));
        let response = receiver.await.expect("every fetch completes");
        self.metrics.record_fetch(read_time().duration_since(start), response.as_ref().err());
        build_key(slot, response, member_range).await
    }
}

/// The slot's next admission redirects or holds the command.
fn ignore_fence(result: Result<(), FetchError>) -> Result<(), FetchError> {
    if result == Err(FetchError::Fenced) { Ok(()) } else { result }
}

fn make_operation(target: ReadTarget, key: Bytes, member_range: HashRange) -> ReadOperation {
    ReadOperation::Fetch { target, key, member_range, max_key_bytes: Some(LARGE_KEY_BYTES) }
}

async fn build_key(
    slot: Slot,
    response: FetchResult,
    member_range: HashRange,
) -> Result<FetchedKey, FetchError> {
    let chunks = match response? {
        Fetched::Large { estimated_bytes } => return Ok(FetchedKey::Large { estimated_bytes }),
        Fetched::Effects(chunks) => chunks,
    };
    let is_inline = chunks.iter().map(Bytes::len).sum::<usize>() <= MAX_INLINE_BUILD_BYTES;
    let build = move || {
        let mut builder = KeyBuilder::new(member_range.first..=member_range.last);
        chunks.iter().try_for_each(|chunk| builder.push_effects(chunk)).map(|()| builder.finish())
    };
    let result =
        if is_inline { build() } else { spawn_blocking(build).await.expect("a panic aborts") };
    result.map(FetchedKey::Small).map_err(|error| {
        tracing::error!(slot, %error, "a fetch returned invalid effects");
        FetchError::Unavailable
    })
}

fn install_members(
    table: &mut SlotTable,
    ticket: &FetchTicket,
    fragments: &[(&Bytes, LoadedKey)],
) -> bool {
    fragments.iter().all(|(member, fragment)| table.install_member(ticket, member, fragment))
}
