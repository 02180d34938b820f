use std::time::Duration;

use tercet_cluster::{
    ClientCommand, ComputeNode, Handoff, HandoffPhase, Owner, Placement, ReplicaChange,
};
use tercet_log::writer::Claim;

use super::*;
use crate::load::Work;
use crate::scheduler::catch_up::MIN_CATCH_UP_TIMEOUT;
use crate::scheduler::tests::{add_warm_table, count_held_keys, create_config, get_replicas};

const LOCAL: NodeId = NodeId(10);
const OTHER: NodeId = NodeId(11);
const ABSENT: NodeId = NodeId(12);
const SLOT: SlotRange = SlotRange::new(0, 0);
const MEMORY: MemoryStatus = MemoryStatus {
    limit_bytes: 1 << 30,
    used_bytes: 0,
    followed_bytes: 0,
    selected_bytes: 0,
    excess_bytes: 0,
    is_eviction_futile: false,
};

fn make_placement(assigned: (NodeId, u32), advertised: (NodeId, u32)) -> Placement {
    let make_owner =
        |(node, epoch)| Owner { node, incarnation: Incarnation(1), epoch: Epoch(epoch) };
    Placement {
        replicas: [1, 2, 3].map(NodeId),
        replica_change: None,
        assigned_owner: make_owner(assigned),
        advertised_owner: Some(make_owner(advertised)),
        handoff: None,
        preferred_node: LOCAL,
    }
}

fn make_position(epoch: u32, lsn: u64) -> LogPosition {
    LogPosition { epoch: Epoch(epoch), lsn }
}

fn make_notice(kind: NoticeKind, epoch: u32) -> HandoffNotice {
    HandoffNotice { slots: SLOT, epoch: Epoch(epoch), kind }
}

fn create_lifecycle(node: NodeId) -> Lifecycle {
    Lifecycle::new(node, Incarnation(1), create_config())
}

fn take_actions(lifecycle: &mut Lifecycle) -> Actions {
    lifecycle.take_actions(Time(0), MEMORY)
}

fn apply_placement(lifecycle: &mut Lifecycle, placement: Placement) -> Actions {
    let slots = Arc::new(vec![(SlotRange::ALL, placement)].try_into().unwrap());
    let topology = Topology {
        slots,
        compute_nodes: [LOCAL, OTHER].map(|node| (node, Arc::default())).into(),
        storage_nodes: [1, 2, 3, 4].map(|id| (NodeId(id), Arc::default())).into(),
        ..Topology::default()
    };
    lifecycle.handle_topology(&topology, |_| SLOT.iter());
    take_actions(lifecycle)
}

fn describe_operations(actions: &Actions) -> Vec<&'static str> {
    let describe = |(_, operation): &(Slot, TableOperation)| match operation {
        TableOperation::Install(Some(_)) => "install",
        TableOperation::Install(None) => "keep",
        TableOperation::Serve => "serve",
        TableOperation::Remove => "remove",
    };
    actions.operations.iter().map(describe).collect()
}

/// Returns the actions that follow the start of service.
fn complete_claim(lifecycle: &mut Lifecycle, epoch: u32, expected: &str) -> Actions {
    lifecycle.handle_recovered(0, Epoch(epoch), make_position(epoch - 1, 5));
    lifecycle.handle_ready(0, Epoch(epoch));
    assert_eq!(describe_operations(&take_actions(lifecycle)), [expected, "serve"]);
    lifecycle.handle_operation_done(0);
    assert_eq!(take_actions(lifecycle).commands, []);
    lifecycle.handle_operation_done(0);
    take_actions(lifecycle)
}

fn start_serving() -> Lifecycle {
    let mut lifecycle = create_lifecycle(LOCAL);
    apply_placement(&mut lifecycle, make_placement((LOCAL, 2), (OTHER, 1)));
    let actions = complete_claim(&mut lifecycle, 2, "install");
    assert_eq!(actions.commands, [ClientCommand::Serving(vec![(SLOT, Epoch(2))])]);
    assert!(matches!(&actions.loads[..], [load] if matches!(load.work, Work::List { .. })));
    lifecycle
}

#[test]
fn old_owner_redirects_only_after_new_owner_serves() {
    let mut lifecycle = start_serving();
    let actions = apply_placement(&mut lifecycle, make_placement((OTHER, 3), (LOCAL, 2)));
    assert_eq!(actions.drains, [(SLOT, Epoch(2))]);
    lifecycle.handle_drained(0, make_position(2, 5));
    assert!(take_actions(&mut lifecycle).operations.is_empty());
    let actions = apply_placement(&mut lifecycle, make_placement((OTHER, 3), (OTHER, 3)));
    assert_eq!(describe_operations(&actions), ["remove"]);
}

#[test]
fn serving_notice_removes_released_slot_without_controller() {
    let mut lifecycle = start_serving();
    apply_placement(&mut lifecycle, make_placement((OTHER, 3), (LOCAL, 2)));
    lifecycle.handle_drained(0, make_position(2, 5));
    // A stale notice, the current one, and its duplicate.
    for (epoch, expected) in [(1, &[][..]), (3, &["remove"]), (3, &[])] {
        lifecycle.handle_notice(make_notice(NoticeKind::Serving, epoch));
        assert_eq!(describe_operations(&take_actions(&mut lifecycle)), expected);
    }
}

#[test]
fn target_claims_only_after_release() {
    let mut lifecycle = create_lifecycle(LOCAL);
    let steps = [
        ((OTHER, 1), HandoffPhase::Preloading, (1, 0)),
        ((LOCAL, 2), HandoffPhase::Releasing, (0, 0)),
        ((LOCAL, 2), HandoffPhase::Released, (0, 1)),
    ];
    for (assigned, phase, expected) in steps {
        let handoff = Some(Handoff { target: LOCAL, preload_timeout: None, phase });
        let placement = Placement { handoff, ..make_placement(assigned, (OTHER, 1)) };
        let actions = apply_placement(&mut lifecycle, placement);
        assert_eq!((actions.loads.len(), actions.claims.len()), expected, "{phase:?}");
        assert_eq!(actions.commands, []);
        assert!(actions.claims.iter().all(|claim| claim.released_epoch == Some(Epoch(1))));
    }
}

#[test]
fn handoff_without_preload_is_reported_at_once_and_once() {
    let (mut lifecycle, phase) = (create_lifecycle(LOCAL), HandoffPhase::Preloading);
    let handoff = Some(Handoff { target: LOCAL, preload_timeout: Some(Duration::ZERO), phase });
    let placement = Placement { handoff, ..make_placement((OTHER, 1), (OTHER, 1)) };
    let (incarnation, ranges) = (Incarnation(1), vec![SlotRange::ALL]);
    let expected = [ClientCommand::HandoffReady { target: LOCAL, incarnation, ranges }];
    assert_eq!(apply_placement(&mut lifecycle, placement).commands, expected);
    assert_eq!(take_actions(&mut lifecycle).commands, []);
}

#[test]
fn notices_complete_handoff_without_controller() {
    let make_handoff = |assigned, phase| Placement {
        handoff: Some(Handoff { target: OTHER, preload_timeout: None, phase }),
        ..make_placement(assigned, (LOCAL, 2))
    };
    let list_notices =
        |actions: Actions| Vec::from_iter(actions.notices.iter().map(|outgoing| outgoing.notice));
    let releasing = make_handoff((OTHER, 3), HandoffPhase::Releasing);
    let mut source = start_serving();
    assert_eq!(list_notices(apply_placement(&mut source, releasing)), []);
    source.handle_drained(0, make_position(2, 5));
    assert_eq!(list_notices(take_actions(&mut source)), [make_notice(NoticeKind::Released, 2)]);

    let notify_target = |epoch| {
        let mut target = create_lifecycle(OTHER);
        apply_placement(&mut target, make_handoff((LOCAL, 2), HandoffPhase::Preloading));
        target.handle_notice(make_notice(NoticeKind::Released, epoch));
        assert_eq!(take_actions(&mut target).claims, []);
        (apply_placement(&mut target, releasing).claims, target)
    };
    assert_eq!(notify_target(1).0, []);
    let (claims, mut target) = notify_target(2);
    assert_eq!(claims[0].released_epoch, Some(Epoch(2)));
    let actions = complete_claim(&mut target, 3, "install");
    assert_eq!(list_notices(actions), [make_notice(NoticeKind::Serving, 3)]);
}

#[test]
fn fenced_epoch_is_not_claimed_again() {
    let mut lifecycle = start_serving();
    lifecycle.handle_fenced(0, Epoch(2));
    let actions = apply_placement(&mut lifecycle, make_placement((LOCAL, 2), (LOCAL, 2)));
    assert_eq!((describe_operations(&actions), actions.claims), (vec!["remove"], vec![]));
    assert_eq!(actions.commands, [ClientCommand::RequestEpoch(vec![(SLOT, Epoch(2))])]);
}

#[test]
fn retained_table_that_does_not_catch_up_delays_its_claim_only_briefly() {
    let mut lifecycle = start_serving();
    lifecycle.handle_fenced(0, Epoch(2));
    apply_placement(&mut lifecycle, make_placement((LOCAL, 4), (OTHER, 3)));
    lifecycle.handle_recovered(0, Epoch(4), make_position(3, 9));
    assert!(take_actions(&mut lifecycle).operations.is_empty());
    lifecycle.handle_removed(0, Some((SlotTable::new(KeyHasher::new(0)), make_position(2, 5))));
    let actions = take_actions(&mut lifecycle);
    assert!(matches!(&actions.loads[..], [load] if matches!(load.work, Work::CatchUp { .. })));
    assert!(actions.operations.is_empty());
    let actions = lifecycle.take_actions(Time(0) + MIN_CATCH_UP_TIMEOUT, MEMORY);
    let [(_, TableOperation::Install(Some(table)))] = &actions.operations[..] else {
        panic!("the operations are {:?}", describe_operations(&actions));
    };
    assert!(!table.is_loaded());
}

#[test]
fn learner_is_promoted_when_controller_records_new_set() {
    let mut lifecycle = start_serving();
    let change = ReplicaChange { removed: NodeId(3), learner: NodeId(4), is_switching: true };
    let switching =
        Placement { replica_change: Some(change), ..make_placement((LOCAL, 3), (LOCAL, 2)) };
    assert_eq!(apply_placement(&mut lifecycle, switching).claims, []);
    lifecycle.handle_drained(0, make_position(2, 5));
    let replicas = [1, 2, 4].map(NodeId);
    let expected = Claim {
        slots: SLOT,
        epoch: Epoch(3),
        replicas,
        learner: Some(NodeId(4)),
        released_epoch: Some(Epoch(2)),
    };
    let actions = take_actions(&mut lifecycle);
    assert_eq!((actions.claims, actions.promotions), (vec![expected], vec![]));
    complete_claim(&mut lifecycle, 3, "keep");

    let complete = Placement { replicas, ..make_placement((LOCAL, 3), (LOCAL, 3)) };
    assert_eq!(apply_placement(&mut lifecycle, complete).promotions, [(SLOT, Epoch(3))]);
}

/// Returns the epochs that the node claims after it has ended `epoch`.
fn withdraw_epoch(lifecycle: &mut Lifecycle, epoch: u32) -> Vec<Epoch> {
    lifecycle.handle_fenced(0, Epoch(epoch));
    take_actions(lifecycle);
    lifecycle.claim_reserved_epoch(0, Epoch(epoch));
    take_actions(lifecycle).claims.iter().map(|claim| claim.epoch).collect()
}

#[test]
fn only_reserved_epochs_are_claimed_without_an_assignment() {
    assert_eq!(withdraw_epoch(&mut start_serving(), 2), []);
    let mut lifecycle = start_serving();
    lifecycle.reserved_epoch_count = 2;
    let claims = [2, 2, 3, 4].map(|epoch| withdraw_epoch(&mut lifecycle, epoch));
    assert_eq!(claims, [vec![Epoch(3)], vec![], vec![Epoch(4)], vec![]]);
}

fn select_first_slot(range: SlotRange) -> impl Iterator<Item = Slot> {
    SLOT.iter().filter(move |&slot| range.contains(slot))
}

/// The preferred node is down, and `LOCAL` is its second successor.
fn build_degraded_topology(assigned: (NodeId, u32), handoff: Option<Handoff>) -> Topology {
    let preferred_node = ABSENT;
    let placement = Placement { preferred_node, handoff, ..make_placement(assigned, (OTHER, 1)) };
    let build_node = |id: NodeId| ComputeNode {
        zone: id.to_string(),
        is_down: id == preferred_node,
        successors: vec![OTHER, LOCAL],
        ..ComputeNode::default()
    };
    Topology {
        slots: Arc::new(vec![(SlotRange::ALL, placement)].try_into().unwrap()),
        compute_nodes: [LOCAL, OTHER, preferred_node].map(|id| (id, build_node(id).into())).into(),
        ..Topology::default()
    }
}

#[test]
fn assigned_slot_keeps_its_followed_table_until_it_is_served() {
    for (is_handoff, used_percent) in [(false, 70), (false, 110), (true, 110)] {
        let make_handoff =
            |phase| is_handoff.then_some(Handoff { target: LOCAL, preload_timeout: None, phase });
        let mut lifecycle = create_lifecycle(LOCAL);
        lifecycle.scheduler.enable_hot_keys();
        let topology = build_degraded_topology((OTHER, 1), make_handoff(HandoffPhase::Preloading));
        lifecycle.handle_topology(&topology, select_first_slot);
        take_actions(&mut lifecycle);
        let limit_bytes = add_warm_table(&mut lifecycle.scheduler, 0);
        let key_count = count_held_keys(&lifecycle.scheduler, 0);

        let topology = build_degraded_topology((LOCAL, 2), make_handoff(HandoffPhase::Releasing));
        lifecycle.handle_topology(&topology, select_first_slot);
        let used_bytes = limit_bytes / 100 * used_percent;
        let excess_bytes = used_bytes.saturating_sub(limit_bytes / 100 * 90);
        let memory = MemoryStatus {
            limit_bytes,
            used_bytes,
            followed_bytes: used_bytes,
            excess_bytes,
            ..MEMORY
        };
        for tick in 1..=20 {
            let actions =
                lifecycle.take_actions(Time(0) + Duration::from_millis(100) * tick, memory);
            let mut works = actions.loads.iter().map(|load| &load.work);
            assert!(!works.any(|work| matches!(work, Work::Trim(..) | Work::CheckHotKeys(_))));
            assert_eq!(count_held_keys(&lifecycle.scheduler, 0), key_count, "{used_percent}%");
        }
    }
}

#[test]
fn successor_keeps_its_followed_table_while_it_is_degraded_or_down() {
    for (is_degraded, is_down) in [(true, false), (false, true)] {
        let (mut lifecycle, mut topology) =
            (create_lifecycle(LOCAL), build_degraded_topology((OTHER, 1), None));
        Arc::make_mut(topology.compute_nodes.get_mut(&ABSENT).unwrap()).successors.reverse();
        lifecycle.handle_topology(&topology, select_first_slot);
        take_actions(&mut lifecycle);
        add_warm_table(&mut lifecycle.scheduler, 0);
        let key_count = count_held_keys(&lifecycle.scheduler, 0);

        let node = Arc::make_mut(topology.compute_nodes.get_mut(&LOCAL).unwrap());
        (node.is_degraded, node.is_down) = (is_degraded, is_down);
        lifecycle.handle_topology(&topology, select_first_slot);
        lifecycle.take_actions(Time(0) + Duration::from_secs(1), MEMORY);
        assert_eq!(count_held_keys(&lifecycle.scheduler, 0), key_count);
    }
}

#[test]
fn owner_learns_of_a_new_replica() {
    let (mut lifecycle, replicas) = (start_serving(), [1, 2, 4].map(NodeId));
    apply_placement(
        &mut lifecycle,
        Placement { replicas, ..make_placement((LOCAL, 2), (LOCAL, 2)) },
    );
    assert_eq!(get_replicas(&lifecycle.scheduler, 0), replicas);
}
