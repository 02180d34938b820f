//! The large sorted set: a counted B+ tree whose leaves are packed sorted sets.
//!
//! Members are stored once, in the leaves. The member index names a member's leaf, and parent
//! links lead from there to the root, so neither a score nor a rank lookup compares scores.

use std::ops::Range;

use tercet_prefetch::PrefetchQueue;

use super::arena::Arena;
use super::branch::{BRANCH_CAPACITY, Branch, Child};
use super::member_index::MemberIndex;
use super::packed::{self, PackedSortedSet};
use super::{Element, find_partition_point};
use crate::hash_index::Position;
use crate::thin_bytes::ThinBytes;
use crate::value::MAX_PACKED_BYTES;
use crate::value::prefetch::{ScoreChange, Step};
use crate::value::size::MaxBlockSize;

pub(super) const MAX_LEAF_ELEMENTS: usize = 64;
/// A smaller leaf merges with a sibling if the result is at most three quarters full.
const MIN_LEAF_ELEMENTS: usize = MAX_LEAF_ELEMENTS * 3 / 8;

#[derive(Default, Clone)]
struct Leaf {
    parent_id: Option<u32>,
    bytes: ThinBytes,
}

impl Leaf {
    #[inline]
    fn as_set(&self) -> PackedSortedSet<'_> {
        PackedSortedSet::new(&self.bytes)
    }
}

/// Where a member is: in the member index, and in its leaf.
#[derive(Clone, Copy)]
struct Location {
    position: Position,
    leaf_id: u32,
    index: usize,
}

/// Branches are removed when empty and never merged, so `height` is bounded by the logarithm of
/// the number of inserts.
#[derive(Clone)]
pub(crate) struct Tree {
    index: MemberIndex,
    leaves: Arena<Leaf>,
    branches: Arena<Branch>,
    /// A leaf if `height` is 0, otherwise a branch.
    root_id: u32,
    height: u32,
    /// Bytes of leaf contents and separators.
    content_bytes: usize,
    pub(crate) max_block_size: MaxBlockSize,
}

fn get_separator_bytes(member: &[u8]) -> usize {
    size_of::<Box<[u8]>>() + member.len()
}

impl Tree {
    pub fn new(key_hash: u64) -> Self {
        Self::from_leaves(Vec::new(), MemberIndex::new(key_hash))
    }

    /// Builds a tree from packed `leaves` in order. `index` identifies each by its position.
    pub(super) fn from_leaves(leaves: Vec<ThinBytes>, index: MemberIndex) -> Self {
        let mut tree = Self {
            index,
            leaves: Arena::default(),
            branches: Arena::default(),
            root_id: 0,
            height: 0,
            content_bytes: 0,
            max_block_size: MaxBlockSize::default(),
        };
        let mut leaves = leaves.into_iter();
        let mut last_id =
            tree.allocate_leaf(leaves.next().unwrap_or_else(|| packed::build(std::iter::empty())));
        for bytes in leaves {
            tree.adjust_counts(last_id, PackedSortedSet::new(&bytes).len() as i32);
            last_id = tree.insert_leaf_after(last_id, bytes);
        }
        tree
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.index.references.len()
    }

    /// Returns `None` if no leaf has had `leaf_id` or a later ID.
    pub fn relocate_leaf(&mut self, leaf_id: u32) -> Option<()> {
        self.leaves.get(leaf_id).is_some().then(|| self.leaves[leaf_id].bytes.relocate())
    }

    pub fn heap_bytes(&self) -> usize {
        self.content_bytes
            + self.index.references.heap_bytes()
            + self.leaves.heap_bytes()
            + self.branches.heap_bytes()
    }

    #[inline]
    pub fn hash_member(&self, member: &[u8]) -> u64 {
        self.index.hash_member(member)
    }

    pub fn prefetch_bucket(&self, member: &[u8]) {
        self.index.references.prefetch_bucket(self.hash_member(member));
    }

    /// Takes `step`, and returns the next one.
    pub(in crate::value) fn take_prefetch_step(
        &self,
        member: &[u8],
        step: Step,
        score_change: Option<ScoreChange>,
        queue: &mut PrefetchQueue,
    ) -> Option<Step> {
        let find_leaf_id = || {
            let mut leaf_id = None;
            self.index.find(self.hash_member(member), |id| leaf_id.replace(id).is_none());
            leaf_id
        };
        match step {
            Step::Segment => {
                self.index.references.queue_segment(self.hash_member(member), queue);
                Some(Step::Bucket)
            }
            Step::Bucket => {
                self.index.references.queue_bucket(self.hash_member(member), queue);
                Some(Step::Reference)
            }
            Step::Reference => {
                find_leaf_id().inspect(|&id| queue.push_value(&self.leaves[id]));
                Some(Step::Leaf)
            }
            Step::Leaf => {
                let Some(leaf_id) = find_leaf_id() else {
                    return score_change.and(Some(Step::TargetBranch));
                };
                let leaf = &self.leaves[leaf_id];
                leaf.parent_id.inspect(|&id| self.branches[id].queue_children(queue));
                if score_change.is_some() {
                    leaf.bytes.queue_contents(queue);
                    return Some(Step::TargetBranch);
                }
                leaf.bytes.queue_prefix(1 + MAX_LEAF_ELEMENTS, queue);
                Some(Step::Element { leaf_id })
            }
            Step::Element { leaf_id } => {
                let leaf = self.leaves.get(leaf_id).filter(|leaf| !leaf.bytes.is_empty())?;
                leaf.as_set().prefetch_element(member);
                None
            }
            Step::TargetBranch => {
                let score = match score_change? {
                    ScoreChange::Set(score) => score,
                    ScoreChange::Add(increment) => {
                        self.get_score(member).unwrap_or(0.0) + increment
                    }
                };
                let branch_id = (1..self.height)
                    .fold(self.root_id, |id, _| self.branches[id].find_child_id(member, score));
                queue.push_value(self.branches.get(branch_id)?);
                Some(Step::TargetLeafHeader { branch_id, score })
            }
            Step::TargetLeafHeader { branch_id, score } => {
                let branch = self.branches.get(branch_id).filter(|branch| branch.len() > 0)?;
                let leaf_id = branch.find_child_id(member, score);
                queue.push_value(self.leaves.get(leaf_id)?);
                Some(Step::TargetLeaf { leaf_id })
            }
            Step::TargetLeaf { leaf_id } => {
                self.leaves.get(leaf_id)?.bytes.queue_contents(queue);
                None
            }
        }
    }

    #[inline]
    fn prefetch_parent(&self, leaf_id: u32) {
        if let Some(parent_id) = self.leaves[leaf_id].parent_id {
            self.branches[parent_id].prefetch_children();
        }
    }

    #[inline]
    fn locate(&self, hash: u64, member: &[u8]) -> Option<Location> {
        let mut found = None;
        let position = self.index.find(hash, |leaf_id| {
            let leaf = &self.leaves[leaf_id];
            leaf.bytes.prefetch_prefix(1 + MAX_LEAF_ELEMENTS);
            self.prefetch_parent(leaf_id);
            leaf.as_set().prefetch_element(member);
            found = leaf.as_set().find(member).map(|index| (leaf_id, index));
            found.is_some()
        })?;
        found.map(|(leaf_id, index)| Location { position, leaf_id, index })
    }

    fn get_score_at(&self, location: Location) -> f64 {
        self.leaves[location.leaf_id].as_set().get_score(location.index)
    }

    pub fn get_score(&self, member: &[u8]) -> Option<f64> {
        Some(self.get_score_at(self.locate(self.hash_member(member), member)?))
    }

    /// The rank and score of `member`.
    pub fn get_rank(&self, member: &[u8]) -> Option<(usize, f64)> {
        let location = self.locate(self.hash_member(member), member)?;
        let (mut rank, mut id) = (location.index, location.leaf_id);
        let mut parent_id = self.leaves[id].parent_id;
        while let Some(branch_id) = parent_id {
            let branch = &self.branches[branch_id];
            rank += branch.count_elements_before(branch.find_child(id));
            (id, parent_id) = (branch_id, branch.parent_id);
        }
        Some((rank, self.get_score_at(location)))
    }

    /// The leaf that contains `rank`, and the rank of its first element.
    pub fn find_leaf_by_rank(&self, rank: usize) -> (PackedSortedSet<'_>, usize) {
        let (mut id, mut offset) = (self.root_id, rank as u32);
        for _ in 0..self.height {
            let branch = &self.branches[id];
            let index;
            (index, offset) = branch.route_rank(offset);
            id = branch.ids[index];
        }
        (self.leaves[id].as_set(), rank - offset as usize)
    }

    /// Requests the leaves of `ranks`, so that their cache misses overlap.
    pub fn prefetch_leaves(&self, mut ranks: Range<usize>) {
        while self.height > 0 && ranks.start < ranks.end.min(self.len()) {
            let (mut branch, mut offset) = (&self.branches[self.root_id], ranks.start as u32);
            let mut index;
            (index, offset) = branch.route_rank(offset);
            for _ in 1..self.height {
                branch = &self.branches[branch.ids[index]];
                branch.prefetch_children();
                (index, offset) = branch.route_rank(offset);
            }
            ranks.start -= offset as usize;
            while !ranks.is_empty() && index < branch.len() {
                self.leaves[branch.ids[index]].bytes.prefetch_contents();
                ranks.start += branch.element_counts[index] as usize;
                index += 1;
            }
        }
    }

    /// `predicate` is also called on separators, which may be elements that were removed.
    pub fn partition_point<'a>(&'a self, mut predicate: impl FnMut(Element<'a>) -> bool) -> usize {
        let (mut id, mut rank) = (self.root_id, 0);
        for _ in 0..self.height {
            let branch = &self.branches[id];
            let index = find_partition_point(branch.len() - 1, |index| {
                predicate(branch.get_separator(index + 1))
            });
            rank += branch.count_elements_before(index);
            id = branch.ids[index];
        }
        let leaf = &self.leaves[id];
        leaf.bytes.prefetch_contents();
        rank + leaf.as_set().partition_point(predicate)
    }

    pub fn scan<'a>(
        &'a self,
        cursor: u64,
        count: usize,
        mut visit: impl FnMut(Element<'a>),
    ) -> u64 {
        self.index.scan(cursor, count, |hash, leaf_id| {
            let elements = self.leaves[leaf_id].as_set().iter();
            elements.filter(|(member, _)| self.hash_member(member) == hash).for_each(&mut visit);
        })
    }

    pub fn insert(&mut self, member: &[u8], score: f64) {
        self.update(member, |_| Some(score));
    }

    /// Sets the score that `get_new_score` derives from the old one, unless it returns `None`.
    pub fn update(
        &mut self,
        member: &[u8],
        get_new_score: impl FnOnce(Option<f64>) -> Option<f64>,
    ) {
        let hash = self.hash_member(member);
        let location = self.locate(hash, member);
        let Some(score) = get_new_score(location.map(|location| self.get_score_at(location)))
        else {
            return;
        };
        location.inspect(|location| self.leaves[location.leaf_id].bytes.prefetch_contents());
        let mut leaf_id = self.root_id;
        for _ in 0..self.height {
            let branch = &mut self.branches[leaf_id];
            let index = branch.route_element(member, score);
            branch.element_counts[index] += 1;
            leaf_id = branch.ids[index];
        }
        self.leaves[leaf_id].bytes.prefetch_contents();
        match location {
            Some(location) => {
                self.remove_from_leaf(location);
                self.index.set_leaf(location.position, leaf_id);
            }
            None => self.index.insert(hash, leaf_id),
        }
        self.edit_leaf(leaf_id, |bytes| packed::insert(bytes, member, score));
        self.split_leaf_if_full(leaf_id);
        if let Some(location) = location.filter(|location| location.leaf_id != leaf_id) {
            self.merge_leaf_if_sparse(location.leaf_id);
        }
    }

    /// Returns the score that `member` had.
    pub fn remove(&mut self, member: &[u8]) -> Option<f64> {
        let location = self.locate(self.hash_member(member), member)?;
        let score = self.get_score_at(location);
        self.remove_from_leaf(location);
        self.index.references.remove(location.position);
        self.merge_leaf_if_sparse(location.leaf_id);
        Some(score)
    }

    fn remove_from_leaf(&mut self, location: Location) {
        self.adjust_counts(location.leaf_id, -1);
        self.edit_leaf(location.leaf_id, |bytes| packed::remove(bytes, location.index));
    }

    fn edit_leaf(&mut self, leaf_id: u32, edit: impl FnOnce(&mut ThinBytes)) {
        let bytes = &mut self.leaves[leaf_id].bytes;
        self.content_bytes -= bytes.allocated_bytes();
        edit(bytes);
        self.content_bytes += bytes.allocated_bytes();
        self.max_block_size.record_block(bytes.len());
    }

    /// Adds `change` to the element counts on the path from a leaf to the root.
    fn adjust_counts(&mut self, leaf_id: u32, change: i32) {
        let (mut id, mut parent_id) = (leaf_id, self.leaves[leaf_id].parent_id);
        while let Some(branch_id) = parent_id {
            let branch = &mut self.branches[branch_id];
            let count = &mut branch.element_counts[branch.find_child(id)];
            *count = count.strict_add_signed(change);
            (id, parent_id) = (branch_id, branch.parent_id);
        }
    }

    fn allocate_leaf(&mut self, bytes: ThinBytes) -> u32 {
        self.content_bytes += bytes.allocated_bytes();
        self.max_block_size.record_block(bytes.len());
        self.leaves.insert(Leaf { parent_id: None, bytes })
    }

    /// Adds a leaf whose elements are so far counted under `left_id`, and returns its ID.
    fn insert_leaf_after(&mut self, left_id: u32, bytes: ThinBytes) -> u32 {
        let id = self.allocate_leaf(bytes);
        let set = self.leaves[id].as_set();
        let (member, score) = set.get(0);
        // Without a tie the score alone separates the leaves, which saves an allocation.
        let left = self.leaves[left_id].as_set();
        let member = if left.get_score(left.len() - 1) == score { member } else { &[] };
        self.insert_sibling(
            0,
            left_id,
            Child { id, element_count: set.len() as u32, score, member: member.into() },
        );
        id
    }

    fn split_leaf_if_full(&mut self, leaf_id: u32) {
        let leaf = &self.leaves[leaf_id];
        let (set, count) = (leaf.as_set(), leaf.as_set().len());
        if count <= MAX_LEAF_ELEMENTS && (leaf.bytes.len() <= MAX_PACKED_BYTES || count < 4) {
            return;
        }
        let [lower, upper] =
            [0..count / 2, count / 2..count].map(|range| packed::build(set.range(range)));
        self.edit_leaf(leaf_id, |bytes| *bytes = lower);
        let upper_id = self.insert_leaf_after(leaf_id, upper);
        self.index.move_members(self.leaves[upper_id].as_set(), leaf_id, upper_id);
    }

    /// The parent link of a node at `level`. Leaves are at level 0.
    fn get_parent_mut(&mut self, level: u32, id: u32) -> &mut Option<u32> {
        if level == 0 { &mut self.leaves[id].parent_id } else { &mut self.branches[id].parent_id }
    }

    /// Links `child`, which was split off the node `left_id` at `level`, into their parent.
    fn insert_sibling(&mut self, level: u32, left_id: u32, child: Child) {
        let parent_id = match *self.get_parent_mut(level, left_id) {
            Some(parent_id) => parent_id,
            None => self.add_root(child.element_count),
        };
        *self.get_parent_mut(level, child.id) = Some(parent_id);
        self.content_bytes += get_separator_bytes(&child.member);
        let parent = &mut self.branches[parent_id];
        let index = parent.find_child(left_id);
        parent.element_counts[index] -= child.element_count;
        parent.insert(index + 1, child);
        if parent.len() == BRANCH_CAPACITY {
            // Ascending inserts, such as a bulk build, never return to the lower half.
            let is_append = index + 2 == BRANCH_CAPACITY;
            self.split_branch(
                level + 1,
                parent_id,
                BRANCH_CAPACITY / 8 * if is_append { 7 } else { 4 },
            );
        }
    }

    /// Adds a root above the old one, from which `split_count` elements were just split off.
    fn add_root(&mut self, split_count: u32) -> u32 {
        let id = self.root_id;
        let retained_count = match self.height {
            0 => self.leaves[id].as_set().len(),
            _ => self.branches[id].count_elements_before(self.branches[id].len()),
        };
        let mut root = Branch::default();
        root.insert(
            0,
            Child {
                id,
                element_count: retained_count as u32 + split_count,
                score: 0.0,
                member: Box::default(),
            },
        );
        self.content_bytes += get_separator_bytes(&[]);
        self.root_id = self.branches.insert(root);
        *self.get_parent_mut(self.height, id) = Some(self.root_id);
        self.height += 1;
        self.root_id
    }

    fn split_branch(&mut self, level: u32, lower_id: u32, lower_length: usize) {
        let id = self.branches.insert(Branch::default());
        for index in 0..BRANCH_CAPACITY - lower_length {
            let child = self.branches[lower_id].remove(lower_length);
            *self.get_parent_mut(level - 1, child.id) = Some(id);
            self.branches[id].insert(index, child);
        }
        let upper = &self.branches[id];
        let (member, score) = upper.get_separator(0);
        let element_count = upper.count_elements_before(upper.len()) as u32;
        self.insert_sibling(
            level,
            lower_id,
            Child { id, element_count, score, member: member.into() },
        );
    }

    fn merge_leaf_if_sparse(&mut self, leaf_id: u32) {
        let leaf = &self.leaves[leaf_id];
        let count = leaf.as_set().len();
        let Some(parent_id) = leaf.parent_id.filter(|_| count < MIN_LEAF_ELEMENTS) else { return };
        if count == 0 {
            return self.remove_leaf(parent_id, leaf_id);
        }
        let parent = &mut self.branches[parent_id];
        let index = parent.find_child(leaf_id);
        let can_merge = |&left: &usize| {
            let get_byte_count = |index: usize| self.leaves[parent.ids[index]].bytes.len();
            (parent.element_counts[left] + parent.element_counts[left + 1]) as usize
                <= 2 * MIN_LEAF_ELEMENTS
                && get_byte_count(left) + get_byte_count(left + 1) <= MAX_PACKED_BYTES / 4 * 3
        };
        let Some(left) =
            (index.saturating_sub(1)..(index + 1).min(parent.len() - 1)).find(can_merge)
        else {
            return;
        };
        parent.element_counts[left] += parent.element_counts[left + 1];
        let (left_id, right_id) = (parent.ids[left], parent.ids[left + 1]);
        let moved = self.leaves[right_id].as_set();
        self.index.move_members(moved, right_id, left_id);
        let merged = packed::build(self.leaves[left_id].as_set().iter().chain(moved.iter()));
        self.edit_leaf(left_id, |bytes| *bytes = merged);
        self.remove_leaf(parent_id, right_id);
    }

    /// Removes a leaf whose elements are gone or counted elsewhere, and the branches that this
    /// leaves redundant.
    fn remove_leaf(&mut self, mut parent_id: u32, mut id: u32) {
        self.content_bytes -= self.leaves.remove(id).bytes.allocated_bytes();
        loop {
            let parent = &mut self.branches[parent_id];
            self.content_bytes -= get_separator_bytes(&parent.remove(parent.find_child(id)).member);
            if parent.len() > 0 {
                break;
            }
            id = parent_id;
            parent_id =
                self.branches.remove(id).parent_id.expect("the root has two or more children");
        }
        while self.height > 0 && self.branches[self.root_id].len() == 1 {
            let child = self.branches.remove(self.root_id).remove(0);
            self.content_bytes -= get_separator_bytes(&child.member);
            self.root_id = child.id;
            self.height -= 1;
            *self.get_parent_mut(self.height, child.id) = None;
        }
    }
}
