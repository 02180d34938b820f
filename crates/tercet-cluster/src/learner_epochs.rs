//! When each replica last became a learner of its slots.
//!
//! A former member that is a member again cannot tell from the replica set whether it has returned,
//! or the controllers have lost its departure. New epochs do not change these entries, so only a
//! real return has one that is not older than the node's last promise.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tercet_log::{Epoch, NodeId, Slot, SlotRange};
use tercet_wire::ClusterVersion;

use crate::Topology;

pub(crate) const LEARNER_EPOCHS_KEY: &str = "cluster/learner-epochs";
const LEARNER_EPOCHS_VERSION: ClusterVersion = ClusterVersion(7);

type LearnerEpochs = BTreeMap<NodeId, Vec<(SlotRange, Epoch)>>;

impl Topology {
    fn read_learner_epochs(&self) -> LearnerEpochs {
        let entry = self.metadata.get(LEARNER_EPOCHS_KEY);
        entry.and_then(|entry| tercet_wire::decode_message(&entry.value).ok()).unwrap_or_default()
    }

    /// A leader of the previous release records none.
    pub fn has_all_learner_epochs(&self) -> bool {
        self.get_cluster_version() >= LEARNER_EPOCHS_VERSION
    }

    /// In slot order, the highest assigned epoch at the last start of a copy to `node`.
    pub fn list_learner_epochs(&self, node: NodeId) -> Vec<(SlotRange, Epoch)> {
        self.read_learner_epochs().remove(&node).unwrap_or_default()
    }

    /// The value of [`LEARNER_EPOCHS_KEY`] once `starts` have begun. It omits the slots that have left a node.
    pub(crate) fn encode_learner_epochs(&self, starts: &[(SlotRange, NodeId)]) -> Bytes {
        let epochs =
            self.slots.ranges().iter().map(|(_, placement)| placement.assigned_owner.epoch);
        let max_epoch = epochs.max().unwrap_or_default();
        let mut entries = self.read_learner_epochs();
        for (&node, ranges) in &mut entries {
            let list_hosted_parts = |&(range, epoch): &(SlotRange, Epoch)| {
                let parts = self.slots.iter_range(range);
                let parts = parts.filter(move |(_, placement)| placement.is_hosted_by(node));
                parts.map(move |(part, _)| (part, epoch))
            };
            for (part, epoch) in std::mem::take(ranges).iter().flat_map(list_hosted_parts) {
                crate::push_range(ranges, part, epoch);
            }
        }
        for learner in BTreeSet::from_iter(starts.iter().map(|&(_, learner)| learner)) {
            let ranges = entries.entry(learner).or_default();
            let new_ranges = starts.iter().filter(|start| start.1 == learner);
            let new_ranges = new_ranges.map(|&(range, _)| (range, max_epoch));
            let mut slots = BTreeMap::<Slot, Epoch>::new();
            for (range, epoch) in ranges.drain(..).chain(new_ranges) {
                slots.extend(range.iter().map(|slot| (slot, epoch)));
            }
            *ranges = SlotRange::coalesce(slots);
        }
        entries.retain(|_, ranges| !ranges.is_empty());
        postcard::to_stdvec(&entries).expect("the entries are serializable").into()
    }
}
