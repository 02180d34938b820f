//! The parameters of one run. Each seed draws its own, so that no single mix hides a bug.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tercet_engine::EngineConfig;
use tercet_log::replica::ReplicaLimits;
use tercet_log::{SLOT_COUNT, Slot, SlotRange};
use tercet_storage::node::NodeOptions;

use crate::context::{Context, HostId};

/// The `--host` of the nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Machines {
    Unknown,
    OnePerZone,
    OnePerNode,
}

#[derive(Clone, Debug)]
pub struct Config {
    pub machines: Machines,
    pub has_clock_drift: bool,
    pub has_read_replicas: bool,
    pub storage_node_count: usize,
    pub compute_node_count: usize,
    /// Its `slot_ranges` are the sample of slots that have logs.
    pub node_options: NodeOptions,
    pub max_network_latency: Duration,
    pub loss_probability: f64,
    pub max_disk_latency: Duration,
    /// The mean time between requests at each compute node. `None` leaves writes to a script.
    pub request_interval: Option<Duration>,
    pub storage_replacement_delay: Duration,
}

impl Default for Config {
    /// One slot on a fast, reliable network, for scripted tests.
    fn default() -> Self {
        Self {
            machines: Machines::Unknown,
            has_clock_drift: true,
            has_read_replicas: false,
            storage_node_count: 3,
            compute_node_count: 3,
            node_options: NodeOptions {
                engine: EngineConfig::minimal(),
                slot_ranges: vec![SlotRange::new(0, 0)],
                ..NodeOptions::default()
            },
            max_network_latency: Duration::from_micros(500),
            loss_probability: 0.0,
            max_disk_latency: Duration::from_millis(1),
            request_interval: None,
            storage_replacement_delay: Duration::from_secs(600),
        }
    }
}

impl Config {
    pub fn generate(random: &mut ChaCha8Rng) -> Self {
        let range_count = random.random_range(1..=3);
        let slot_ranges = (0..range_count)
            .map(|index| {
                let width = SLOT_COUNT as Slot / range_count;
                let first = index * width + random.random_range(0..width - 1);
                SlotRange::new(first, first + random.random_range(0..=1))
            })
            .collect();
        let mut choose = |values: &[u64]| *values.choose(random).expect("values are not empty");
        let engine = EngineConfig {
            memtable_bytes: choose(&[1 << 10, 4 << 10, 32 << 10]),
            max_retained_wal_bytes: choose(&[0, 256 << 10]),
            ..EngineConfig::minimal()
        };
        let limits = ReplicaLimits {
            max_held_bytes: choose(&[16 << 10, 4 << 20]) as usize,
            max_hedged_gap: choose(&[2, 64]),
            max_snapshot_slot_count: choose(&[1, 512]) as usize,
        };
        Self {
            storage_node_count: choose(&[3, 3, 4, 6]) as usize,
            compute_node_count: choose(&[2, 2, 3]) as usize,
            node_options: NodeOptions { engine, limits, slot_ranges, ..NodeOptions::default() },
            max_network_latency: Duration::from_micros(choose(&[200, 2000, 20_000])),
            loss_probability: choose(&[0, 0, 1, 5]) as f64 / 1000.0,
            max_disk_latency: Duration::from_micros(choose(&[300, 5000, 50_000])),
            request_interval: Some(Duration::from_millis(choose(&[60, 150, 400]))),
            storage_replacement_delay: Duration::from_millis(choose(&[0, 500, 600_000])),
            machines: [Machines::Unknown, Machines::OnePerZone, Machines::OnePerNode]
                [choose(&[0, 1, 2, 2]) as usize],
            has_clock_drift: choose(&[0, 1, 1]) == 1,
            has_read_replicas: choose(&[0, 1]) == 1,
        }
    }

    pub(crate) fn get_machine(
        &self,
        context: &Context,
        host: HostId,
    ) -> Option<tercet_log::HostId> {
        let index = match self.machines {
            Machines::Unknown => return None,
            Machines::OnePerZone => context.hosts[host].zone,
            Machines::OnePerNode => host,
        };
        Some(tercet_log::HostId(index as u64))
    }

    pub fn iter_sampled_slots(&self, range: SlotRange) -> impl Iterator<Item = Slot> {
        let ranges = self.node_options.slot_ranges.iter();
        ranges.flat_map(|sample| sample.iter()).filter(move |&slot| range.contains(slot))
    }
}
