//! Makes single keys, and members of large keys, resident on demand.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use tercet_data::{FetchTicket, KeyBuilder, LoadedKey, Residency, SlotTable, ValueType};
use tercet_log::message::{ReadClass, ReadOperation, ReadTarget};
use tercet_log::{HashRange, Slot};
use tercet_residency::{FetchError, Fetched, Host, acquire_ticket, read_whole_key};
use tokio::sync::oneshot;
use tokio::task::{JoinSet, spawn_blocking, spawn_local};
use tokio::time::{Instant, sleep, timeout};

use super::fetch_client::Recipient;
use super::fragments::get_member_range;
use super::key_fetch::{FetchResult, KeyFetch, KeyFetches, Progress};
use super::{LARGE_KEY_BYTES, ResidencyManager, make_read_target};
use crate::replication::{SlotLog, read_time};

/// A parked command delays every later reply on its connection, so it waits for a large key only if
/// that is expected to load in this time.
const MAX_EXPECTED_LOAD_TIME: Duration = Duration::from_millis(150);
/// What one stream reads and builds, in bytes per second.
const EXPECTED_LOAD_RATE: u64 = 100_000_000;
const LOAD_TIMEOUT: Duration = Duration::from_secs(2);
const OVERSIZED_LOAD_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_FETCHED_MEMBERS: usize = 1024;
/// Of one oversized key. Storage refuses part of a larger burst, and no load would end those refusals.
const MAX_CONCURRENT_MEMBER_FETCHES: usize = 8;
/// Building a larger key would hold up the event loop.
const MAX_INLINE_BUILD_BYTES: usize = 64 << 10;
const SCRIPT_LOAD_TIMEOUT: Duration = Duration::from_secs(60);
const SCRIPT_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(super) enum FetchedKey {
    Small(LoadedKey),
    Large { estimated_bytes: u64 },
}

type Fragments<'a> = Vec<(&'a Bytes, Arc<LoadedKey>)>;

/// The empty member stands for the metadata.
fn needs_value(members: Option<&[Bytes]>) -> bool {
    members.is_none_or(|all| all.len() > MAX_FETCHED_MEMBERS || !all.iter().all(Bytes::is_empty))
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
        let members = members.as_deref();
        let start_fetch = |table: &mut SlotTable| {
            let fetch =
                self.join_fetch(self.get_read_target(slot)?, table, key, needs_value(members))?;
            Some((fetch, members.and_then(|_| table.find_name(key))))
        };
        let Some(Some((fetch, name))) = self.slots.with_table(slot, start_fetch).await else {
            return Ok(());
        };
        let result = match fetch.wait_for_progress(Progress::Started).await {
            Progress::Large { estimated_bytes } => {
                Box::pin(self.wait_for_large_key(&fetch, estimated_bytes, name, members)).await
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
        name: Option<LoadedKey>,
        members: Option<&[Bytes]>,
    ) -> Result<(), FetchError> {
        let KeyFetch { slot, ticket, .. } = fetch;
        if let Some(fragments) =
            self.fetch_members(*slot, ticket, name, Some(estimated_bytes), members).await?
        {
            self.slots.with_table(*slot, |table| install_members(table, ticket, &fragments)).await;
            return Ok(());
        }
        self.check_loadable(*slot, ticket.key())?;
        if self.is_evicted_after_load(*slot, ticket.key(), estimated_bytes) {
            // A repeated command would not find the key resident.
            let load = self.load_large_key(fetch, estimated_bytes);
            timeout(OVERSIZED_LOAD_TIMEOUT, load).await.or(Err(FetchError::Unavailable))?;
            return self.check_loadable(*slot, ticket.key());
        }
        if !self.is_load_short(estimated_bytes, 1) {
            return Err(FetchError::SlowLoad);
        }
        let deadline = Instant::now() + LOAD_TIMEOUT;
        let wait_for_end = || fetch.wait_for_progress(Progress::Large { estimated_bytes });
        while timeout(MAX_EXPECTED_LOAD_TIME, wait_for_end()).await.is_err() {
            // The key may be queued behind those that other commands need.
            let demanded_bytes = self.demanded_bytes.load(Relaxed);
            if !self.is_load_short(demanded_bytes, self.scheduler_config.stream_count) {
                return Err(FetchError::SlowLoad);
            }
            if Instant::now() >= deadline {
                return Err(FetchError::Unavailable);
            }
        }
        Ok(())
    }

    fn is_load_short(&self, byte_count: u64, stream_count: usize) -> bool {
        let rate = (EXPECTED_LOAD_RATE * stream_count as u64).min(self.max_total_load_rate);
        byte_count as f64 / rate as f64 <= MAX_EXPECTED_LOAD_TIME.as_secs_f64()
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
            self.get_read_target(slot).map(|target| self.join_fetch(target, table, &key, true));
            return Ok(true);
        }
        let mut key_bytes = None;
        if table.get_residency(&key) != Residency::Partial {
            match self.read_key(slot, &key, HashRange::ALL).await? {
                FetchedKey::Small(loaded) => {
                    table.install_key(&ticket, loaded);
                    return Ok(true);
                }
                FetchedKey::Large { estimated_bytes } => key_bytes = Some(estimated_bytes),
            }
        }
        if key_bytes.is_some_and(|bytes| self.is_oversized(bytes)) {
            table.allow_partial_eviction(&ticket);
        }
        if let Some(target) = self.get_read_target(slot) {
            self.join_fetch(target, table, &key, needs_value(members));
        }
        let fragments =
            self.fetch_members(slot, &ticket, table.find_name(&key), key_bytes, members).await?;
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
        // The members may be so long that every range was empty or too large for a fetch.
        let target = self.get_read_target(slot).ok_or(FetchError::Fenced)?;
        let Ok(Ok((last_hash, sample))) =
            timeout(LOAD_TIMEOUT, self.read_first_members(target, key)).await
        else {
            return Ok(false);
        };
        Ok(table.install_sample(ticket, &(0..=last_hash), &sample, self.read_expiry_time_ms(slot)))
    }

    /// Fetches the small ones of `keys` concurrently. The caller holds the slot's lock.
    pub async fn fetch_small_keys_into(
        self: &Arc<Self>,
        slot: Slot,
        table: &mut SlotTable,
        keys: &[&[u8]],
    ) -> Result<(), FetchError> {
        let tickets = Vec::from_iter(keys.iter().filter_map(|key| {
            let is_missing = table.get_residency(key) == Residency::Missing;
            is_missing.then(|| acquire_ticket(table, key)).flatten()
        }));
        let reads = tickets.iter().map(async |ticket| {
            self.read_key(slot, &Bytes::copy_from_slice(ticket.key()), HashRange::ALL).await
        });
        for (ticket, fetched) in tickets.iter().zip(try_join_all(reads).await?) {
            if let FetchedKey::Small(loaded) = fetched {
                table.install_key(ticket, loaded);
            }
        }
        Ok(())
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
        let (start_time, deadline) = (read_time(), Instant::now() + SCRIPT_LOAD_TIMEOUT);
        // An ownership change needs the lock that the script holds.
        while !self.slots.is_change_pending(slot) && Instant::now() < deadline {
            self.check_loadable(slot, ticket.key())?;
            if let Ok(Some(result)) = timeout(SCRIPT_POLL_INTERVAL, task.join_next()).await {
                let old_bytes = table.memory_bytes();
                table.install_key(&ticket, result.expect("a panic aborts"));
                let byte_count = table.memory_bytes().saturating_sub(old_bytes) as u64;
                self.record_large_load(slot, ticket.key(), byte_count, start_time);
                return Ok(());
            }
        }
        Err(FetchError::Unavailable)
    }

    /// Returns this thread's fetch of `key`, which it starts if necessary, or `None` if the key is
    /// resident. The caller holds the lock of the slot that `log` and `table` belong to. A large key
    /// is loaded only if some caller `needs_value`.
    pub(crate) fn start_fetch(
        self: &Arc<Self>,
        log: &SlotLog,
        table: &mut SlotTable,
        key: &[u8],
        needs_value: bool,
    ) -> Option<Rc<KeyFetch>> {
        self.join_fetch(make_read_target(log), table, key, needs_value)
    }

    /// `target` was read under the slot's lock, so that its `min_lsn` covers the key's last write.
    fn join_fetch(
        self: &Arc<Self>,
        target: ReadTarget,
        table: &mut SlotTable,
        key: &[u8],
        needs_value: bool,
    ) -> Option<Rc<KeyFetch>> {
        let client = self.get_fetch_client();
        // The unknown fields of a hash can expire only once it is loaded.
        let needs_value = needs_value || table.get_value_type(key) == Some(ValueType::Hash);
        let (ticket, is_shared) = match table.begin_fetch(key) {
            Some(ticket) => (ticket, false),
            None => (table.get_fetch_ticket(key)?.clone(), true),
        };
        if is_shared && let Some(fetch) = client.key_fetches.find(&ticket) {
            fetch.needs_value.update(|old| old || needs_value);
            return Some(fetch);
        }
        let (now, slot) = (read_time(), target.slot);
        let fetch = client.key_fetches.insert(slot, ticket, is_shared, now);
        fetch.needs_value.set(needs_value);
        let operation = make_operation(target, Bytes::copy_from_slice(key), HashRange::ALL);
        let class = self.get_fetch_class(slot);
        client.start_fetch(now, slot, class, operation, Recipient::Key(fetch.clone()));
        Some(fetch)
    }

    /// The misses of a claimed slot can exceed the disks' rate, and must not delay the other slots'.
    fn get_fetch_class(&self, slot: Slot) -> ReadClass {
        if self.loading_slots.read().contains(&slot) {
            ReadClass::Recovery
        } else {
            ReadClass::Demand
        }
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
                    fetches.finish_fetch(&fetch, manager.install_response(&fetch, response).await);
                });
                // Only a large value or a locked slot needs a task.
                if completion.as_mut().now_or_never().is_none() {
                    spawn_local(completion);
                }
            }
        }
    }

    /// Returns the final progress of `fetch`.
    async fn install_response(&self, fetch: &KeyFetch, response: FetchResult) -> Progress {
        let &KeyFetch { slot, ref ticket, .. } = fetch;
        match build_key(slot, response, HashRange::ALL).await {
            Ok(FetchedKey::Small(loaded)) => {
                self.slots.with_table(slot, |table| table.install_key(ticket, loaded)).await;
            }
            Ok(FetchedKey::Large { estimated_bytes }) if self.is_oversized(estimated_bytes) => {
                self.slots.with_table(slot, |table| table.allow_partial_eviction(ticket)).await;
                return Progress::Large { estimated_bytes };
            }
            Ok(FetchedKey::Large { estimated_bytes }) if !fetch.needs_value.get() => {
                return Progress::Large { estimated_bytes };
            }
            Ok(FetchedKey::Large { estimated_bytes }) => {
                fetch.set_progress(Progress::Large { estimated_bytes });
                self.load_large_key(fetch, estimated_bytes).await;
            }
            Err(error) => {
                if !fetch.is_ticket_shared {
                    self.slots.with_table(slot, |table| table.cancel_fetch(ticket)).await;
                }
                return Progress::Finished(ignore_fence(Err(error)));
            }
        }
        Progress::Finished(Ok(()))
    }

    async fn load_large_key(&self, fetch: &KeyFetch, estimated_bytes: u64) {
        let (slot, key) = (fetch.slot, fetch.ticket.key());
        _ = self.demand_key(slot, key, estimated_bytes).await;
        let get_residency = |table: &mut SlotTable| table.get_residency(key);
        if self.slots.with_table(slot, get_residency).await == Some(Residency::Resident) {
            self.record_large_load(slot, key, estimated_bytes, fetch.start_time);
        }
    }

    /// Fetches the parts of a large key that contain `members`. Returns `None` if the key must be
    /// loaded whole. `name` is from the table, and is as old as `ticket` or newer.
    async fn fetch_members<'a>(
        self: &Arc<Self>,
        slot: Slot,
        ticket: &FetchTicket,
        name: Option<LoadedKey>,
        estimated_bytes: Option<u64>,
        members: Option<&'a [Bytes]>,
    ) -> Result<Option<Fragments<'a>>, FetchError> {
        let Some(members) = members.filter(|all| (1..=MAX_FETCHED_MEMBERS).contains(&all.len()))
        else {
            return Ok(None);
        };
        let has_members = name.as_ref().and_then(LoadedKey::value_type).map(ValueType::has_members);
        if let Some(name) = name.filter(|_| has_members == Some(false)) {
            return Ok(Some(vec![(&members[0], name.into())]));
        }
        let key = &Bytes::copy_from_slice(ticket.key());
        let fetch_member = |member: &'a Bytes| async move {
            // Any range of a string, list or stream is the whole value, which a fetch cannot return.
            if (has_members.is_some() || !member.is_empty())
                && let FetchedKey::Small(fragment) =
                    self.read_key(slot, key, get_member_range(ticket, member)).await?
            {
                return Ok((member, fragment.into()));
            }
            let result = timeout(
                LOAD_TIMEOUT,
                self.join_fragment_read(slot, ticket, member, estimated_bytes),
            )
            .await;
            Ok((member, result.ok().flatten().ok_or(FetchError::Unavailable)?))
        };
        let may_be_oversized = estimated_bytes.is_none_or(|bytes| self.is_oversized(bytes));
        let max_count =
            if may_be_oversized { MAX_CONCURRENT_MEMBER_FETCHES } else { members.len() };
        let fetches = stream::iter(Vec::from_iter(members.iter().map(fetch_member)));
        let fragments: Fragments = fetches.buffer_unordered(max_count).try_collect().await?;
        // A hash with field deadlines keeps no name, and a partial one has been searched.
        if let Some(bytes) = estimated_bytes.filter(|&bytes| self.is_oversized(bytes))
            && has_members.is_none()
            && fragments[0].1.value_type() == Some(ValueType::Hash)
        {
            self.load_hash_for_expiry(slot, key, bytes);
        }
        Ok(Some(fragments))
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
        let (class, recipient) = (self.get_fetch_class(slot), Recipient::Channel(sender));
        self.get_fetch_client().start_fetch(start, slot, class, operation, recipient);
        let response = receiver.await.expect("every fetch completes");
        self.metrics.record_fetch(read_time().duration_since(start), response.as_ref().err());
        build_key(slot, response, member_range).await
    }
}

/// The slot's next admission redirects or holds the command.
fn ignore_fence(result: Result<(), FetchError>) -> Result<(), FetchError> {
    if result == Err(FetchError::Fenced) { Ok(()) } else { result }
}

pub(super) fn make_operation(
    target: ReadTarget,
    key: Bytes,
    member_range: HashRange,
) -> ReadOperation {
    ReadOperation::Fetch { target, key, member_range, max_key_bytes: Some(LARGE_KEY_BYTES) }
}

pub(super) async fn build_key(
    slot: Slot,
    response: FetchResult,
    member_range: HashRange,
) -> Result<FetchedKey, FetchError> {
    let chunks = match response? {
        Fetched::Large { estimated_bytes } => return Ok(FetchedKey::Large { estimated_bytes }),
        Fetched::Effects { chunks, .. } => chunks,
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

fn install_members(table: &mut SlotTable, ticket: &FetchTicket, fragments: &Fragments) -> bool {
    // The size that storage has reported is only an estimate.
    if fragments.iter().any(|(_, fragment)| fragment.value_type().is_none()) {
        return table.install_key(ticket, LoadedKey::ABSENT);
    }
    fragments.iter().all(|(member, fragment)| table.install_member(ticket, member, fragment))
}
