//! Tells owners which keys their followers have read.
//!
//! An owner counts those as its own uses, so they stay in its memory and in the lists of hot keys that
//! all followers load. A report is a hint, and no answer depends on it.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tercet_data::{SlotTable, get_hash_prefix};
use tercet_log::{SLOT_COUNT, Slot};
use tercet_net::{Connection, Service};
use tokio::time::{Instant, sleep, timeout};

use super::Node;
use crate::statistics::Total;

const MIN_REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// Reports are spaced so that they take about 2% of a core.
const VISITED_KEYS_PER_SECOND: f64 = 500_000.0;
/// Bounds the time under a table's lock.
const KEYS_PER_VISIT: usize = 256;
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(5);

/// The hash prefixes of one slot's keys.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct UsedKeys {
    slot: Slot,
    used_prefixes: Vec<u32>,
    /// Of the other keys, which the follower has read more than once.
    reused_prefixes: Vec<u32>,
}

impl Node {
    /// Visits many keys, so it needs a thread that no client waits for.
    pub async fn report_used_keys(&self) {
        let (mut read_count, mut report_time, mut key_count) = (0, Instant::now(), 0);
        loop {
            sleep(
                MIN_REPORT_INTERVAL
                    .max(Duration::from_secs_f64(key_count as f64 / VISITED_KEYS_PER_SECOND)),
            )
            .await;
            let (new_count, previous_time) = (
                self.statistics.get_total(Total::ReplicaReads),
                std::mem::replace(&mut report_time, Instant::now()),
            );
            key_count = 0;
            if std::mem::replace(&mut read_count, new_count) == new_count {
                continue;
            }
            let (topology, mut reports) =
                (self.controller.get_topology(), BTreeMap::<_, Vec<_>>::new());
            for slot in 0..SLOT_COUNT as Slot {
                tokio::task::consume_budget().await;
                // Access times are in whole seconds.
                let max_idle_seconds = previous_time.elapsed().as_secs() + 1;
                if let Some(keys) = self.collect_used_keys(slot, max_idle_seconds, &mut key_count)
                    && let Some(owner) = self.find_owner(&topology, slot)
                {
                    reports.entry(owner).or_default().push(keys);
                }
            }
            let sends = reports.iter().map(|(owner, report)| {
                let address = &topology.compute_nodes[owner].bus_address;
                timeout(TRANSFER_TIMEOUT, async move {
                    self.network.connect(address, Service::UsedKeys).await?.send(report).await
                })
            });
            join_all(sends).await;
        }
    }

    /// Adds the number of visited keys to `key_count`. Returns `None` if none was used.
    fn collect_used_keys(
        &self,
        slot: Slot,
        max_idle_seconds: u64,
        key_count: &mut usize,
    ) -> Option<UsedKeys> {
        let residency = &self.ownership.residency;
        let follower = residency.find_follower(slot)?.clone();
        let (mut keys, now_ms) =
            (UsedKeys { slot, ..UsedKeys::default() }, residency.read_expiry_time_ms(slot));
        let mut cursor = Some(0);
        while let Some(first_hash) = cursor
            && let Ok(guard) = follower.try_lock_table()
        {
            let table = guard.get_table();
            let next_hash = table.visit_key_uses(first_hash, KEYS_PER_VISIT, now_ms, |key_use| {
                *key_count += 1;
                if key_use.is_used && key_use.idle_seconds <= max_idle_seconds {
                    let prefixes = if key_use.is_reused {
                        &mut keys.reused_prefixes
                    } else {
                        &mut keys.used_prefixes
                    };
                    prefixes.push(get_hash_prefix(table.hasher().hash_key(key_use.key)));
                }
            });
            cursor = Some(next_hash).filter(|&hash| hash != 0);
        }
        (keys.used_prefixes.len() + keys.reused_prefixes.len() > 0).then_some(keys)
    }

    pub async fn receive_used_keys(&self, mut connection: Connection) -> io::Result<()> {
        let residency = &self.ownership.residency;
        let report: Vec<UsedKeys> = timeout(TRANSFER_TIMEOUT, connection.receive()).await??;
        for UsedKeys { slot, used_prefixes, reused_prefixes } in report {
            if usize::from(slot) >= SLOT_COUNT {
                return Err(io::ErrorKind::InvalidData.into());
            }
            let (now_ms, mut missing_prefixes) = (residency.read_expiry_time_ms(slot), Vec::new());
            for (prefixes, is_reused) in [(used_prefixes, false), (reused_prefixes, true)] {
                for prefixes in prefixes.chunks(KEYS_PER_VISIT) {
                    let record_uses = |table: &mut SlotTable| {
                        for &prefix in prefixes {
                            if !table.record_prefix_use(prefix, is_reused, now_ms)
                                && is_reused
                                && table.is_prefix_missing(prefix)
                            {
                                missing_prefixes.push(prefix);
                            }
                        }
                    };
                    self.slots.with_table(slot, record_uses).await;
                    tokio::task::consume_budget().await;
                }
            }
            residency.demand_hot_keys(slot, missing_prefixes);
        }
        Ok(())
    }
}
