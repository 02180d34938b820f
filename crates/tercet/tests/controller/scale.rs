//! Three real controllers with one real connection for each of 5,000 mock nodes.
//!
//! The mock nodes send reports at the real rates and read every message. One client decodes the
//! topology and completes claims and handoffs for all of them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tercet_cluster::message::{ClientMessage, Hello, ServerMessage};
use tercet_cluster::*;
use tercet_controller_client::ControllerClient;
use tercet_log::{Incarnation, NodeId, Slot};
use tercet_net::{Connection, Network, Service};
use tercet_testkit::{DEFAULT_TIMEOUT, PortBlock, ProcessGroup, find_tercet_binary};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const ZONES: [&str; 3] = ["a", "b", "c"];
const COMPUTE_NODE_COUNT: usize = 3335;
const STORAGE_NODE_COUNT: usize = 1665;
const INCARNATION: Incarnation = Incarnation(1);

/// What each running mock node sends.
#[derive(Default)]
struct MockState {
    cluster_id: ClusterId,
    topology_version: u64,
    reports: BTreeMap<NodeId, ClientMessage>,
}

fn build_reports(topology: &Topology, stopped_zone: &str) -> BTreeMap<NodeId, ClientMessage> {
    let mut slots: BTreeMap<NodeId, Vec<SlotLoad>> = BTreeMap::new();
    let mut holders: BTreeMap<NodeId, BTreeSet<NodeId>> = BTreeMap::new();
    for (range, placement) in topology.slots.ranges() {
        let owner = placement.assigned_owner.node;
        let loads = range.iter().map(|slot| SlotLoad {
            slot,
            operations_per_second: 900,
            memory_bytes: 1 << 27,
        });
        slots.entry(owner).or_default().extend(loads);
        for replica in placement.replicas {
            holders.entry(replica).or_default().extend([owner, placement.preferred_node]);
        }
    }
    for &node in topology.compute_nodes.keys().filter(|node| !slots.contains_key(node)) {
        for replica in topology.slots.get(node.0 as Slot).iter().flat_map(|slot| slot.replicas) {
            holders.entry(replica).or_default().insert(node);
        }
    }
    let is_running = |node: &NodeId| topology.compute_nodes[node].zone != stopped_zone;
    let mut reports = BTreeMap::new();
    for node in topology.compute_nodes.keys().copied().filter(is_running) {
        let report =
            ComputeReport { slots: slots.remove(&node).unwrap_or_default(), ..Default::default() };
        reports.insert(
            node,
            ClientMessage::ComputeReport {
                node,
                incarnation: INCARNATION,
                report: Some(Arc::new(report)),
            },
        );
    }
    for (&node, _) in topology.storage_nodes.iter().filter(|(_, node)| node.zone != stopped_zone) {
        let holders = holders.remove(&node).unwrap_or_default().into_iter();
        let (healthy, expired) =
            holders.map(|holder| (holder, INCARNATION)).partition(|(holder, _)| is_running(holder));
        let report = StorageReport { healthy, expired, ..Default::default() };
        reports.insert(node, ClientMessage::StorageReport { node, report: Arc::new(report) });
    }
    reports
}

async fn follow_topology(
    client: ControllerClient,
    mut stopped_zone: watch::Receiver<&'static str>,
    state: watch::Sender<MockState>,
) {
    let mut topologies = client.watch_topology();
    let mut previous = Arc::<Topology>::default();
    loop {
        let topology = topologies.borrow_and_update().clone();
        let reports = build_reports(&topology, &stopped_zone.borrow_and_update());
        state.send_replace(MockState {
            cluster_id: topology.cluster_id,
            topology_version: topology.version,
            reports,
        });
        for (range, placement) in topology.slots.find_changes(&previous.slots) {
            let Owner { epoch, .. } = placement.assigned_owner;
            client.submit_command(match placement.handoff {
                Some(Handoff { target, phase: HandoffPhase::Preloading, .. }) => {
                    ClientCommand::HandoffReady {
                        target,
                        incarnation: INCARNATION,
                        ranges: vec![range],
                    }
                }
                Some(Handoff { phase: HandoffPhase::Releasing, .. }) => ClientCommand::Released(
                    vec![(range, placement.advertised_owner.unwrap().epoch)],
                ),
                _ if placement.is_claimed() => continue,
                _ => ClientCommand::Serving(vec![(range, epoch)]),
            });
        }
        previous = topology;
        tokio::select! {
            Ok(()) = topologies.changed() => {}
            Ok(()) = stopped_zone.changed() => {}
            else => return,
        }
    }
}

/// Waits until the controller at `address` is the leader, then reports to it.
async fn run_session(
    node: NodeId,
    address: &str,
    state: &watch::Receiver<MockState>,
) -> io::Result<()> {
    let Connection { mut sender, mut receiver } =
        Network::default().connect(address, Service::Controller).await?;
    sender.send(&Hello { cluster_id: ClusterId::default() }).await?;
    while !matches!(receiver.receive().await?, ServerMessage::Welcome { .. }) {}
    let MockState { cluster_id, topology_version, .. } = *state.borrow();
    sender.send(&ClientMessage::Subscribe { cluster_id, topology_version }).await?;
    tokio::spawn(async move { while receiver.receive::<()>().await.is_ok() {} });
    loop {
        let report = state.borrow().reports.get(&node).cloned().ok_or(io::ErrorKind::NotFound)?;
        sender.send(&report).await?;
        let is_storage = matches!(report, ClientMessage::StorageReport { .. });
        sleep(if is_storage { STORAGE_REPORT_INTERVAL } else { COMPUTE_REPORT_INTERVAL }).await;
    }
}

async fn register_nodes(client: &ControllerClient) -> Vec<NodeId> {
    let registrations = (0..COMPUTE_NODE_COUNT + STORAGE_NODE_COUNT).map(|index| {
        // Controllers never connect to these addresses.
        let (client, zone, address) =
            (client.clone(), ZONES[index % 3].to_owned(), format!("node-{index:04}.invalid:6379"));
        async move {
            if index < COMPUTE_NODE_COUNT {
                let bus_address = address.clone();
                return client
                    .register_compute(ComputeRegistration {
                        zone,
                        address,
                        bus_address,
                        incarnation: INCARNATION,
                    })
                    .await
                    .unwrap();
            }
            let (cluster_id, mark) = Default::default();
            let registration = StorageRegistration {
                zone,
                address,
                disk_uuid: index as u128,
                cluster_id,
                mark,
                incarnation: INCARNATION,
            };
            client.register_storage(registration).await.unwrap().0
        }
    });
    JoinSet::from_iter(registrations).join_all().await
}

fn read_cpu_seconds(pid: u32) -> f64 {
    let statistics = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    let ticks = statistics.split(' ').skip(13).take(2).map(|field| field.parse::<f64>().unwrap());
    ticks.sum::<f64>() / rustix::param::clock_ticks_per_second() as f64
}

/// Prints how long `phase` takes, and the CPU use of the busiest controller.
async fn measure_phase(name: &str, pids: [u32; 3], phase: impl Future) {
    let (start_time, start_cpu_seconds) = (Instant::now(), pids.map(read_cpu_seconds));
    assert!(timeout(DEFAULT_TIMEOUT, phase).await.is_ok(), "{name} timed out");
    let seconds = start_time.elapsed().as_secs_f64();
    let cpu_seconds =
        pids.into_iter().zip(start_cpu_seconds).map(|(pid, start)| read_cpu_seconds(pid) - start);
    println!("{name}: {seconds:.2} s, {:.2} cores", cpu_seconds.fold(0.0, f64::max) / seconds);
}

async fn wait_for_placements(
    client: &ControllerClient,
    condition: impl Fn(&Topology, &Placement) -> bool,
) {
    let is_complete = |topology: &Arc<Topology>| {
        topology.is_fully_claimed()
            && topology.slots.ranges().iter().all(|(_, placement)| condition(topology, placement))
    };
    client.watch_topology().wait_for(is_complete).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
#[ignore = "a measurement that needs 16,000 open files"]
async fn measures_leader_with_5000_nodes() {
    use rustix::process::{Pid, Signal, kill_process};

    let mut ports = PortBlock::reserve(3);
    let addresses = ZONES.map(|_| format!("127.0.0.1:{}", ports.allocate(1)));
    let mut processes = ProcessGroup::create();
    let pids = [0, 1, 2].map(|index| {
        let mut command = Command::new(find_tercet_binary());
        command.args(["controller", "--zone", ZONES[index], "--listen", &addresses[index]]);
        command.arg("--allow-volatile-data-dir");
        command.args(["--controllers", &addresses.join(",")]);
        command.args(["--initial-compute-nodes", &COMPUTE_NODE_COUNT.to_string()]);
        command.args(["--initial-storage-nodes", &STORAGE_NODE_COUNT.to_string()]);
        command.arg("--data-dir").arg(processes.directory().join(ZONES[index]));
        processes.spawn(&mut command, ZONES[index])
    });
    let client = ControllerClient::spawn(Network::default(), addresses.to_vec());
    let (stopped_zone, state) = (watch::Sender::new(""), watch::Sender::<MockState>::default());
    tokio::spawn(follow_topology(client.clone(), stopped_zone.subscribe(), state.clone()));
    for node in register_nodes(&client).await {
        for address in addresses.clone() {
            let state = state.subscribe();
            tokio::spawn(async move {
                loop {
                    if state.borrow().reports.contains_key(&node) {
                        _ = run_session(node, &address, &state).await;
                    }
                    sleep(Duration::from_millis(200)).await;
                }
            });
        }
    }
    let wait_until_healthy = async || {
        while !matches!(client.get_status().await, status if status.is_stable && status.problems.is_empty())
        {
            sleep(Duration::from_millis(500)).await;
        }
    };
    measure_phase("connect", pids, wait_until_healthy()).await;
    let original = client.get_topology();
    measure_phase("idle", pids, sleep(Duration::from_secs(10))).await;
    assert_eq!(client.get_topology().version, original.version);

    let leader_address = client.get_status().await.leader_address;
    let leader = addresses.iter().position(|address| *address == leader_address).unwrap();
    let signal_leader =
        |signal| kill_process(Pid::from_raw(pids[leader] as i32).unwrap(), signal).unwrap();
    let is_outside_zone = |topology: &Topology, placement: &Placement| {
        topology.compute_nodes[&placement.assigned_owner.node].zone != ZONES[leader]
    };
    signal_leader(Signal::STOP);
    stopped_zone.send_replace(ZONES[leader]);
    measure_phase("loss of the leader's zone", pids, wait_for_placements(&client, is_outside_zone))
        .await;
    sleep(Duration::from_secs(3)).await;
    for (range, _) in client.get_topology().slots.find_changes(&original.slots) {
        let mut placements = original.slots.iter_range(range);
        assert!(
            !placements.any(|(_, placement)| is_outside_zone(&original, placement)),
            "slots {range} of a healthy node moved"
        );
    }

    signal_leader(Signal::CONT);
    stopped_zone.send_replace("");
    let has_returned = |_: &Topology, placement: &Placement| {
        placement.assigned_owner.node == placement.preferred_node
    };
    measure_phase("return of the zone", pids, wait_for_placements(&client, has_returned)).await;
    measure_phase("stabilization", pids, wait_until_healthy()).await;
}
