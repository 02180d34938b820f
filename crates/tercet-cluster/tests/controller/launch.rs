//! Tenfold growth and shrinking, with preloads that share the disks. Run with `--nocapture` to see
//! the measured figures.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use tercet_cluster::planner::PLAN_INTERVAL;
use tercet_cluster::{ClientCommand, HandoffPhase, Preload, SlotLoad};
use tercet_log::{NodeId, SLOT_COUNT, Slot, SlotRange};

use crate::mock_cluster::{MockCluster, ProcessState, SECOND, ZONES};

/// How long the disks need to read all slots once.
const SCAN_DURATION: Duration = Duration::from_secs(20);

struct Launch {
    cluster: MockCluster,
    /// By the first slot and the target of each preload, the slots that it has read.
    progress: BTreeMap<(Slot, NodeId), f64>,
    owners: Vec<NodeId>,
    move_count: usize,
    read_slot_count: f64,
}

impl Launch {
    fn start(compute_node_count: usize, storage_node_count: usize) -> Self {
        let mut cluster = MockCluster::start(compute_node_count, storage_node_count);
        let version = tercet_wire::ClusterVersion::MAX;
        cluster.execute_command(ClientCommand::RaiseClusterVersion(version)).unwrap();
        for slot in SlotRange::ALL.iter() {
            let load = SlotLoad { slot, operations_per_second: 1, memory_bytes: 1 };
            cluster.slot_loads.insert(slot, load);
        }
        cluster.is_loading_stalled = true;
        let owners = SlotRange::ALL.iter().map(|slot| cluster.get_owner(slot)).collect();
        Self { cluster, progress: BTreeMap::new(), owners, move_count: 0, read_slot_count: 0.0 }
    }

    fn list_active_nodes(&self) -> Vec<NodeId> {
        let topology = self.cluster.get_topology();
        topology.compute_nodes.iter().filter(|(_, node)| node.is_active()).map(|e| *e.0).collect()
    }

    fn grow_to(&mut self, node_count: usize) {
        let count_per_zone = (node_count - self.list_active_nodes().len()) / ZONES.len();
        for zone in ZONES {
            (0..count_per_zone).for_each(|_| _ = self.cluster.add_compute_node(zone));
        }
    }

    /// Each target reads one range at a time, and all targets read equally fast.
    fn run_step(&mut self) {
        self.cluster.run_for(PLAN_INTERVAL);
        let topology = self.cluster.get_topology();
        let mut preloads = BTreeMap::new();
        for &(range, placement) in topology.slots.ranges() {
            for owner in &mut self.owners[range.first.into()..=range.last.into()] {
                let node = placement.assigned_owner.node;
                self.move_count += usize::from(std::mem::replace(owner, node) != node);
            }
            if let Some(handoff) = placement.handoff.filter(|h| h.phase == HandoffPhase::Preloading)
            {
                preloads.entry(handoff.target).or_insert(range);
            }
        }
        let slot_count = SLOT_COUNT as f64 * PLAN_INTERVAL.div_duration_f64(SCAN_DURATION);
        for (&target, &range) in &preloads {
            let progress = self.progress.entry((range.first, target)).or_default();
            let missing_count = (range.slot_count() as f64 - *progress).max(0.0);
            let read_count = missing_count.min(slot_count / preloads.len() as f64);
            *progress += read_count;
            self.read_slot_count += read_count;
            if read_count == missing_count {
                self.progress.remove(&(range.first, target));
                let (incarnation, ranges) = (self.cluster.nodes[&target].incarnation, vec![range]);
                let command = ClientCommand::HandoffReady { target, incarnation, ranges };
                self.cluster.execute_command(command).unwrap();
            }
        }
    }

    fn run_for(&mut self, duration: Duration) {
        let end_time = self.cluster.now + duration;
        while self.cluster.now < end_time {
            self.run_step();
        }
    }

    fn run_until_stable(&mut self) -> Duration {
        let start_time = self.cluster.now;
        loop {
            self.run_for(SECOND);
            let duration = self.cluster.now.duration_since(start_time);
            assert!(duration < 10 * SCAN_DURATION, "{:#?}", self.cluster.get_status());
            if self.cluster.get_status().is_stable {
                return duration;
            }
        }
    }

    fn count_max_slots(&self) -> usize {
        let mut counts = BTreeMap::<_, usize>::new();
        self.owners.iter().for_each(|owner| *counts.entry(owner).or_default() += 1);
        counts.into_values().max().unwrap()
    }

    /// Returns the figures since the last call.
    fn take_figures(&mut self, scenario: &str) -> Figures {
        self.cluster
            .run_until(|cluster| cluster.get_topology().list_interim_successors().is_empty());
        let (topology, nodes) = (self.cluster.get_topology(), self.list_active_nodes());
        let peer_counts = nodes.iter().map(|&node| topology.get_lease_grantors(node).len());
        let mut local_counts = BTreeMap::<_, usize>::new();
        for (range, placement) in topology.slots.ranges() {
            let zone = self.cluster.nodes[&placement.assigned_owner.node].zone;
            let replica = placement.replicas.iter().find(|id| self.cluster.nodes[id].zone == zone);
            *local_counts.entry(replica).or_default() += range.slot_count();
        }
        let storage_count = topology.storage_nodes.len() as f64;
        let figures = Figures {
            moves_per_slot: std::mem::take(&mut self.move_count) as f64 / SLOT_COUNT as f64,
            reads_per_slot: std::mem::take(&mut self.read_slot_count) / SLOT_COUNT as f64,
            max_share: (self.count_max_slots() * nodes.len()) as f64 / SLOT_COUNT as f64,
            ranges_per_node: topology.get_advertised_ranges().len() as f64 / nodes.len() as f64,
            mean_peer_count: peer_counts.clone().sum::<usize>() as f64 / nodes.len() as f64,
            max_peer_count: peer_counts.max().unwrap(),
            max_local_share: local_counts.into_values().max().unwrap() as f64 * storage_count
                / SLOT_COUNT as f64,
        };
        println!("{scenario}: {figures:.2?}");
        figures
    }
}

#[derive(Debug)]
struct Figures {
    moves_per_slot: f64,
    reads_per_slot: f64,
    /// The most slots of a node, over the mean.
    max_share: f64,
    ranges_per_node: f64,
    /// The storage nodes with which a node renews leases.
    mean_peer_count: f64,
    max_peer_count: usize,
    /// The most slots whose reads go to one storage node, as the replica in their owner's zone, over
    /// the mean.
    max_local_share: f64,
}

#[test]
fn tenfold_growth_relieves_the_owners_steadily_and_is_undone_in_one_move() {
    let mut launch = Launch::start(60, 150);
    launch.grow_to(600);
    launch.run_for(3 * SECOND + SCAN_DURATION / 2);
    assert!(launch.count_max_slots() < SLOT_COUNT / 60 * 2 / 3, "{}", launch.count_max_slots());
    assert!(launch.run_until_stable() <= SCAN_DURATION / 2);
    let figures = launch.take_figures("60 to 600");
    assert!(figures.reads_per_slot < 0.91 && figures.max_share < 1.2);
    assert!(figures.ranges_per_node == 1.0 && figures.max_peer_count <= 9);
    assert!(figures.max_local_share < 1.5);

    launch.cluster.planner.request_removal(launch.list_active_nodes()[60..].to_vec());
    assert!(launch.run_until_stable() <= SCAN_DURATION);
    let figures = launch.take_figures("600 to 60");
    assert!(figures.moves_per_slot < 0.91 && figures.max_share < 1.01);
    assert_eq!(figures.ranges_per_node, 1.0);
}

#[test]
fn growth_in_overlapping_steps_keeps_each_node_on_few_replicas() {
    let mut launch = Launch::start(60, 150);
    for step in 2..=10 {
        launch.grow_to(step * 60);
        launch.run_for(SCAN_DURATION / 5);
    }
    launch.run_until_stable();
    let figures = launch.take_figures("60 to 600 in nine steps");
    // Nine separate steps move 1.93 times the slots.
    assert!(figures.reads_per_slot < 1.93 && figures.max_share < 1.2);
    assert!(figures.ranges_per_node < 3.0 && figures.mean_peer_count < 12.0);

    let mut nodes = launch.list_active_nodes();
    nodes.shuffle(&mut ChaCha8Rng::seed_from_u64(1));
    launch.cluster.planner.request_removal(nodes[60..].to_vec());
    launch.run_until_stable();
    let figures = launch.take_figures("600 to a random 60");
    assert!(figures.moves_per_slot < 0.91 && figures.max_share < 1.01);
}

#[test]
fn growth_at_zipf_099_leaves_each_hot_slot_a_node_of_its_own() {
    let mut launch = Launch::start(60, 30);
    let mut slots = Vec::from_iter(SlotRange::ALL.iter());
    slots.shuffle(&mut ChaCha8Rng::seed_from_u64(2));
    // 15M operations per second on 30M players, of whom each slot has one of the most frequent.
    let mut rates = Vec::new();
    for (rank, slot) in (1..).zip(slots) {
        let operations_per_second = 430 + (775_000.0 / f64::from(rank).powf(0.99)) as u32;
        launch
            .cluster
            .slot_loads
            .insert(slot, SlotLoad { slot, operations_per_second, memory_bytes: 1 });
        rates.push(u64::from(operations_per_second));
    }
    launch.run_for(15 * SECOND);
    launch.grow_to(600);
    launch.run_until_stable();
    let figures = launch.take_figures("60 to 600 at Zipf 0.99");
    let nodes = launch.cluster.get_status().compute_nodes;
    let mut node_rates = Vec::from_iter(nodes.iter().map(|node| node.operations_per_second));
    node_rates.sort_unstable_by(|left, right| right.cmp(left));
    let mean_rate = rates.iter().sum::<u64>() / 600;
    for (node_rate, slot_rate) in node_rates.into_iter().zip(rates) {
        assert!(
            node_rate < slot_rate.max(mean_rate) * 3 / 2,
            "{node_rate} with a slot of {slot_rate}"
        );
    }
    assert!(nodes.iter().all(|node| node.slot_count > 0) && figures.ranges_per_node < 3.0);
}

#[test]
fn only_slots_that_are_in_use_and_can_wait_move_with_all_keys() {
    type Event = fn(&mut Launch, NodeId);
    let cases: [(Event, u32, Preload); 5] = [
        (|launch, _| launch.grow_to(12), 0, Preload::AllKeys),
        (|launch, _| launch.grow_to(12), 1, Preload::HotKeys),
        (
            |launch, _| {
                launch
                    .cluster
                    .slot_loads
                    .values_mut()
                    .for_each(|load| load.operations_per_second = 0);
                launch.grow_to(12);
            },
            0,
            Preload::HotKeys,
        ),
        (|launch, node| launch.cluster.planner.request_removal(vec![node]), 0, Preload::AllKeys),
        (|launch, node| _ = launch.cluster.set_draining(node, true), 0, Preload::HotKeys),
    ];
    for (start_moves, loading_slot_count, expected) in cases {
        let mut launch = Launch::start(6, 6);
        let node = launch.owners[0];
        launch.cluster.get_node_mut(node).loading_slot_count = loading_slot_count;
        start_moves(&mut launch, node);
        launch.cluster.run_for(5 * SECOND);
        let topology = launch.cluster.get_topology();
        let ranges = topology.slots.ranges().iter().filter(|(_, p)| p.assigned_owner.node == node);
        let handoff = ranges.filter_map(|(_, placement)| placement.handoff).next().unwrap();
        assert_eq!(handoff.get_preload(), expected);
    }
}

#[test]
fn crash_during_growth_goes_to_the_former_successors_until_the_new_ones_are_warm() {
    // Before any move, after some, after all, and once the new successors are warm.
    for (seconds, is_warm) in [(3, false), (12, false), (40, false), (40, true)] {
        for slot in [0, 2700, 9000] {
            let mut launch = Launch::start(6, 6);
            launch.run_for(SECOND);
            let original = launch.cluster.get_topology();
            for node_count in [18, 30] {
                launch.grow_to(node_count);
                launch.run_for(3 * SECOND);
            }
            let last_node = *launch.list_active_nodes().last().unwrap();
            launch.cluster.get_node_mut(last_node).awaited_hot_key_count = (!is_warm).into();
            launch.cluster.replace_leader();
            launch.run_for((seconds - 3) * SECOND + PLAN_INTERVAL * 2);

            let (topology, node) = (launch.cluster.get_topology(), launch.cluster.get_owner(slot));
            assert_eq!(topology.list_interim_successors().is_empty(), is_warm);
            launch.cluster.get_node_mut(node).state = ProcessState::Killed;
            launch.cluster.run_until(|cluster| cluster.count_slots(node) == 0);
            let warm_topology = if is_warm { &topology } else { &original };
            for (range, successor) in warm_topology.iter_successors() {
                let followed_ranges = topology.list_followed_ranges(successor);
                let is_lost =
                    |&slot: &Slot| topology.slots.get(slot).unwrap().assigned_owner.node == node;
                for slot in range.iter().filter(is_lost) {
                    assert_eq!(
                        launch.cluster.get_owner(slot),
                        successor,
                        "{slot} after {seconds} s"
                    );
                    assert!(followed_ranges.iter().any(|range| range.contains(slot)));
                }
            }
        }
    }
}
