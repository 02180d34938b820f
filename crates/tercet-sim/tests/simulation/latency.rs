//! Write latency while one zone is slow, in simulated time.

use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tercet_log::{Lsn, Slot, SlotRange};
use tercet_sim::{Config, Fault, HostId, Simulation};

/// One of each compute node.
const SLOTS: [Slot; 3] = [0, 8000, 16_000];
const STORAGE_HOSTS: [HostId; 3] = [1, 2, 3];
const COMPUTE_HOSTS: [HostId; 3] = [4, 5, 6];
const STEP: Duration = Duration::from_micros(250);
const STEPS_PER_REQUEST: u32 = 40;
const MEASURED_DURATION: Duration = Duration::from_secs(20);
const MAX_P99: Duration = Duration::from_millis(5);

/// Its requests arrive at a fixed rate, also while earlier ones wait.
#[derive(Default)]
struct Client {
    /// The arrival steps of the requests that no node has executed yet.
    queued_steps: Vec<u32>,
    /// The commit LSN before the write in flight, and the requests that it carries.
    pending_write: Option<(Lsn, Vec<u32>)>,
}

/// Returns the 99th percentile over a period that starts with `inject_fault`.
fn measure_p99(seed: u64, inject_fault: impl FnOnce(&mut Simulation)) -> Duration {
    let mut config = Config::default();
    config.node_options.slot_ranges = SLOTS.map(|slot| SlotRange::new(slot, slot)).into();
    let mut cluster = Simulation::new(config, ChaCha8Rng::seed_from_u64(seed));
    cluster.wait_for_writes();
    cluster.run_for(Duration::from_secs(5));
    inject_fault(&mut cluster);

    let (mut clients, mut latencies) = (SLOTS.map(|slot| (slot, Client::default())), Vec::new());
    for step in 0..MEASURED_DURATION.div_duration_f64(STEP) as u32 {
        for (slot, client) in &mut clients {
            let commit_lsn = cluster.get_commit_lsn(*slot);
            if let Some((_, steps)) = client.pending_write.take_if(|(lsn, _)| commit_lsn > *lsn) {
                latencies.extend(steps.iter().map(|start_step| STEP * (step - start_step)));
            }
            client.queued_steps.extend(step.is_multiple_of(STEPS_PER_REQUEST).then_some(step));
            if client.pending_write.is_none()
                && !client.queued_steps.is_empty()
                && COMPUTE_HOSTS.iter().any(|&host| cluster.execute_write(host, *slot))
            {
                client.pending_write = Some((commit_lsn, std::mem::take(&mut client.queued_steps)));
            }
        }
        cluster.run_for(STEP);
    }
    for (_, client) in clients {
        let pending_steps = client.pending_write.into_iter().flat_map(|(_, steps)| steps);
        latencies.extend(pending_steps.chain(client.queued_steps).map(|_| Duration::MAX));
    }
    latencies.sort_unstable();
    latencies[latencies.len() * 99 / 100]
}

/// The controller is in the first zone.
#[test]
fn zone_that_becomes_40_ms_slower_keeps_write_p99_within_5_ms() {
    for (seed, host) in (0..).zip(STORAGE_HOSTS.repeat(2)) {
        let p99 =
            measure_p99(seed, |cluster| cluster.set_zone_delay(host, Duration::from_millis(40)));
        assert!(p99 <= MAX_P99, "p99 is {p99:?} with seed {seed}");
    }
}

#[test]
fn zone_whose_disks_stall_keeps_write_p99_within_5_ms() {
    for (seed, host) in (0..).zip(STORAGE_HOSTS) {
        let p99 = measure_p99(seed, |cluster| {
            cluster.inject_fault(host, Fault::DiskStall, MEASURED_DURATION)
        });
        assert!(p99 <= MAX_P99, "p99 is {p99:?} with seed {seed}");
    }
}
