//! Faults that interrupt a replica's catch-up or a handoff, with the 10 s limit of P5.

use std::thread::sleep;
use std::time::{Duration, Instant};

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tercet_testkit::{Cluster, Role};

use crate::faults::{SlotConnection, run_schedule, shuffle_nodes, split_command};

const MAX_UNAVAILABILITY: Duration = Duration::from_secs(10);
const REPLICA_DOWNTIME: Duration = Duration::from_secs(1);
/// Below the write rate. The replica must catch up nevertheless, without another restart.
const SLOW_CATCH_UP_RATE: &str = "500KB";
const FAST_CATCH_UP_RATE: &str = "200MB";

#[derive(Clone, Copy, Debug)]
enum Interruption {
    KillPeerDuringCatchUp,
    KillPeerAndOwnerDuringCatchUp,
    CancelDrain,
    KillTargetDuringDrain,
}

/// `keys` has one unused key in each slot under load.
pub fn inject_interruptions(cluster: &mut Cluster, generator: &mut ChaCha8Rng, keys: &[String]) {
    use Interruption::*;
    let interruptions =
        [KillPeerDuringCatchUp, KillPeerAndOwnerDuringCatchUp, CancelDrain, KillTargetDuringDrain];
    run_schedule(cluster, generator, interruptions, |cluster, interruption, generator| {
        let owner = cluster.find_owner(keys.choose(generator).unwrap());
        let owner_address = cluster.node(owner).address.clone();
        let [mut compute, storage] = shuffle_nodes(cluster, generator);
        compute.retain(|&index| index != owner);
        let is_drain = matches!(interruption, CancelDrain | KillTargetDuringDrain);
        if is_drain {
            cluster.run_command(&["drain", "--no-wait", &owner_address]);
        } else {
            cluster.kill(storage[0]);
            sleep(REPLICA_DOWNTIME);
            cluster.node_mut(storage[0]).set_flag("--catch-up-rate", SLOW_CATCH_UP_RATE);
            cluster.node_mut(storage[1]).set_flag("--catch-up-rate", FAST_CATCH_UP_RATE);
            cluster.restart(storage[0]);
        }
        sleep(Duration::from_millis(generator.random_range(0..600)));
        let killed_nodes = match interruption {
            KillPeerDuringCatchUp => vec![storage[1]],
            KillPeerAndOwnerDuringCatchUp => vec![storage[1], owner],
            CancelDrain => Vec::new(),
            KillTargetDuringDrain => vec![compute[0]],
        };
        cluster.kill_nodes(&killed_nodes);
        if is_drain {
            cluster.run_command(&["drain", "--cancel", &owner_address]);
        }
        assert_writes_resume(cluster, keys);
        killed_nodes.iter().for_each(|&index| cluster.restart(index));
    });
}

pub fn assert_writes_resume(cluster: &Cluster, keys: &[String]) {
    let (addresses, start) = (cluster.get_addresses(Role::Compute), Instant::now());
    for key in keys {
        let mut connection = SlotConnection::new(&addresses, key, 0);
        let commands = [split_command(&format!("SET {key} 1"))];
        loop {
            let reply = connection.exchange(&commands).and_then(|mut result| result.replies.pop());
            let elapsed = start.elapsed();
            assert!(elapsed < MAX_UNAVAILABILITY, "SET {key} got {reply:?} after {elapsed:?}");
            if reply.is_some_and(|reply| reply.is_ok()) {
                break;
            }
        }
    }
    println!("writes resumed after {:.2?}", start.elapsed());
}
