//! Frees client memory that connections hold without making progress.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::client_memory::{ClientMemory, UNCHARGED_BYTES};
use crate::clients::Client;
use crate::node::Node;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A connection is stalled if [`STALL_TIMEOUT`] transfers less than this share of what it holds.
const MIN_PROGRESS_DIVISOR: u64 = 100;

/// While connections wait for memory, closes those that hold the most of it and make no progress.
pub(super) async fn close_stalled_connections(node: &'static Node) {
    let memory = &node.client_memory;
    // The time of each large connection's last progress, and its transferred bytes then.
    let mut progress_marks = HashMap::new();
    loop {
        _ = tokio::time::timeout(CHECK_INTERVAL, wake_waiters_on_reclaim(node)).await;
        let (previous_marks, now) = (std::mem::take(&mut progress_marks), Instant::now());
        if !memory.is_constrained() && memory.overcommit.is_available() {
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
        if iter_waiters(&clients).next().is_some() || memory.is_constrained() {
            close_largest_connections(memory, stalled_clients);
        }
        // Other releases wake nobody, so the waiters check again.
        wake_waiters(&clients);
    }
}

/// The queue for the overcommit permit refills reclaimed memory in less than [`CHECK_INTERVAL`].
async fn wake_waiters_on_reclaim(node: &Node) {
    loop {
        node.client_memory.reclaim_notification.notified().await;
        wake_waiters(&node.clients.collect_all());
    }
}

fn iter_waiters(clients: &[Arc<Client>]) -> impl Iterator<Item = &Arc<Client>> {
    clients.iter().filter(|client| client.activity.awaits_memory.load(Relaxed))
}

fn wake_waiters(clients: &[Arc<Client>]) {
    iter_waiters(clients).for_each(|client| client.waker.wake_by_ref());
}

/// Closes `stalled_clients`, given with their sizes, until the usage is half of the threshold.
fn close_largest_connections(memory: &ClientMemory, mut stalled_clients: Vec<(usize, &Client)>) {
    let close_connection = |held_bytes, client: &Client| {
        memory.reclaimed_connection_count.fetch_add(usize::from(!client.is_killed()), Relaxed);
        client.kill_for_memory(held_bytes, "--max-client-memory");
    };
    let has_overcommit_permit =
        |(_, client): &mut (usize, &Client)| client.activity.has_overcommit_permit.load(Relaxed);
    let holder = stalled_clients.extract_if(.., has_overcommit_permit).next();
    match holder {
        Some((held_bytes, client)) => {
            memory.overcommit.report_stalled_holder();
            close_connection(held_bytes, client);
        }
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
        close_connection(held_bytes, client);
    }
}
