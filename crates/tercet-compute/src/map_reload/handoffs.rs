//! Reports planned moves to clients whose requests are forwarded, and which therefore get no MOVED.
//!
//! On a report, node-redis sends its unwritten commands to the new owner, where they would overtake
//! the written ones. So only a slot's former owner reports it, at the end of the client's pipeline.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tercet_cluster::Topology;
use tercet_commands::{Handler, ServerCommand};
use tercet_log::{NodeId, Slot, SlotRange};
use tercet_pipeline::{MIN_REPORT_INTERVAL, Policy, ReportedSlots, STACK_EXCHANGE_CHANNEL};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    Moves, PROPAGATION_DELAY, add_moves, encode_push, find_moves, make_sequence_number, send_push,
};
use crate::clients::{Client, MAX_MOVE_REPORT_AGE, MoveReport};
use crate::node::Node;
use crate::replication::read_time;

/// For the reason of [`MIN_REPORT_INTERVAL`], one node introduces each new owner, and the others wait
/// this long.
const INTRODUCTION_DURATION: Duration = Duration::from_millis(1000);
/// The first node's handoff may take longer, so the others do not report at the same time either.
const STAGGER_INTERVAL: Duration = Duration::from_millis(50);
const STAGGER_COUNT: u32 = 10;
/// The sequence numbers of reports to single connections: above all others, and exact in JavaScript.
const SINGLE_REPORT_NUMBERS: Range<i64> = 1 << 52..1 << 53;

pub(crate) async fn announce_handoffs(node: &'static Node) {
    let (mut topologies, own_id) = (node.controller.watch_topology(), node.ownership.node_id);
    let mut previous = topologies.borrow_and_update().clone();
    let mut moved_ranges = Vec::new();
    let mut report_time = Instant::now();
    loop {
        *node.continuity.reported_topology.lock() =
            moved_ranges.is_empty().then(|| (previous.clone(), report_time));
        tokio::select! {
            Ok(()) = topologies.changed() => {
                let current = topologies.borrow_and_update().clone();
                let moves = find_moves(&previous, &current, |owner| current.is_owner_up(owner));
                if moved_ranges.is_empty() {
                    report_time = report_time.max(Instant::now() + PROPAGATION_DELAY);
                }
                // Clients may just have been told to connect to this node.
                if is_draining(&current, own_id) && !is_draining(&previous, own_id) {
                    report_time = report_time.max(Instant::now() + MIN_REPORT_INTERVAL);
                }
                if find_introducers(&previous, &current, &moves).any(|id| id != own_id) {
                    let stagger = STAGGER_INTERVAL * (own_id.0 % STAGGER_COUNT);
                    report_time = Instant::now() + INTRODUCTION_DURATION + stagger;
                }
                let own_moves = moves.into_iter().filter(|((source, _), _)| *source == own_id);
                moved_ranges.extend(own_moves.flat_map(|(_, ranges)| ranges));
                previous = current;
            }
            () = sleep_until(report_time), if !moved_ranges.is_empty() => {
                let moves = take_moves(own_id, &mut moved_ranges, &previous);
                report_handoffs(node, &previous, &moves);
                report_time = Instant::now() + MIN_REPORT_INTERVAL;
            }
            else => return,
        }
    }
}

/// The first source for each destination of `moves` that has no slots in `previous`. Handoffs in
/// progress count too, so that nodes which have skipped different versions agree.
fn find_introducers(
    previous: &Topology,
    current: &Topology,
    moves: &Moves,
) -> impl Iterator<Item = NodeId> {
    let mut sources =
        BTreeMap::from_iter(moves.keys().rev().map(|&(source, target)| (target, source)));
    for owner in previous.slots.ranges().iter().filter_map(|range| range.1.advertised_owner) {
        sources.remove(&owner.node);
    }
    for (_, placement) in current.slots.ranges() {
        let target =
            placement.handoff.map_or(placement.assigned_owner.node, |handoff| handoff.target);
        if let Some(source) = placement.advertised_owner.filter(|owner| owner.node != target)
            && let Some(first_source) = sources.get_mut(&target)
        {
            *first_source = source.node.min(*first_source);
        }
    }
    sources.into_values()
}

fn is_draining(topology: &Topology, id: NodeId) -> bool {
    topology.compute_nodes.get(&id).is_some_and(|entry| entry.is_draining)
}

/// Slots on a draining node stay in `moved_ranges` until they have left it.
fn take_moves(source: NodeId, moved_ranges: &mut Vec<SlotRange>, topology: &Topology) -> Moves {
    let mut moves = Moves::new();
    for range in moved_ranges.drain(..).filter(|_| topology.compute_nodes.contains_key(&source)) {
        add_moves(&mut moves, source, range, topology);
    }
    let deferred = moves.extract_if(.., |&(_, destination), _| is_draining(topology, destination));
    moved_ranges.extend(deferred.flat_map(|(_, ranges)| ranges));
    moves
}

fn report_handoffs(node: &Node, topology: &Topology, moves: &Moves) {
    let own_id = node.ownership.node_id;
    // Each node reports other moves, and none may use the number of the takeovers.
    let sequence_number = make_sequence_number(topology, (own_id.0 as u16).max(1));
    let Some(report) = make_report(sequence_number, moves, topology) else { return };
    let is_leaving = topology.compute_nodes.get(&own_id).is_some_and(|entry| !entry.is_active());
    node.slots.subscriptions.deliver(STACK_EXCHANGE_CHANNEL, b"*");
    let mut pipelining_clients = Vec::new();
    for client in node.clients.collect_all() {
        let (details, profile) = (client.details.lock(), client.get_profile());
        match profile.forwarding {
            _ if !details.identity.accepts_maintenance_pushes => {}
            Some(Policy::UntilNotified) => pipelining_clients.push(client.clone()),
            Some(_) => send_push(&client, &report.push),
            None if details.has_used_shard_channels
                && profile.moves_channels_on_map_reload
                && is_leaving =>
            {
                send_push(&client, &report.push)
            }
            None => {}
        }
    }
    spawn_local(queue_reports(pipelining_clients, report));
}

fn make_report(
    sequence_number: i64,
    moves: &Moves,
    topology: &Topology,
) -> Option<Arc<MoveReport>> {
    let push = encode_push(sequence_number, moves, topology, topology)?;
    let ranges = moves.values().flatten().copied().collect();
    Some(Arc::new(MoveReport { slots: ReportedSlots { ranges, creation_time: read_time() }, push }))
}

/// A report for a connection that still uses `slot`, because it was opened after the report to all, or
/// was blocked until that had expired. Returns `None` while no report may name the slot's owner.
pub(crate) fn make_missed_report(node: &Node, slot: Slot) -> Option<Arc<MoveReport>> {
    let (topology, report_time) = node.continuity.reported_topology.lock().clone()?;
    let (own_id, (owner_id, owner)) = (node.ownership.node_id, topology.get_advertised_node(slot)?);
    if Instant::now() < report_time
        || owner_id == own_id
        || !owner.is_active()
        || !topology.compute_nodes.contains_key(&own_id)
    {
        return None;
    }
    let slots = SlotRange::ALL.iter().filter(|&other| {
        (other == slot || node.slot_history.was_owned_since(other, 0))
            && topology.get_advertised_node(other).is_some_and(|entry| entry.0 == owner_id)
    });
    let ranges = SlotRange::coalesce(slots.map(|slot| (slot, ()))).into_iter().map(|entry| entry.0);
    let moves = Moves::from([((own_id, owner_id), ranges.collect())]);
    make_report(rand::random_range(SINGLE_REPORT_NUMBERS), &moves, &topology)
}

/// A client may have a second, idle connection for subscriptions, on which it would get the report
/// in mid-pipeline. So such connections follow the others of their host.
async fn queue_reports(clients: Vec<Arc<Client>>, report: Arc<MoveReport>) {
    let (mut active_clients, mut other_clients): (Vec<_>, Vec<_>) =
        clients.into_iter().partition(|client| is_using_keys(client));
    active_clients.iter().for_each(|client| client.queue_move_report(report.clone()));
    let deadline = Instant::now() + MAX_MOVE_REPORT_AGE;
    while !other_clients.is_empty() && Instant::now() < deadline {
        active_clients.retain(|client| client.has_move_reports() && !client.is_killed());
        let get_host = |client: &Arc<Client>| client.endpoints.remote.ip();
        let busy_hosts = BTreeSet::from_iter(active_clients.iter().map(get_host));
        // The client needs time to read the first report, after which it ignores the second.
        sleep(PROPAGATION_DELAY).await;
        for client in other_clients.extract_if(.., |client| !busy_hosts.contains(&get_host(client)))
        {
            client.queue_move_report(report.clone());
        }
    }
}

fn is_using_keys(client: &Client) -> bool {
    use ServerCommand::*;
    client.find_last_command().is_some_and(|spec| {
        matches!(
            spec.handler,
            Handler::Data(_)
                | Handler::Server(
                    Multi | Exec | Eval | EvalRo | EvalSha | EvalShaRo | Fcall | FcallRo | Spublish
                )
        )
    })
}
