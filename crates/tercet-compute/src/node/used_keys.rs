//! Tells owners which keys their followers have read.
//!
//! An owner counts those as its own uses, so they stay in its memory and in the lists of hot keys that
//! all followers load. A report is a hint, and no answer depends on it.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tercet_data::{KeyUse, SlotTable, get_hash_prefix};
use tercet_log::{SLOT_COUNT, Slot};
use tercet_net::{Connection, Service};
use tokio::task::consume_budget;
use tokio::time::{sleep, timeout};

use super::Node;
use crate::statistics::Total;

const MIN_REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// Reports are spaced so that they take about 2% of a core.
const VISITED_KEYS_PER_SECOND: f64 = 500_000.0;
/// Bounds the time under a table's lock.
const KEYS_PER_VISIT: usize = 256;
/// For one report, so at most about 500 disk reads a second.
const MAX_FETCH_COUNT: usize = 1024;
const MAX_CONCURRENT_FETCHES: usize = 2;
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(5);

/// The hash prefixes of one slot's keys.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct UsedKeys {
    slot: Slot,
    used_prefixes: Vec<u32>,
    /// Of the other keys, which the follower has read more than once.
    reused_prefixes: Vec<u32>,
}

/// The hash prefixes of reused keys that the owner lacks. The follower answers with their names.
pub(crate) type MissingKeys = Vec<(Slot, u32)>;
pub(crate) type KeyNames = Vec<(Slot, Bytes)>;

impl Node {
    /// Visits many keys, so it needs a thread that no client waits for.
    pub async fn report_used_keys(&self) {
        let (mut read_count, mut seconds, mut key_count) = (0, 0..0, 0);
        loop {
            let delay = Duration::from_secs_f64(key_count as f64 / VISITED_KEYS_PER_SECOND);
            sleep(delay.max(MIN_REPORT_INTERVAL)).await;
            let new_count = self.statistics.get_total(Total::ReplicaReads);
            seconds = seconds.end..self.ownership.residency.read_expiry_time_ms(0) / 1000;
            key_count = 0;
            if std::mem::replace(&mut read_count, new_count) == new_count {
                continue;
            }
            let (topology, mut reports) =
                (self.controller.get_topology(), BTreeMap::<_, Vec<_>>::new());
            for slot in 0..SLOT_COUNT as Slot {
                consume_budget().await;
                if let Some(keys) = self.collect_used_keys(slot, &seconds, &mut key_count)
                    && let Some(owner) = self.find_owner(&topology, slot)
                {
                    reports.entry(owner).or_default().push(keys);
                }
            }
            let sends = reports.iter().map(|(owner, report)| {
                timeout(
                    TRANSFER_TIMEOUT,
                    self.send_report(&topology.compute_nodes[owner].bus_address, report),
                )
            });
            join_all(sends).await;
        }
    }

    /// Adds the number of visited keys to `key_count`. Returns `None` if none was used in the Unix times
    /// of `seconds`.
    fn collect_used_keys(
        &self,
        slot: Slot,
        seconds: &Range<u64>,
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
                let second = (now_ms / 1000).saturating_sub(key_use.idle_seconds);
                let prefixes = match key_use {
                    KeyUse { is_reused: true, .. } if second >= seconds.start => {
                        &mut keys.reused_prefixes
                    }
                    // A single use must be in one report only.
                    KeyUse { is_used: true, .. } if seconds.contains(&second) => {
                        &mut keys.used_prefixes
                    }
                    _ => return,
                };
                prefixes.push(get_hash_prefix(table.hasher().hash_key(key_use.key)));
            });
            cursor = Some(next_hash).filter(|&hash| hash != 0);
        }
        (keys.used_prefixes.len() + keys.reused_prefixes.len() > 0).then_some(keys)
    }

    async fn send_report(&self, address: &str, report: &[UsedKeys]) -> io::Result<()> {
        let mut connection = self.network.connect(address, Service::UsedKeys).await?;
        connection.send(&report).await?;
        let find_name = |(slot, prefix): (Slot, u32)| {
            let follower = self.ownership.residency.find_follower(check_slot(slot).ok()?)?;
            let guard = follower.try_lock_table().ok()?;
            Some((slot, Bytes::copy_from_slice(guard.get_table().find_resident_key(prefix)?)))
        };
        let missing_keys: MissingKeys = connection.receive().await?;
        connection.send(&KeyNames::from_iter(missing_keys.into_iter().filter_map(find_name))).await
    }

    /// Call it on a thread with local tasks.
    pub async fn receive_used_keys(&'static self, mut connection: Connection) -> io::Result<()> {
        let residency = &self.ownership.residency;
        let report = timeout(TRANSFER_TIMEOUT, connection.receive()).await??;
        let missing_keys = residency.loader_runtime.spawn(self.record_uses(report)).await??;
        connection.send(&missing_keys).await?;
        let names: KeyNames = timeout(TRANSFER_TIMEOUT, connection.receive()).await??;
        // Only a resident key is listed. Requesting no member leaves a large key in storage.
        let fetch_keys =
            stream::iter(names).for_each_concurrent(MAX_CONCURRENT_FETCHES, async |(slot, key)| {
                if let Ok(slot) = check_slot(slot) {
                    _ = residency.fetch_key(slot, &key, Some(vec![Bytes::new()])).await;
                }
            });
        fetch_keys.await;
        Ok(())
    }

    async fn record_uses(&self, report: Vec<UsedKeys>) -> io::Result<MissingKeys> {
        let mut missing_keys = MissingKeys::new();
        for UsedKeys { slot, used_prefixes, reused_prefixes } in report {
            let now_ms = self.ownership.residency.read_expiry_time_ms(check_slot(slot)?);
            // A claim fetches the keys that its own clients wait for first.
            let may_fetch = !self.ownership.residency.is_loading(slot);
            for (prefixes, is_reused) in [(used_prefixes, false), (reused_prefixes, true)] {
                for prefixes in prefixes.chunks(KEYS_PER_VISIT) {
                    let record_uses = |table: &mut SlotTable| {
                        for &prefix in prefixes {
                            if !table.record_prefix_use(prefix, is_reused, now_ms)
                                && is_reused
                                && may_fetch
                                && missing_keys.len() < MAX_FETCH_COUNT
                                && table.is_prefix_missing(prefix)
                            {
                                missing_keys.push((slot, prefix));
                            }
                        }
                    };
                    self.slots.with_table(slot, record_uses).await;
                    consume_budget().await;
                }
            }
        }
        Ok(missing_keys)
    }
}

fn check_slot(slot: Slot) -> io::Result<Slot> {
    (usize::from(slot) < SLOT_COUNT).then_some(slot).ok_or(io::ErrorKind::InvalidData.into())
}
