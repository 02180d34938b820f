//! The simulator panics if a process discards followed keys that it is going to serve.

use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tercet_log::Slot;
use tercet_sim::{Config, Simulation};

const SLOT: Slot = 0;

#[test]
fn claim_that_gets_a_new_epoch_keeps_the_table_that_it_was_catching_up() {
    for seed in 0..40 {
        let config =
            Config { request_interval: Some(Duration::from_millis(30)), ..Config::default() };
        let mut cluster = Simulation::new(config, ChaCha8Rng::seed_from_u64(seed));
        cluster.wait_for_writes();
        cluster.run_for(Duration::from_secs(1));
        let (_, node) = cluster.topology().iter_successors().next().unwrap();
        let successor = cluster.topology().compute_nodes[&node].address.parse().unwrap();
        assert!(cluster.run_until(Duration::from_secs(1), |cluster| {
            cluster.can_serve_read(cluster.find_owner(SLOT).unwrap(), SLOT)
        }));
        cluster.execute_write(cluster.find_owner(SLOT).unwrap(), SLOT);
        cluster.run_for(Duration::from_millis(3));
        let commit_lsn = cluster.get_commit_lsn(SLOT);
        cluster.assign_slot(SLOT, successor);
        assert!(cluster.run_until(Duration::from_secs(1), |cluster| {
            cluster.get_commit_lsn(SLOT) > commit_lsn
        }));
        cluster.assign_slot(SLOT, successor);
        cluster.wait_for_writes();
    }
}
