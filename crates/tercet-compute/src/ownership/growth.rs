//! Tells successors which slots have grown, so that they start to follow a large key while it is
//! still cheap to load, without polling storage often.

use tercet_cluster::Topology;
use tercet_log::message::{HandoffNotice, NoticeKind};
use tercet_log::writer::OutgoingNotice;
use tercet_log::{SLOT_COUNT, Slot, SlotRange};

use crate::residency::LARGE_KEY_BYTES;
use crate::slot_store::SlotStore;

/// A key is smaller in memory than in storage, which decides whether it is large.
const MIN_GROWTH_BYTES: u64 = LARGE_KEY_BYTES / 2;

/// By slot, its least size since the last notice.
pub(super) struct GrowthTracker(Box<[u64]>);

impl GrowthTracker {
    pub fn new() -> Self {
        Self(vec![0; SLOT_COUNT].into())
    }

    pub fn collect_notices(
        &mut self,
        owned_slots: impl Iterator<Item = Slot>,
        slots: &(dyn SlotStore + 'static),
        topology: &Topology,
    ) -> Vec<OutgoingNotice> {
        let has_grown = |&slot: &Slot| {
            let (size, min_size) =
                (slots.get_usage(slot).memory_bytes, &mut self.0[usize::from(slot)]);
            let has_grown = size >= *min_size + MIN_GROWTH_BYTES;
            *min_size = if has_grown { size } else { size.min(*min_size) };
            has_grown
        };
        let grown_ranges =
            SlotRange::coalesce(owned_slots.filter(has_grown).map(|slot| (slot, ())));
        if grown_ranges.is_empty() {
            return Vec::new();
        }
        let mut notices = Vec::new();
        for (range, successor) in topology.iter_successors() {
            let recipient = topology.compute_nodes[&successor].incarnation;
            let parts = grown_ranges.iter().filter_map(|(grown, ())| grown.intersect(range));
            for (slots, placement) in parts.flat_map(|part| topology.slots.iter_range(part)) {
                let (epoch, kind) = (placement.assigned_owner.epoch, NoticeKind::Grown);
                let notice = HandoffNotice { slots, epoch, kind };
                notices.push(OutgoingNotice { replicas: placement.replicas, recipient, notice });
            }
        }
        notices
    }
}
