//! The node-wide budget for the requests, replies and push messages that connections hold.
//!
//! Above half of it, a connection may hold only [`UNCHARGED_BYTES`] in each direction, so large
//! transfers wait. The other half is for what cannot wait: messages, and the replies of transactions.
//! One connection at a time has the *overcommit permit*, which exempts it. So a request or reply of any
//! permitted size completes, and partial requests cannot block each other.

use std::collections::HashMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use tokio::sync::Semaphore;

use crate::ComputeConfig;
use crate::clients::Client;
use crate::node::Node;
use crate::ownership::Ownership;

/// A connection that holds at most this much is not counted, so it writes no shared counter.
pub(crate) const UNCHARGED_BYTES: usize = 32 << 10;
const MIN_DEFAULT_LIMIT_BYTES: u64 = 128 << 20;
const DEFAULT_LIMIT_DIVISOR: u64 = 8;
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A connection is stalled if [`STALL_TIMEOUT`] transfers less than this share of what it holds.
const MIN_PROGRESS_DIVISOR: u64 = 100;

pub(crate) struct ClientMemory {
    pub limit_bytes: usize,
    /// Excludes the connection that has the overcommit permit.
    used_bytes: CachePadded<AtomicUsize>,
    pub overcommit_permit: Semaphore,
}

impl ClientMemory {
    pub fn new(config: &ComputeConfig, ownership: &Ownership) -> Self {
        let default_bytes = ownership.max_memory_bytes() / DEFAULT_LIMIT_DIVISOR;
        let limit_bytes = (config.max_client_memory)
            .map_or(default_bytes.max(MIN_DEFAULT_LIMIT_BYTES), |size| size.as_u64());
        Self {
            limit_bytes: limit_bytes as usize,
            used_bytes: Default::default(),
            overcommit_permit: Semaphore::new(1),
        }
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    /// The usage above which connections wait.
    #[inline]
    pub fn get_threshold_bytes(&self) -> usize {
        self.limit_bytes / 2
    }

    #[inline]
    pub fn is_constrained(&self) -> bool {
        self.used_bytes.load(Relaxed) > self.get_threshold_bytes()
    }

    /// Replaces a charge of `old_bytes`. Fails if that would raise the usage above `max_used_bytes`.
    pub fn try_replace_charge(
        &self,
        old_bytes: usize,
        new_bytes: usize,
        max_used_bytes: usize,
    ) -> bool {
        let update = |used_bytes: usize| {
            let used_bytes = (used_bytes - old_bytes).saturating_add(new_bytes);
            (new_bytes <= old_bytes || used_bytes <= max_used_bytes).then_some(used_bytes)
        };
        old_bytes == new_bytes || self.used_bytes.fetch_update(Relaxed, Relaxed, update).is_ok()
    }

    pub fn release_charge(&self, bytes: usize) {
        self.try_replace_charge(bytes, 0, 0);
    }
}

/// While connections wait for memory, closes those that hold the most of it and make no progress.
pub(crate) async fn close_stalled_connections(node: &'static Node) {
    let memory = &node.client_memory;
    // The time of each large connection's last progress, and its transferred bytes then.
    let mut progress_marks = HashMap::new();
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let (previous_marks, now) = (std::mem::take(&mut progress_marks), Instant::now());
        if !memory.is_constrained() && memory.overcommit_permit.available_permits() > 0 {
            continue;
        }
        let clients = node.clients.collect_all();
        let mut stalled_clients = Vec::new();
        for client in &clients {
            let held_bytes =
                client.activity.reclaimable_bytes.get() + client.get_mailbox_bytes() as u64;
            let total_bytes = client.activity.transferred_bytes.get();
            if held_bytes > UNCHARGED_BYTES as u64 {
                let is_current = |&(_, bytes): &(Instant, u64)| {
                    total_bytes - bytes < held_bytes / MIN_PROGRESS_DIVISOR
                };
                let mark = previous_marks.get(&client.id).copied().filter(is_current);
                let mark = mark.unwrap_or((now, total_bytes));
                progress_marks.insert(client.id, mark);
                if now - mark.0 >= STALL_TIMEOUT {
                    stalled_clients.push((held_bytes as usize, &**client));
                }
            }
        }
        let get_waiters =
            || clients.iter().filter(|client| client.activity.awaits_memory.load(Relaxed));
        if get_waiters().next().is_some() || memory.is_constrained() {
            close_largest_connections(memory, stalled_clients);
        }
        // A release wakes nobody, so the waiters check again.
        get_waiters().for_each(|client| client.waker.wake_by_ref());
    }
}

/// Closes `stalled_clients`, given with their sizes, until the usage is half of the threshold.
fn close_largest_connections(memory: &ClientMemory, mut stalled_clients: Vec<(usize, &Client)>) {
    let has_overcommit_permit =
        |(_, client): &mut (usize, &Client)| client.activity.has_overcommit_permit.load(Relaxed);
    let holder = stalled_clients.extract_if(.., has_overcommit_permit).next();
    match holder {
        Some((held_bytes, client)) => client.kill_for_memory(held_bytes, "--max-client-memory"),
        // The queue for the overcommit permit advances, so those in it are only slowed down.
        None => stalled_clients.retain(|(_, client)| {
            !client.activity.awaits_memory.load(Relaxed) || client.activity.output_bytes.get() > 0
        }),
    }
    stalled_clients.sort_by_key(|&(held_bytes, _)| held_bytes);
    let mut excess_bytes = memory.get_used_bytes().saturating_sub(memory.get_threshold_bytes() / 2);
    while excess_bytes > 0
        && let Some((held_bytes, client)) = stalled_clients.pop()
    {
        excess_bytes = excess_bytes.saturating_sub(held_bytes);
        client.kill_for_memory(held_bytes, "--max-client-memory");
    }
}
