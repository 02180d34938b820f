//! How soon a failed or slow owner is replaced, and that a healthy one is not, in simulated time.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_log::silence::{MAX_SILENCE_TIMEOUT, MEASUREMENT_DURATION};
use tercet_log::{LEASE_DURATION, LEASE_RENEWAL_INTERVAL, Slot};
use tercet_sim::{Config, Fault, HostId, Simulation};

const SLOT: Slot = 0;
const STORAGE_HOSTS: [HostId; 3] = [1, 2, 3];
const COMPUTE_HOSTS: [HostId; 3] = [4, 5, 6];
const HOST_COUNT: HostId = 7;
const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const FOREVER: Duration = Duration::from_secs(100);

/// Runs `script` with a cluster whose links have been measured, its owner, and a seeded generator.
fn run_script(config: &Config, script: impl Fn(&mut Simulation, HostId, &mut ChaCha8Rng)) {
    for seed in 0..8 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = Simulation::new(config.clone(), random.clone());
        cluster.wait_for_writes();
        cluster.run_for(MEASUREMENT_DURATION + random.random_range(1000..2000) * MILLISECOND);
        let owner = cluster.find_owner(SLOT).unwrap();
        script(&mut cluster, owner, &mut random);
    }
}

fn is_taken_over_within(cluster: &mut Simulation, owner: HostId, timeout: Duration) -> bool {
    cluster.run_until(timeout, |cluster| {
        COMPUTE_HOSTS.iter().any(|&host| host != owner && cluster.can_serve_read(host, SLOT))
    })
}

/// The simulated claimant gets its own lease with the next periodic renewal.
#[test]
fn takeover_waits_only_for_the_lease() {
    for fault in [Fault::Kill, Fault::Pause, Fault::PowerLoss, Fault::ZonePartition] {
        run_script(&Config::default(), |cluster, owner, _| {
            cluster.inject_fault(owner, fault, FOREVER);
            let timeout = LEASE_DURATION + 2 * LEASE_RENEWAL_INTERVAL;
            assert!(is_taken_over_within(cluster, owner, timeout), "{fault:?}");
        });
    }
}

#[test]
fn owner_that_has_run_for_two_seconds_is_replaced_as_soon_as_any_other() {
    for seed in 0..8 {
        let mut cluster = Simulation::new(Config::default(), ChaCha8Rng::seed_from_u64(seed));
        cluster.wait_for_writes();
        cluster.run_for(2 * SECOND);
        let owner = cluster.find_owner(SLOT).unwrap();
        cluster.inject_fault(owner, Fault::Pause, FOREVER);
        let timeout = LEASE_DURATION + 2 * LEASE_RENEWAL_INTERVAL;
        assert!(is_taken_over_within(&mut cluster, owner, timeout));
    }
}

/// The controller is in the owner's zone, so its reports and topologies are delayed too. Each
/// lost packet adds 200 ms.
#[test]
fn slots_leave_slow_zone_within_400_ms_apart_from_retransmissions() {
    for (loss_probability, timeout_ms) in [(0.0, 400), (0.01, 800)] {
        run_script(&Config { loss_probability, ..Config::default() }, |cluster, owner, _| {
            cluster.set_zone_delay(owner, 40 * MILLISECOND);
            assert!(is_taken_over_within(cluster, owner, timeout_ms * MILLISECOND));
            assert_eq!(cluster.get_statistics().evacuations, 1);
        });
    }
}

#[test]
fn short_faults_of_a_whole_zone_cause_no_evacuation() {
    run_script(&Config::default(), |cluster, owner, random| {
        for _ in 0..50 {
            cluster.set_zone_delay(owner, 40 * MILLISECOND);
            cluster.run_for(50 * MILLISECOND);
            cluster.set_zone_delay(owner, Duration::ZERO);
            cluster.run_for(random.random_range(200..400) * MILLISECOND);
            cluster.inject_fault(owner, Fault::ZonePartition, 100 * MILLISECOND);
            cluster.run_for(random.random_range(300..500) * MILLISECOND);
        }
        assert_eq!(cluster.get_statistics().evacuations, 0);
    });
}

/// The seeds total 40 minutes.
#[test]
fn packet_loss_and_short_pauses_move_no_slot() {
    let config = Config { loss_probability: 0.01, ..Config::default() };
    run_script(&config, |cluster, _, random| {
        let expected = cluster.topology().slots.clone();
        for _ in 0..600 {
            let host = random.random_range(0..HOST_COUNT);
            cluster.inject_fault(host, Fault::Pause, 100 * MILLISECOND);
            cluster.run_for(random.random_range(100..900) * MILLISECOND);
        }
        assert_eq!(cluster.get_statistics().evacuations, 0);
        assert_eq!(cluster.topology().slots, expected);
    });
}

#[test]
fn growing_jitter_delays_takeovers_and_causes_none() {
    run_script(&Config::default(), |cluster, owner, _| {
        let expected = cluster.topology().slots.clone();
        for pause_ms in [150, 250, 450, 900, 1200, 1200] {
            cluster.inject_fault(owner, Fault::Pause, pause_ms * MILLISECOND);
            cluster.run_for(3 * SECOND);
            assert_eq!(cluster.topology().slots, expected, "{pause_ms} ms");
        }
        cluster.inject_fault(owner, Fault::Pause, FOREVER);
        assert!(is_taken_over_within(cluster, owner, MAX_SILENCE_TIMEOUT + LEASE_DURATION));
    });
}

#[test]
fn heal_whose_links_return_over_ten_seconds_moves_no_slot() {
    run_script(&Config::default(), |cluster, _, random| {
        let expected = cluster.topology().slots.clone();
        for sender in COMPUTE_HOSTS {
            for receiver in STORAGE_HOSTS {
                let duration = 20 * SECOND + random.random_range(0..10_000) * MILLISECOND;
                cluster.inject_fault(sender, Fault::OneWayPartition { receiver }, duration);
            }
        }
        cluster.run_for(40 * SECOND);
        assert_eq!(cluster.topology().slots, expected);
    });
}
