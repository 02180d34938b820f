//! Named and random fault schedules.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Context;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tercet_bench::testbed::{Fault, FaultKind};

/// What clients are promised while an episode's faults are active.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expectation {
    /// Every slot serves within 10 s.
    Available,
    /// Service may stop until the faults end.
    MayBeUnavailable,
    /// No write is acknowledged until the faults end.
    NoQuorum,
}

/// Overlapping faults. A fault without a duration lasts until every slot serves again.
#[derive(Clone, Debug, PartialEq)]
pub struct Episode {
    pub faults: Vec<Fault>,
    pub expectation: Expectation,
}

impl std::fmt::Display for Episode {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(&self.faults.iter().map(Fault::to_string).collect::<Vec<_>>().join(" "))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Scenario {
    pub name: String,
    pub compute_node_count: u16,
    pub storage_node_count: u16,
    pub episodes: Vec<Episode>,
    /// Environment variables of every node.
    pub settings: Vec<(&'static str, &'static str)>,
    /// Selects the damage done to files.
    pub seed: u64,
}

use Expectation::*;

/// Faults are separated by spaces, and episodes by semicolons. Node `i` of a role is in zone `i % 3`.
#[rustfmt::skip]
pub const NAMED_SCENARIOS: &[(&str, Expectation, &str)] = &[
    ("healthy", Available, ""),
    ("kill-compute", Available, "kill:compute-0@0s"),
    // Short, for `--replica-reads`: an owner that storage and a follower that the controllers cannot reach.
    ("each-role-fails", Available, "kill:compute-0@0s; partition:compute-1@0s partition:compute-2/controller@0s+1s; kill:storage-2@0s+500ms; terminate:compute-2@0s+0s"),
    ("kill-storage", Available, "kill:storage-0@0s; kill:storage-1@0s kill:compute-2@0s"),
    ("kill-leader", Available, "kill:leader@0s; kill:leader@0s kill:compute-0@0s"),
    ("kill-zone", Available, "kill:leader-zone@0s"),
    ("pause-compute", Available, "pause:compute-0@0s+15s"),
    // Appends are in flight when the pause starts, and reach storage after the takeover.
    ("late-appends", Available, "one-way:compute-0@0s+15s pause:compute-0@200ms+15s"),
    ("kill-all", NoQuorum, "kill:all@0s+1s"),
    ("kill-two-zones", NoQuorum, "kill:zone-a@0s kill:zone-b@0s+11s"),
    ("pause-storage-quorum", NoQuorum, "pause:storage-0@0s+5s pause:storage-1@0s+5s"),
    ("pause-zone", Available, "pause:leader-zone@0s"),
    ("repeated-takeover", Available, "pause:compute-0@0s kill:compute-1@1600ms"),
    ("restart-during-zone-loss", MayBeUnavailable, "kill:zone-a@0s kill:storage-1@4s+200ms"),
    ("controllers-down", Available, "kill:controller@0s+12s"),
    ("rolling-restart", Available, "terminate:zone-a@0s+0s; terminate:zone-b@0s+0s; terminate:zone-c@0s+0s"),
    ("partition-compute", Available, "partition:compute-0@0s; partition:compute-1@0s+5s"),
    ("partition-zone", Available, "partition:leader-zone@0s"),
    ("partition-zone-pair", Available, "partition:zone-a/zone-b@0s kill:compute-2@2s"),
    ("restart-during-storage-partition", Available, "partition:storage-2/compute@0s kill:zone-a@2s+500ms"),
    ("leader-without-storage", Available, "partition:leader/storage@0s kill:compute-0@0s"),
    ("leader-without-compute", Available, "partition:leader/compute@0s kill:compute-0@0s"),
    ("leader-without-reports", Available, "one-way:storage,compute/leader@0s+12s kill:compute-0@0s"),
    ("partition-all-zones", NoQuorum, "partition:zone-a@0s partition:zone-b@0s+6s"),
    ("one-way-compute", Available, "one-way:compute-0@0s; one-way:others/compute-1@0s"),
    ("one-way-zone", Available, "one-way:leader-zone@0s; one-way:others/leader-zone@0s"),
    ("slow-zone", Available, "delay:zone-a@0s+5s; lossy-delay:zone-b@0s+5s"),
    ("reset-connections", Available, "reset:all/all@0s reset:all/all@300ms reset:all/all@350ms"),
    ("wipe-storage", Available, "wipe:storage-0@0s+200ms kill:compute-0@0s; kill:zone-b@0s"),
    ("rollback-storage", Available, "snapshot:storage-0@0s partition:storage-2@1s+2s rollback:storage-0@3s+0s kill:compute-0@3s; kill:zone-b@0s"),
    ("rollback-without-witness", MayBeUnavailable, "snapshot:storage-0@0s kill:storage-2@1s+2200ms pause:storage-1@3s+5s kill:compute@3s+500ms rollback:storage-0@3s+0s"),
    // The same, with the copy and the rollback between two periodic records of the disk marks.
    ("rollback-before-mark-record", MayBeUnavailable, "snapshot:storage-0@0s kill:storage-2@300ms+1100ms pause:storage-1@1200ms+5s kill:compute@1200ms+500ms rollback:storage-0@1200ms+0s"),
    ("truncate-storage", Available, "truncate:storage-0@0s+200ms kill:compute-0@0s; kill:compute@0s+200ms"),
    ("corrupt-storage", Available, "corrupt:storage-0@0s+200ms kill:compute-0@0s; kill:compute@0s+200ms"),
    ("wipe-controller", Available, "wipe:controller-0@0s+200ms; kill:zone-b@0s"),
    ("rollback-controller", Available, "snapshot:controller-0@0s kill:compute-0@500ms; rollback:controller-0@0s+200ms; kill:zone-b@0s"),
    ("corrupt-controller", Available, "corrupt:controller-0@0s+200ms; truncate:controller-1@0s+200ms; kill:zone-c@0s"),
    ("stall-disk", Available, "stall-disk:zone-a@0s+11s kill:storage-1@11100ms"),
    // An owner renews leases on two replicas, of which only one persists writes.
    ("stall-disk-in-partition", Available, "reset:storage-1@265ms kill:compute-0@749ms+2143ms stall-disk:storage-1@847ms partition:zone-b/zone-a@945ms+12s"),
    ("stall-disk-with-partitioned-leader", Available, "stall-disk:storage-1@0s partition:compute-1,leader/storage-0@0s+12s"),
    ("fill-disk-in-partition", Available, "fill-disk:storage-1@0s partition:compute-1/storage-0@0s+12s"),
    ("rebuild-in-partition", Available, "partition:zone-b/zone-c@4s+14s truncate:storage-2@4500ms+500ms"),
    ("restart-during-stall-and-partition", Available, "stall-disk:storage-1@0s partition:compute-1/storage-0@0s+16s kill:storage-0@500ms+200ms"),
    ("restart-during-disk-stall", Available, "stall-disk:storage-0@0s kill:storage-1@500ms+200ms; stall-disk:storage-0@0s kill:storage-1@500ms+200ms kill:compute-2@500ms"),
    ("stall-two-disks", NoQuorum, "stall-disk:zone-a,zone-b@0s+5s"),
    ("fill-disk", Available, "fill-disk:zone-a@0s+11s; kill:zone-b@0s"),
    ("fill-all-disks", MayBeUnavailable, "fill-disk:storage@0s+8s kill:compute-0@4s"),
    ("fail-disk", Available, "fail-disk:storage-0@0s+2s; kill:zone-b@0s"),
    ("power-loss", NoQuorum, "power-loss:all@0s+500ms; power-loss:storage@0s+500ms"),
    // Stopped nodes' directories are replaced by copies that nobody has synced.
    ("power-loss-after-copy", NoQuorum, "kill:storage@0s+2s snapshot:storage@200ms rollback:storage@1s+1s; power-loss:storage@0s+500ms"),
];

impl Scenario {
    pub fn find(name: &str) -> anyhow::Result<Self> {
        let entry = NAMED_SCENARIOS.iter().find(|entry| entry.0 == name);
        let (_, expectation, schedule) = entry
            .with_context(|| format!("no scenario is named {name:?}; see `tercet-chaos list`"))?;
        Self::parse(name, *expectation, schedule)
    }

    pub fn parse(name: &str, expectation: Expectation, schedule: &str) -> anyhow::Result<Self> {
        let parse_episode = |text: &str| {
            Ok(Episode {
                faults: text.split_whitespace().map(str::parse).collect::<anyhow::Result<_>>()?,
                expectation,
            })
        };
        Ok(Self {
            name: name.to_owned(),
            compute_node_count: 3,
            storage_node_count: 3,
            episodes: schedule.split(';').map(parse_episode).collect::<anyhow::Result<_>>()?,
            settings: Vec::new(),
            seed: 0,
        })
    }

    /// Returns a schedule that stays within the promises: at most one zone is damaged at a time.
    pub fn generate(seed: u64, episode_count: usize, has_loop_disks: bool) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut generator = EpisodeGenerator {
            compute_node_count: rng.random_range(4..=6),
            storage_node_count: if rng.random_ratio(1, 3) { 6 } else { 3 },
            corruptible_zone_index: rng.random_range(0..3),
            has_loop_disks,
            rng,
        };
        Self {
            name: format!("random-{seed}"),
            compute_node_count: generator.compute_node_count,
            storage_node_count: generator.storage_node_count,
            episodes: (0..episode_count).map(|_| generator.generate_episode()).collect(),
            settings: OPTIONAL_SETTINGS
                .into_iter()
                .filter(|_| generator.rng.random_ratio(1, 3))
                .collect(),
            seed,
        }
    }

    /// Returns the highest usable rate. Eviction frees values but not keys, so under a memory limit
    /// the number of keys that a run creates must be bounded.
    pub fn get_rate_limit(&self) -> u32 {
        let has_memory_limit = self.settings.iter().any(|setting| setting.0 == "TERCET_MAX_MEMORY");
        if has_memory_limit {
            150_000_u32.div_ceil(self.episodes.len().max(1) as u32)
        } else {
            u32::MAX
        }
    }

    pub fn get_faults(&self) -> Vec<Fault> {
        self.episodes.iter().flat_map(|episode| episode.faults.clone()).collect()
    }
}

/// A random schedule uses each with a probability of 1/3, to cover eviction, quorum reads and
/// the replacement of a storage node that stays down.
const OPTIONAL_SETTINGS: [(&str, &str); 3] = [
    ("TERCET_MAX_MEMORY", "1500KB"),
    ("TERCET_READ_MODE", "quorum"),
    ("TERCET_STORAGE_REPLACEMENT_DELAY", "1s"),
];
const ZONES: [&str; 3] = ["zone-a", "zone-b", "zone-c"];

struct EpisodeGenerator {
    compute_node_count: u16,
    storage_node_count: u16,
    /// Damage inside a file can stay latent until it is scrubbed, so it is confined to one zone.
    corruptible_zone_index: u16,
    has_loop_disks: bool,
    rng: Xoshiro256PlusPlus,
}

impl EpisodeGenerator {
    fn generate_episode(&mut self) -> Episode {
        use FaultKind::*;
        let zone_index = self.rng.random_range(0..3);
        let two_zones = [1, 2].map(|offset| ZONES[usize::from(zone_index + offset) % 3]).join(",");
        let (expectation, kinds, selector): (_, &[_], _) = match self.rng.random_range(0..30) {
            0 => (NoQuorum, &[Kill, PowerLoss, Pause], "all"),
            1 => (NoQuorum, &[Kill, PowerLoss, Pause, StallDisk], "storage"),
            2 => (NoQuorum, &[Kill, PowerLoss, Pause, StallDisk], &two_zones),
            3 => (NoQuorum, &[Partition], "all/all"),
            4 => (MayBeUnavailable, &[Kill, Pause], "compute"),
            5 => (Available, &[Kill, Pause, Partition], "controller"),
            _ => {
                return Episode {
                    faults: self.generate_zone_faults(zone_index),
                    expectation: Available,
                };
            }
        };
        Episode { faults: vec![self.generate_fault(kinds, selector.to_owned())], expectation }
    }

    /// Returns faults in one zone, and possibly the failure of one compute node in any zone.
    fn generate_zone_faults(&mut self, zone_index: u16) -> Vec<Fault> {
        use FaultKind::*;
        let zone = ZONES[usize::from(zone_index)].to_owned();
        let compute_index = self.rng.random_range(0..self.compute_node_count);
        let compute = format!("compute-{compute_index}");
        let storage = format!(
            "storage-{}",
            zone_index + 3 * self.rng.random_range(0..self.storage_node_count / 3)
        );
        let controller = format!("controller-{zone_index}");
        let mut durable_kinds = vec![Kill, Pause, Wipe, Rollback];
        if zone_index == self.corruptible_zone_index {
            durable_kinds.extend([Truncate, Corrupt, Truncate, Corrupt]);
        }
        let storage_kinds =
            [&durable_kinds[..], &[PowerLoss, StallDisk, SlowDisk, FillDisk, FailDisk]].concat();

        let mut faults = Vec::new();
        // A set, so that no process gets two faults at once.
        let mut categories: BTreeSet<u8> =
            (0..self.rng.random_range(1..=4)).map(|_| self.rng.random_range(0..5)).collect();
        if self.rng.random_ratio(1, 6) {
            faults.push(self.generate_fault(&[Kill, Pause, PowerLoss, Wipe], zone.clone()));
            categories.retain(|&category| {
                category > 2 || category == 0 && compute_index % 3 != zone_index
            });
        }
        for category in categories {
            faults.push(match category {
                0 => self.generate_fault(&[Kill, Kill, Pause, Pause, Terminate], compute.clone()),
                1 => self.generate_fault(&storage_kinds, storage.clone()),
                2 => self.generate_fault(&durable_kinds, controller.clone()),
                _ => {
                    let other_zone =
                        ZONES[usize::from(zone_index + self.rng.random_range(1..3)) % 3];
                    let near_end =
                        self.choose_one::<&str>(&[&zone, &zone, &compute, &storage, &controller]);
                    let mut ends = [near_end, self.choose_one(&["others", "others", other_zone])];
                    ends.rotate_left(self.rng.random_range(0..2));
                    self.generate_fault(
                        &[Partition, Partition, OneWay, OneWay, Delay, LossyDelay, Reset],
                        ends.join("/"),
                    )
                }
            });
        }
        for fault in &mut faults {
            fault.duration.take_if(|_| self.rng.random_ratio(1, 3));
        }
        let rollbacks = faults.iter().filter(|fault| fault.kind == Rollback);
        let snapshots = rollbacks.map(|fault| Fault {
            kind: Snapshot,
            start: Duration::ZERO,
            duration: None,
            ..fault.clone()
        });
        snapshots.chain(faults.iter().cloned()).collect()
    }

    fn generate_fault(&mut self, kinds: &[FaultKind], selector: String) -> Fault {
        let kinds: Vec<_> = kinds
            .iter()
            .copied()
            .filter(|kind| self.has_loop_disks || !kind.needs_loop_disks())
            .collect();
        Fault {
            kind: self.choose_one(&kinds),
            selector,
            start: Duration::from_millis(self.rng.random_range(200..2000)),
            duration: Some(Duration::from_millis(self.rng.random_range(0..3000))),
        }
    }

    fn choose_one<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.rng).expect("options is empty")
    }
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;

    #[test]
    fn seed_determines_the_schedule_and_every_kind_occurs() {
        let scenario = Scenario::generate(1, 500, true);
        assert_eq!(scenario, Scenario::generate(1, 500, true));
        let kinds: BTreeSet<_> = scenario.get_faults().iter().map(|fault| fault.kind).collect();
        assert!(kinds.iter().eq(FaultKind::value_variants()));
        assert!(
            !Scenario::generate(1, 500, false)
                .get_faults()
                .iter()
                .any(|fault| fault.kind.needs_loop_disks())
        );
    }
}
