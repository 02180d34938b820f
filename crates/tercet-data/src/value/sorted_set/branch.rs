//! The inner node of the counted B+ tree.

use std::mem::offset_of;

use tercet_prefetch::{PrefetchQueue, prefetch_bytes, prefetch_value};

use super::Element;

/// A branch splits when it reaches this many children.
pub(super) const BRANCH_CAPACITY: usize = 64;

/// A subtree: its root node, its element count, and a separator that is greater than all elements
/// to its left and not greater than any of its own.
pub(super) struct Child {
    pub id: u32,
    pub element_count: u32,
    pub score: f64,
    pub member: Box<[u8]>,
}

/// Children as parallel arrays, so that searches and sums vectorize. The first child's separator
/// is never compared.
#[derive(Clone)]
#[repr(C)]
pub(super) struct Branch {
    pub parent_id: Option<u32>,
    members: Vec<Box<[u8]>>,
    pub ids: [u32; BRANCH_CAPACITY],
    pub element_counts: [u32; BRANCH_CAPACITY],
    scores: [f64; BRANCH_CAPACITY],
}

/// Two rounds of independent loads, so that their cache misses overlap, unlike a binary search's.
#[inline]
fn count_lower_scores(scores: &[f64], score: f64) -> usize {
    let start = 8 * scores.as_chunks::<8>().0.iter().filter(|group| group[7] < score).count();
    start + scores[start..].iter().take(8).filter(|&&other| other < score).count()
}

impl Default for Branch {
    fn default() -> Self {
        Self {
            parent_id: None,
            members: Vec::new(),
            ids: [0; BRANCH_CAPACITY],
            element_counts: [0; BRANCH_CAPACITY],
            scores: [0.0; BRANCH_CAPACITY],
        }
    }
}

impl Branch {
    #[inline]
    pub fn len(&self) -> usize {
        self.members.len()
    }

    #[inline]
    pub fn get_separator(&self, index: usize) -> Element<'_> {
        (&self.members[index], self.scores[index])
    }

    #[inline]
    pub fn prefetch_children(&self) {
        prefetch_bytes(std::ptr::from_ref(self).cast(), offset_of!(Self, scores));
    }

    #[inline]
    pub fn queue_children(&self, queue: &mut PrefetchQueue) {
        queue.push_bytes(std::ptr::from_ref(self).cast(), offset_of!(Self, scores));
    }

    /// The index of the child `id`.
    #[inline]
    pub fn find_child(&self, id: u32) -> usize {
        // Stale IDs past the length follow the live match.
        let has_id = |group: &[u32; 8]| {
            group.iter().fold(false, |is_found, &other| is_found | (other == id))
        };
        let start =
            8 * self.ids.as_chunks().0.iter().position(has_id).expect("parent contains the child");
        start + self.ids[start..].iter().take_while(|&&other| other != id).count()
    }

    /// The index of the child whose range contains the element.
    #[inline]
    pub fn route_element(&self, member: &[u8], score: f64) -> usize {
        prefetch_value(self);
        let scores = &self.scores[1..self.len()];
        let lower_count = count_lower_scores(scores, score);
        let tie_count = scores[lower_count..].iter().take_while(|&&other| other == score).count();
        lower_count
            + self.members[1 + lower_count..][..tie_count]
                .partition_point(|other| **other <= *member)
    }

    #[inline]
    pub fn find_child_id(&self, member: &[u8], score: f64) -> u32 {
        self.ids[self.route_element(member, score)]
    }

    /// The index of the child that contains `rank`, and the rank within that child.
    #[inline]
    pub fn route_rank(&self, mut rank: u32) -> (usize, u32) {
        let mut skip = |count: u32| rank.checked_sub(count).map(|rest| rank = rest);
        let groups = self.element_counts[..self.len()].as_chunks::<8>().0;
        let start = 8 * groups.iter().map(|group| group.iter().sum()).map_while(&mut skip).count();
        let index = start + self.element_counts[start..].iter().copied().map_while(skip).count();
        (index, rank)
    }

    /// The number of elements under the children before `index`.
    #[inline]
    pub fn count_elements_before(&self, index: usize) -> usize {
        self.element_counts[..index].iter().sum::<u32>() as usize
    }

    pub fn insert(&mut self, index: usize, child: Child) {
        self.move_children(index, index + 1);
        self.ids[index] = child.id;
        self.element_counts[index] = child.element_count;
        self.scores[index] = child.score;
        self.members.insert(index, child.member);
    }

    pub fn remove(&mut self, index: usize) -> Child {
        let (id, element_count, score) =
            (self.ids[index], self.element_counts[index], self.scores[index]);
        self.move_children(index + 1, index);
        Child { id, element_count, score, member: self.members.remove(index) }
    }

    fn move_children(&mut self, source: usize, target: usize) {
        let length = self.len();
        self.ids.copy_within(source..length, target);
        self.element_counts.copy_within(source..length, target);
        self.scores.copy_within(source..length, target);
    }
}
