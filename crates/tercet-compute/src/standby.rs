//! What a node knows of its cluster's [`StandbyRole`].

use std::ops::RangeInclusive;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use parking_lot::Mutex;
use tercet_cluster::{StandbyRole, Topology};
use tercet_commands::CommandError;
use tercet_log::{SLOT_COUNT, Slot};

/// The time that a standby's changes see. Nothing is deleted then, since a key's renewal may still be on its way.
pub(crate) const STANDBY_CLOCK_MS: u64 = 1;

/// Its code is `ERR`, because libraries repeat a command after `READONLY`, and could reorder it at a promotion.
#[cold]
pub(crate) fn make_write_error() -> CommandError {
    CommandError::Internal(
        "this cluster is a standby, and refuses writes until `tercet promote`".into(),
    )
}

#[cold]
pub(crate) fn make_loading_error(slot: Slot) -> CommandError {
    CommandError::Coded(format!("LOADING Slot {slot} of this standby is being copied").into())
}

#[derive(Default)]
pub(crate) struct Standby {
    /// Of the role, or 0 if the cluster accepts writes.
    role_id: AtomicU64,
    /// Of the last role in which the cluster has followed another.
    following_role_id: AtomicU64,
    /// By slot, as the exporters have reported them. Empty unless the cluster follows another.
    complete_times_ms: Mutex<Vec<u64>>,
}

impl Standby {
    pub fn new(topology: &Topology) -> Self {
        let standby = Self::default();
        standby.record_topology(topology);
        standby
    }

    /// An execution reads this under its slot's lock, so each slot changes its role between two records.
    #[inline]
    pub fn get_role_id(&self) -> Option<u64> {
        Some(self.role_id.load(Acquire)).filter(|&id| id != 0)
    }

    /// As [`Self::get_role_id`], unless the cluster is demoted.
    pub fn get_following_role_id(&self) -> Option<u64> {
        self.get_role_id().filter(|&id| self.is_following(id))
    }

    /// Whether `role_id`, which [`Self::get_role_id`] has just returned, is that of a standby.
    pub fn is_following(&self, role_id: u64) -> bool {
        self.following_role_id.load(Acquire) == role_id
    }

    /// Calls must be in the order of the topologies.
    pub fn record_topology(&self, topology: &Topology) {
        let role = StandbyRole::find(topology).filter(|role| role.refuses_writes());
        let is_following = role.is_some_and(|role| role.state.get_source().is_some());
        if let Some(role) = role.filter(|_| is_following) {
            self.following_role_id.store(role.id.get(), Release);
        }
        self.complete_times_ms.lock().resize(if is_following { SLOT_COUNT } else { 0 }, 0);
        self.role_id.store(role.map_or(0, |role| role.id.get()), Release);
    }

    pub fn record_report(&self, slots: RangeInclusive<usize>, complete_time_ms: u64) {
        for time_ms in self.complete_times_ms.lock().get_mut(slots).unwrap_or_default() {
            *time_ms = complete_time_ms.max(*time_ms);
        }
    }

    /// Returns `None` unless the cluster follows another, and 0 unless this node has a report for every slot.
    pub fn find_complete_time_ms(&self) -> Option<u64> {
        self.complete_times_ms.lock().iter().min().copied()
    }
}
