//! The load of one connection.
//!
//! A client stays with one node and trusts that node's slot map. So a deposed owner keeps
//! receiving reads and writes for as long as it believes that it owns the slots, while other
//! clients use the new owner.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use smallvec::smallvec;

use super::session::Session;
use super::workload::{SlotGroups, generate_number, generate_operation, generate_read_operation};
use super::{RETRY_DELAY, Recorder};
use crate::history::{GroupId, Method, Outcome, Timestamp};
use crate::model::Command;

const SLOT_MAP_REFRESH_INTERVAL: Duration = Duration::from_millis(100);
/// For a distributed recorder's node that has none of its slots.
const MAX_SKIPPED_REFRESH_COUNT: u32 = 10;
const MAX_PIPELINE_LENGTH: u32 = 24;
/// A distributed recorder has a low rate per node, at which long pipelines would be seconds apart.
const MAX_DISTRIBUTED_PIPELINE_LENGTH: u32 = 6;
/// A distributed recorder writes to each slot at least this often, in addition to its rate.
const PROBE_INTERVAL: Timestamp = 300_000;

#[derive(Clone, Copy)]
pub(super) struct ClientKind {
    pub timeout: Duration,
    is_writer: bool,
    /// The name that a client of a replica reports.
    pub library: Option<&'static str>,
}

pub(super) const CLIENT_KINDS: [ClientKind; 3] = [
    // Outlasts a pause of the node.
    ClientKind { timeout: Duration::from_secs(25), is_writer: true, library: None },
    // Abandons writes on a silent connection.
    ClientKind { timeout: Duration::from_secs(1), is_writer: true, library: None },
    // A deposed owner could answer its reads, because none waits behind a write.
    ClientKind { timeout: Duration::from_secs(25), is_writer: false, library: None },
];

pub(super) const REPLICA_CLIENT_KINDS: [ClientKind; 3] = [
    CLIENT_KINDS[2],
    // Its writes are redirected, and the reads behind them must be too.
    CLIENT_KINDS[0],
    // Its writes are forwarded, and the reads behind them must see them.
    ClientKind { library: Some("ioredis"), ..CLIENT_KINDS[0] },
];

pub(super) fn send_load(
    recorder: &Recorder,
    mut session: Session,
    kind: ClientKind,
) -> std::io::Result<()> {
    let rng: &mut SmallRng = &mut rand::make_rng();
    let (mut owned_slots, mut next_refresh_time) = (Vec::new(), Instant::now());
    let (mut is_idle, mut next_load_time) = (true, Instant::now());
    let uses_owner = kind.is_writer && !session.is_replica;
    let max_pipeline_length =
        if recorder.is_distributed { MAX_DISTRIBUTED_PIPELINE_LENGTH } else { MAX_PIPELINE_LENGTH };
    while !recorder.is_stopping.load(Relaxed) {
        let start_time = Instant::now();
        if is_idle && start_time >= next_refresh_time {
            owned_slots = session.read_owned_slots()?;
            next_refresh_time = start_time + SLOT_MAP_REFRESH_INTERVAL;
        }
        if recorder.is_distributed && is_idle && owned_slots.is_empty() {
            enqueue_owner_lookup(recorder, &mut session, rng);
            is_idle = session.exchange()?;
            for _ in 0..MAX_SKIPPED_REFRESH_COUNT {
                std::thread::sleep(SLOT_MAP_REFRESH_INTERVAL);
                if session.was_redirect_target_since(start_time) {
                    break;
                }
            }
            continue;
        }
        let is_load_due = start_time >= next_load_time;
        let mut groups = choose_slot(recorder, &owned_slots, rng);
        if is_load_due && uses_owner && is_idle && rng.random_ratio(1, 10) {
            purchase_with_watch(&mut session, groups, rng)?;
        }
        if recorder.is_distributed && kind.is_writer && is_idle {
            enqueue_due_probes(recorder, &mut session, &owned_slots, rng);
        }
        let mut pipeline_length = 0;
        if is_load_due {
            pipeline_length =
                if rng.random_ratio(1, 4) { 1 } else { rng.random_range(2..=max_pipeline_length) };
            next_load_time = start_time + recorder.operation_interval * (pipeline_length + 1);
        }
        for _ in 0..pipeline_length {
            enqueue_operation(&mut session, groups, kind, rng);
            if rng.random_ratio(1, 3) {
                groups = choose_slot(recorder, &owned_slots, rng);
            }
        }
        if recorder.is_distributed {
            enqueue_owner_lookup(recorder, &mut session, rng);
        } else if uses_owner {
            enqueue_probe(recorder, &mut session, &owned_slots, rng);
        }
        // A silent node is sent further pipelines. If it is paused, it finds on waking requests
        // that were made after its successor's writes.
        is_idle = session.exchange()?;
        if !session
            .completed
            .iter()
            .rev()
            .take(MAX_PIPELINE_LENGTH as usize)
            .any(|operation| operation.is_success())
        {
            std::thread::sleep(RETRY_DELAY);
        }
        let mut wake_time = next_load_time;
        if recorder.is_distributed && kind.is_writer {
            // At a low rate per node, the gaps would otherwise measure the pauses between pipelines.
            wake_time = wake_time.min(start_time + Duration::from_micros(PROBE_INTERVAL as u64));
        }
        std::thread::sleep(wake_time.saturating_duration_since(Instant::now()));
    }
    Ok(())
}

/// Returns a hot slot, an owned slot, or occasionally any slot.
fn choose_slot<'a>(
    recorder: &'a Recorder,
    owned_slots: &[u16],
    rng: &mut SmallRng,
) -> &'a SlotGroups {
    let slot = match rng.random_range(0..100) {
        0 => None,
        1..25 => owned_slots.first(),
        _ => owned_slots.choose(rng),
    };
    match slot {
        Some(&slot) => &recorder.slots[recorder.get_slot_index(slot)],
        None => recorder.slots.choose(rng).expect("there is at least one slot"),
    }
}

/// Writes to the owned slot that was probed longest ago, so that a gap between a slot's
/// acknowledged writes measures the server and not the random choice of slots.
fn enqueue_probe(
    recorder: &Recorder,
    session: &mut Session,
    owned_slots: &[u16],
    rng: &mut SmallRng,
) {
    let owned_groups =
        owned_slots.iter().map(|&slot| &recorder.slots[recorder.get_slot_index(slot)]);
    let Some(groups) = owned_groups.min_by_key(|groups| groups.last_probe_time.load(Relaxed))
    else {
        return;
    };
    groups.last_probe_time.store(recorder.get_time(), Relaxed);
    if let Some(group) = groups.reserve_write() {
        enqueue_increment(session, group, rng);
    }
}

fn enqueue_increment(session: &mut Session, group: GroupId, rng: &mut SmallRng) {
    session.enqueue(
        group,
        Method::Direct,
        smallvec![Command::IncrementCounter(generate_number(rng))],
    );
}

/// Writes to each owned slot without a recent write. Writes that are outstanding at a deposed owner
/// must not delay these, so a group that accepts no write is retired.
fn enqueue_due_probes(
    recorder: &Recorder,
    session: &mut Session,
    owned_slots: &[u16],
    rng: &mut SmallRng,
) {
    let cutoff_time = recorder.get_time() - PROBE_INTERVAL;
    for &slot in owned_slots {
        let groups = &recorder.slots[recorder.get_slot_index(slot)];
        if groups.last_write_time.load(Relaxed) < cutoff_time
            && let Some(group) = groups.reserve_write_within(Duration::ZERO)
        {
            enqueue_increment(session, group, rng);
        }
    }
}

/// Reads a slot without a recent write. If it has moved to an unknown node, the reply names that.
fn enqueue_owner_lookup(recorder: &Recorder, session: &mut Session, rng: &mut SmallRng) {
    let cutoff_time = recorder.get_time() - 2 * PROBE_INTERVAL;
    let is_silent = |groups: &&SlotGroups| groups.last_write_time.load(Relaxed) < cutoff_time;
    if let Some(groups) = recorder.slots.iter().filter(is_silent).choose(rng) {
        session.enqueue(groups.get_current_group(), Method::Direct, smallvec![Command::GetCounter]);
    }
}

fn enqueue_operation(
    session: &mut Session,
    groups: &SlotGroups,
    kind: ClientKind,
    rng: &mut SmallRng,
) {
    let mut group = groups.get_current_group();
    if rng.random_ratio(1, 25) {
        // Older groups have been flushed, and are not resident just after a takeover.
        group.generation = rng.random_range(0..=group.generation);
    } else if kind.is_writer && (!session.is_replica || rng.random_ratio(1, 4)) {
        let (method, commands) = generate_operation(rng);
        let is_write = commands.iter().any(Command::is_write);
        if let Some(group) = if is_write { groups.reserve_write() } else { Some(group) } {
            return session.enqueue(group, method, commands);
        }
    }
    let (mut method, commands) = generate_read_operation(rng);
    if session.is_replica && rng.random_ratio(1, 8) {
        method = Method::ReadOnlyScript;
    }
    session.enqueue(group, method, commands);
}

/// Computes the new balance on the client, so a missed conflict breaks conservation of currency.
fn purchase_with_watch(
    session: &mut Session,
    groups: &SlotGroups,
    rng: &mut SmallRng,
) -> std::io::Result<()> {
    use Command::*;
    let group = groups.get_current_group();
    session.enqueue(group, Method::Watch, smallvec![GetBalance]);
    session.exchange_all()?;
    if let Some(Outcome::Success(replies)) =
        session.completed.last().map(|operation| &operation.outcome)
        && let [balance] = replies[0][..]
        && groups.reserve_write() == Some(group)
    {
        let price = generate_number(rng);
        let commands =
            smallvec![SetBalance(balance.unwrap_or(0) - price), GrantGems(price), PushList(price)];
        session.enqueue(group, Method::WatchedMulti, commands);
        return session.exchange_all();
    }
    session.borrow_connection().try_call(["UNWATCH"]).map(drop)
}
