//! The dependent cache misses between a large collection and one of its members.

use tercet_prefetch::PrefetchQueue;

use super::LargeValue;

/// How a command will change the score of a sorted-set member.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ScoreChange {
    Set(f64),
    Add(f64),
}

/// What the next step requests. A node ID may be stale, because the value can change between steps.
#[derive(Clone, Copy, Default)]
pub(super) enum Step {
    #[default]
    Segment,
    Bucket,
    /// What the bucket refers to.
    Reference,
    Leaf,
    /// For a read, which needs only a few cache lines of the leaf.
    Element {
        leaf_id: u32,
    },
    /// The lowest branch on the path to the new score.
    TargetBranch,
    TargetLeafHeader {
        branch_id: u32,
        score: f64,
    },
    TargetLeaf {
        leaf_id: u32,
    },
}

/// The progress of [`crate::SlotTable::queue_member`].
#[derive(Clone, Copy, Default)]
pub struct MemberPrefetch {
    step: Step,
    score_change: Option<ScoreChange>,
}

impl MemberPrefetch {
    pub fn new(score_change: Option<ScoreChange>) -> Self {
        Self { step: Step::default(), score_change }
    }

    /// Returns whether there is another step.
    #[inline]
    pub(crate) fn take_step(
        &mut self,
        value: &LargeValue,
        member: &[u8],
        queue: &mut PrefetchQueue,
    ) -> bool {
        let next_step = match (value, self.step) {
            (LargeValue::SortedSet(tree), step) => {
                tree.take_prefetch_step(member, step, self.score_change, queue)
            }
            (LargeValue::Map(map), Step::Reference) => {
                map.queue_pair(member, queue);
                None
            }
            (LargeValue::Map(map), _) => {
                map.queue_bucket(member, queue);
                Some(Step::Reference)
            }
            _ => None,
        };
        next_step.map(|step| self.step = step).is_some()
    }
}
