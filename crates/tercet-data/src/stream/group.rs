//! Consumer groups.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::StreamId;

/// Estimates that include the unused capacity of B-tree nodes.
const PENDING_ENTRY_BYTES: usize = 170;
const CONSUMER_BYTES: usize = 320;
const GROUP_BYTES: usize = 1024;

/// How far a group has read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupPosition {
    pub last_delivered_id: StreamId,
    /// The number of entries ever added up to `last_delivered_id`, if known.
    pub read_count: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerActivity {
    /// The time of the last attempt to read or claim.
    pub seen_ms: u64,
    /// The time of the last attempt that returned an entry.
    pub active_ms: Option<u64>,
}

/// The time of an entry's last delivery, and the number of deliveries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    pub time_ms: u64,
    pub count: u64,
}

/// An entry that was delivered and is not yet acknowledged.
#[derive(Clone, Debug, PartialEq)]
pub struct PendingEntry {
    pub consumer_name: Arc<[u8]>,
    pub delivery: Delivery,
}

#[derive(Clone, Debug, Default)]
pub struct Consumer {
    pub activity: ConsumerActivity,
    pub pending_ids: BTreeSet<StreamId>,
}

/// Each ID in `pending_entries` is in the `pending_ids` of exactly the consumer that it names.
#[derive(Clone, Debug, Default)]
pub struct ConsumerGroup {
    pub position: GroupPosition,
    pub pending_entries: BTreeMap<StreamId, PendingEntry>,
    pub consumers: BTreeMap<Arc<[u8]>, Consumer>,
    /// The time of the last delivery of each of `pending_entries`.
    delivery_times: BTreeSet<(u64, StreamId)>,
    consumer_bytes: usize,
}

impl ConsumerGroup {
    /// Returns the idle time and the ID of each pending entry, in the order of their last delivery.
    pub fn iter_idle_times(&self, now_ms: u64) -> impl Iterator<Item = (u64, StreamId)> {
        self.delivery_times.iter().map(move |&(time_ms, id)| (now_ms.saturating_sub(time_ms), id))
    }

    pub(super) fn get_heap_bytes(&self) -> usize {
        GROUP_BYTES + self.consumer_bytes + self.pending_entries.len() * PENDING_ENTRY_BYTES
    }

    pub(super) fn set_consumer(&mut self, name: &[u8], activity: ConsumerActivity) -> Option<()> {
        if !self.consumers.contains_key(name) {
            self.consumers.insert(name.into(), Consumer::default());
            self.consumer_bytes += CONSUMER_BYTES + name.len();
        }
        self.consumers.get_mut(name).map(|consumer| consumer.activity = activity)
    }

    pub(super) fn delete_consumer(&mut self, name: &[u8]) -> Option<()> {
        for id in self.consumers.remove(name)?.pending_ids {
            self.delivery_times.remove(&(self.pending_entries.remove(&id)?.delivery.time_ms, id));
        }
        self.consumer_bytes -= CONSUMER_BYTES + name.len();
        Some(())
    }

    pub(super) fn deliver_entries(
        &mut self,
        name: &[u8],
        ids: &[StreamId],
        delivery: Delivery,
    ) -> Option<()> {
        let consumer_name = self.consumers.get_key_value(name)?.0.clone();
        for id in ids {
            let entry = PendingEntry { consumer_name: consumer_name.clone(), delivery };
            if let Some(old_entry) = self.pending_entries.insert(*id, entry) {
                self.consumers.get_mut(&old_entry.consumer_name)?.pending_ids.remove(id);
                self.delivery_times.remove(&(old_entry.delivery.time_ms, *id));
            }
            self.delivery_times.insert((delivery.time_ms, *id));
        }
        self.consumers.get_mut(name)?.pending_ids.extend(ids);
        Some(())
    }

    pub(super) fn acknowledge_entries(&mut self, ids: &[StreamId]) -> Option<()> {
        for id in ids {
            let entry = self.pending_entries.remove(id)?;
            self.delivery_times.remove(&(entry.delivery.time_ms, *id));
            self.consumers.get_mut(&entry.consumer_name)?.pending_ids.remove(id);
        }
        Some(())
    }
}
