//! Fault sequences that reach warm returns, successors and witnesses.

use std::thread::sleep;
use std::time::Duration;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, NodeIndex, Role, wait_for_value, wait_until};

use crate::faults::{
    read_metric, restart_nodes, run_schedule, shuffle_nodes, wait_until_ready, with_paused_nodes,
};
use crate::interruptions::assert_writes_resume;

/// Far below the write rate, so that the replica is still behind at the end of the sequence.
const SLOW_CATCH_UP_RATE: &str = "100KB";
const FAST_CATCH_UP_RATE: &str = "200MB";

fn sleep_randomly(generator: &mut ChaCha8Rng, max_duration_ms: u64) {
    sleep(Duration::from_millis(generator.random_range(0..max_duration_ms)));
}

#[derive(Clone, Copy, Debug)]
enum OwnerFault {
    Pause,
    /// Pauses of about one lease, which race with its expiry and with the return of the slots.
    PauseRepeatedly,
    /// The owner's table has writes that no replica keeps, so it must revert them.
    PauseWithLostWrites,
    /// The owner reverts writes that the next owner has adopted, and reads them from the log.
    PauseWithAdoptedWrites,
    /// The first owner's retained table is claimed after a failure, not a handoff.
    PauseThenKillNextOwner,
    PauseThenPauseNextOwner,
    Kill,
    KillWithLostWrites,
}

const OWNER_FAULTS: [OwnerFault; 8] = [
    OwnerFault::PauseRepeatedly,
    OwnerFault::Pause,
    OwnerFault::PauseWithLostWrites,
    OwnerFault::PauseWithAdoptedWrites,
    OwnerFault::PauseThenKillNextOwner,
    OwnerFault::PauseThenPauseNextOwner,
    OwnerFault::Kill,
    OwnerFault::KillWithLostWrites,
];

pub fn inject_owner_faults(cluster: &mut Cluster, generator: &mut ChaCha8Rng, keys: &[String]) {
    run_schedule(cluster, generator, OWNER_FAULTS, |cluster, fault, generator| {
        inject_owner_fault(cluster, fault, generator, keys);
    });
}

/// `keys` has one unused key in each slot under load.
fn inject_owner_fault(
    cluster: &mut Cluster,
    fault: OwnerFault,
    generator: &mut ChaCha8Rng,
    keys: &[String],
) {
    use OwnerFault::*;
    let key = keys.choose(generator).unwrap();
    let owner = cluster.find_owner(key);
    let [_, storage] = shuffle_nodes(cluster, generator);
    let stalled_nodes = match fault {
        PauseWithLostWrites | KillWithLostWrites => &storage[..],
        PauseWithAdoptedWrites => &storage[..2],
        _ => &[],
    };
    stalled_nodes.iter().for_each(|&index| cluster.pause(index));
    sleep(Duration::from_millis(150));
    let is_killed = matches!(fault, Kill | KillWithLostWrites);
    if is_killed {
        cluster.kill(owner);
    } else {
        cluster.pause(owner);
    }
    restart_nodes(cluster, stalled_nodes, Duration::ZERO);
    let next_owner = wait_for_next_owner(cluster, key, owner);
    sleep_randomly(generator, 1000);
    if is_killed {
        cluster.restart(owner);
    } else {
        cluster.resume(owner);
    }
    sleep_randomly(generator, 600);
    match fault {
        PauseThenKillNextOwner => restart_nodes(cluster, &[next_owner], Duration::from_secs(1)),
        PauseThenPauseNextOwner => {
            with_paused_nodes(cluster, &[next_owner], || {
                wait_for_next_owner(cluster, key, next_owner)
            });
        }
        PauseRepeatedly => {
            for _ in 0..8 {
                let index = *[owner, next_owner].choose(generator).unwrap();
                with_paused_nodes(cluster, &[index], || sleep_randomly(generator, 900));
                sleep_randomly(generator, 400);
            }
        }
        _ => {}
    }
    wait_until_ready(cluster);
    wait_until("the slots have returned", DEFAULT_TIMEOUT, || {
        let output = cluster.build_command(&["status", "--json"]).output().unwrap();
        serde_json::from_slice::<serde_json::Value>(&output.stdout)
            .is_ok_and(|status| status["is_stable"] == true)
    });
}

/// Returns the node other than `old_owner` that answers a read of `key`.
fn wait_for_next_owner(cluster: &Cluster, key: &str, old_owner: NodeIndex) -> NodeIndex {
    let is_serving = |index: NodeIndex| {
        tercet_testkit::Connection::open(&cluster.node(index).address)
            .and_then(|mut connection| connection.try_call(["EXISTS", key]))
            .is_ok_and(|reply| reply.as_integer().is_some())
    };
    wait_for_value("another node serves the slot", DEFAULT_TIMEOUT, || {
        let mut nodes = cluster.find_nodes(Role::Compute).into_iter();
        nodes.find(|&index| index != old_owner && is_serving(index))
    })
}

/// What happens after a lagging replica has become a witness, because one of its peers is down.
#[derive(Clone, Copy, Debug)]
enum WitnessFault {
    KillOwner,
    RestartWitnessAndOwner,
    RestartPartnerAndOwner,
    /// The witness log is then the only reachable copy of the latest acknowledged writes.
    ReplacePartnerWithPeer,
    ReplacePartnerWithPeerAndRestartAll,
    /// The peer catches up first, which ends the witness's obligation to its partner.
    ReleaseThenKillPartnerAndOwner,
}

pub fn inject_witness_faults(cluster: &mut Cluster, generator: &mut ChaCha8Rng, keys: &[String]) {
    use WitnessFault::*;
    let faults = [
        KillOwner,
        RestartWitnessAndOwner,
        RestartPartnerAndOwner,
        ReplacePartnerWithPeer,
        ReplacePartnerWithPeerAndRestartAll,
        ReleaseThenKillPartnerAndOwner,
    ];
    run_schedule(cluster, generator, faults, |cluster, fault, generator| {
        let [compute, storage] = shuffle_nodes(cluster, generator);
        let [witness, peer, partner] = storage[..] else { panic!("expected 3 storage nodes") };
        for (index, rate) in [
            (witness, SLOW_CATCH_UP_RATE),
            (peer, FAST_CATCH_UP_RATE),
            (partner, FAST_CATCH_UP_RATE),
        ] {
            cluster.node_mut(index).set_flag("--catch-up-rate", rate);
        }
        create_witness(cluster, witness, peer, keys);
        sleep_randomly(generator, 500);
        let is_released = matches!(fault, ReleaseThenKillPartnerAndOwner);
        if is_released {
            cluster.restart(peer);
            wait_until("the witness has no obligation", DEFAULT_TIMEOUT, || {
                read_metric(cluster, witness, "tercet_storage_witness_slots") == 0
            });
        }
        let owner = cluster.find_owner(keys.choose(generator).unwrap());
        let restarted_nodes = match fault {
            KillOwner | ReleaseThenKillPartnerAndOwner => vec![owner],
            RestartWitnessAndOwner => vec![witness, owner],
            RestartPartnerAndOwner => vec![partner, owner],
            ReplacePartnerWithPeer => vec![],
            ReplacePartnerWithPeerAndRestartAll => [&compute[..], &[witness]].concat(),
        };
        let is_partner_replaced =
            matches!(fault, ReplacePartnerWithPeer | ReplacePartnerWithPeerAndRestartAll);
        if is_partner_replaced || is_released {
            cluster.kill(partner);
        }
        restart_nodes(cluster, &restarted_nodes, Duration::ZERO);
        if is_partner_replaced {
            cluster.restart(peer);
        }
        assert_writes_resume(cluster, keys);
        sleep_randomly(generator, 500);
        cluster.restart(if is_partner_replaced || is_released { partner } else { peer });
        cluster.node_mut(witness).set_flag("--catch-up-rate", FAST_CATCH_UP_RATE);
        cluster.restart(witness);
    });
}

/// Leaves `peer` down, and `witness` with acknowledged records behind a gap. A gap that is copied
/// quickly needs no witness, so it grows until one does.
fn create_witness(cluster: &mut Cluster, witness: NodeIndex, peer: NodeIndex, keys: &[String]) {
    let value = "x".repeat(1 << 20);
    for gap_mib in [64, 128, 256, 512] {
        cluster.kill(witness);
        let mut client = cluster.connect();
        for key in keys.iter().cycle().take(gap_mib) {
            client.call_until_success(["SET", key, &value]);
        }
        cluster.restart(witness);
        cluster.kill(peer);
        assert_writes_resume(cluster, keys);
        if has_witness_log(cluster, witness) {
            return println!("a gap of {gap_mib} MiB made a witness");
        }
        cluster.restart(peer);
        wait_until_ready(cluster);
    }
    panic!("the lagging replica did not become a witness");
}

fn has_witness_log(cluster: &Cluster, index: NodeIndex) -> bool {
    let entries = std::fs::read_dir(cluster.node(index).data_dir.as_ref().unwrap()).unwrap();
    entries.flatten().any(|entry| entry.file_name().to_string_lossy().starts_with("witness-"))
}
