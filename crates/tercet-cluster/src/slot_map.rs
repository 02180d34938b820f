//! The replicas and owner of each slot.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize, Serializer};
use tercet_log::{Epoch, Incarnation, NodeId, REPLICA_COUNT, SLOT_COUNT, Slot, SlotRange};

/// The compute process that may write a slot's log in `epoch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Owner {
    pub node: NodeId,
    pub incarnation: Incarnation,
    pub epoch: Epoch,
}

/// One storage node per zone. An index always denotes the same zone.
pub type ReplicaSet = [NodeId; REPLICA_COUNT];

/// The replacement of one replica by another node of its zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaChange {
    pub removed: NodeId,
    pub learner: NodeId,
    /// `false` while the learner copies; owners then ignore the change.
    ///
    /// It becomes `true` together with a new epoch, whose `Fence` and `EpochStart` must reach both
    /// retained replicas. The owner counts only those two, for commits and leases, until the
    /// topology shows the new set. Its `Serving` report for that epoch completes the change. A
    /// later epoch assigned before that resets this to `false`.
    pub is_switching: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum HandoffPhase {
    /// The old owner serves while the target preloads.
    Preloading,
    /// The target is the assigned owner. The advertised owner must release its leases.
    Releasing,
    /// The advertised owner itself has reported its release, so the target waits for no lease.
    Released,
}

/// A planned change of owner. It is removed when the target serves, or when it is cancelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Handoff {
    pub target: NodeId,
    /// The stored form of [`Self::get_preload`].
    pub preload_timeout: Option<Duration>,
    pub phase: HandoffPhase,
}

/// What the target of a handoff loads before it reports that it is ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Preload {
    Nothing,
    /// The keys that cannot be served cold.
    LargeKeys,
    /// Also the hot keys that fit, or all keys in a cluster without their lists.
    HotKeys,
    /// All keys if they fit, and otherwise the hot keys. Only in a cluster with their lists.
    AllKeys,
}

impl Preload {
    /// How long the target waits for more than the large keys.
    pub fn get_timeout(self) -> Option<Duration> {
        match self {
            Self::Nothing => Some(Duration::ZERO),
            Self::LargeKeys => Some(Duration::from_millis(1)),
            Self::HotKeys => None,
            Self::AllKeys => Some(Duration::MAX),
        }
    }

    pub fn is_urgent(self) -> bool {
        self < Self::HotKeys
    }
}

impl Handoff {
    pub fn get_preload(self) -> Preload {
        let mut preloads = [Preload::Nothing, Preload::HotKeys, Preload::AllKeys].into_iter();
        let preload = preloads.find(|preload| preload.get_timeout() == self.preload_timeout);
        preload.unwrap_or(Preload::LargeKeys)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Placement {
    pub replicas: ReplicaSet,
    pub replica_change: Option<ReplicaChange>,
    /// The holder of the slot's highest epoch. It claims the slot if it has not done so yet.
    pub assigned_owner: Owner,
    /// The last owner that reported serving, to which clients are directed.
    pub advertised_owner: Option<Owner>,
    pub handoff: Option<Handoff>,
    /// The node to which the slot returns after a takeover, drain or evacuation.
    pub preferred_node: NodeId,
}

impl Placement {
    /// Whether the assigned owner has completed its claim.
    pub fn is_claimed(&self) -> bool {
        self.advertised_owner == Some(self.assigned_owner)
    }

    /// Whether a new epoch is due to a handoff or a replica change, and so must cause no error.
    pub fn is_change_planned(&self) -> bool {
        // A cancelled handoff gives the owner a new epoch.
        let is_renewal = !self.is_claimed()
            && self
                .advertised_owner
                .is_some_and(|owner| Owner { epoch: owner.epoch, ..self.assigned_owner } == owner);
        // A takeover keeps the replica change, but ends its switch.
        let is_switching = self.replica_change.is_some_and(|change| change.is_switching);
        self.handoff.is_some() || is_switching || is_renewal
    }

    /// The replicas that the assigned owner counts for promises, commits and leases.
    pub fn iter_voters(&self) -> impl Iterator<Item = NodeId> + use<> {
        let excluded = self.replica_change.filter(|change| change.is_switching);
        let excluded = excluded.map(|change| change.removed);
        self.replicas.into_iter().filter(move |&node| Some(node) != excluded)
    }

    pub fn get_learner(&self) -> Option<NodeId> {
        self.replica_change.map(|change| change.learner)
    }

    /// Whether `storage_node` must hold the slot, as a replica or as the learner.
    pub fn is_hosted_by(&self, storage_node: NodeId) -> bool {
        self.replicas.contains(&storage_node) || self.get_learner() == Some(storage_node)
    }

    /// Every node that holds or is about to hold the slot, possibly with repetitions.
    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        let owners = [self.assigned_owner.node, self.get_next_owner()];
        let advertised_node = self.advertised_owner.map(|owner| owner.node);
        self.replicas.into_iter().chain(self.get_learner()).chain(owners).chain(advertised_node)
    }

    /// The node that owns the slot once any handoff has completed.
    pub fn get_next_owner(&self) -> NodeId {
        self.handoff.map_or(self.assigned_owner.node, |handoff| handoff.target)
    }
}

/// The placement of every slot, as maximal ranges with constant-time lookup. It is empty until
/// the cluster is bootstrapped.
#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Vec<(SlotRange, Placement)>")]
pub struct SlotMap {
    ranges: Vec<(SlotRange, Placement)>,
    range_indexes: Vec<u16>,
}

impl SlotMap {
    #[inline]
    pub fn get(&self, slot: Slot) -> Option<&Placement> {
        let index = *self.range_indexes.get(usize::from(slot))?;
        Some(&self.ranges[usize::from(index)].1)
    }

    /// In ascending order.
    pub fn ranges(&self) -> &[(SlotRange, Placement)] {
        &self.ranges
    }

    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    /// The parts of `range` that have one placement each.
    pub fn iter_range(&self, range: SlotRange) -> impl Iterator<Item = (SlotRange, &Placement)> {
        let start = self.range_indexes.get(usize::from(range.first)).copied().unwrap_or(0);
        self.ranges[usize::from(start)..]
            .iter()
            .take_while(move |(part, _)| part.first <= range.last)
            .map(move |(part, placement)| {
                (SlotRange::new(part.first.max(range.first), part.last.min(range.last)), placement)
            })
    }

    /// The maximal ranges over which `get_value` returns one value, omitting `None`.
    pub fn project<T: PartialEq>(
        &self,
        mut get_value: impl FnMut(&Placement) -> Option<T>,
    ) -> Vec<(SlotRange, T)> {
        let mut ranges = Vec::new();
        for (range, placement) in &self.ranges {
            if let Some(value) = get_value(placement) {
                push_range(&mut ranges, *range, value);
            }
        }
        ranges
    }

    /// The ranges whose placement differs from that in `previous`, in ascending order.
    pub fn find_changes(&self, previous: &Self) -> Vec<(SlotRange, Placement)> {
        if previous.is_empty() {
            return self.ranges.clone();
        }
        let mut changes = Vec::new();
        for (range, placement) in &self.ranges {
            for (part, _) in previous.iter_range(*range).filter(|(_, old)| *old != placement) {
                push_range(&mut changes, part, *placement);
            }
        }
        changes
    }

    /// Overwrites the ranges of `changes`, which must be ascending and disjoint.
    pub(crate) fn merge_changes(&self, changes: &[(SlotRange, Placement)]) -> Result<Self, String> {
        let mut ranges = Vec::with_capacity(self.ranges.len() + 2 * changes.len());
        let copy_unchanged = |ranges: &mut Vec<(SlotRange, Placement)>, end: Slot| {
            let first = ranges.last().map_or(0, |(range, _)| range.last + 1);
            if first < end {
                for (part, placement) in self.iter_range(SlotRange::new(first, end - 1)) {
                    push_range(ranges, part, *placement);
                }
            }
        };
        for &(range, placement) in changes {
            copy_unchanged(&mut ranges, range.first);
            push_range(&mut ranges, range, placement);
        }
        copy_unchanged(&mut ranges, SLOT_COUNT as Slot);
        ranges.try_into()
    }
}

/// Appends `range`, or extends the last range if that is adjacent and has the same value.
pub(crate) fn push_range<T: PartialEq>(
    ranges: &mut Vec<(SlotRange, T)>,
    range: SlotRange,
    value: T,
) {
    match ranges.last_mut() {
        Some((last, last_value)) if last.last + 1 == range.first && *last_value == value => {
            last.last = range.last;
        }
        _ => ranges.push((range, value)),
    }
}

impl TryFrom<Vec<(SlotRange, Placement)>> for SlotMap {
    type Error = String;

    fn try_from(ranges: Vec<(SlotRange, Placement)>) -> Result<Self, String> {
        let mut range_indexes = Vec::with_capacity(SLOT_COUNT);
        for (index, (range, _)) in ranges.iter().enumerate() {
            if usize::from(range.first) != range_indexes.len() {
                return Err(format!("range {range} must start at slot {}", range_indexes.len()));
            }
            range_indexes.resize(usize::from(range.last) + 1, index as u16);
        }
        match range_indexes.len() {
            0 | SLOT_COUNT => Ok(Self { ranges, range_indexes }),
            slot_count => Err(format!("the ranges cover {slot_count} of {SLOT_COUNT} slots")),
        }
    }
}

impl Serialize for SlotMap {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.ranges.serialize(serializer)
    }
}

impl fmt::Debug for SlotMap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.ranges.fmt(formatter)
    }
}
