//! Maps the members of a tree to their leaves, without storing the members.

use std::num::NonZeroU64;

use rayon::slice::ParallelSliceMut;
use smallvec::SmallVec;

use super::PackedSortedSet;
use crate::hash_index::{HashIndex, Item, Position};
use crate::hash_member;

const LEAF_BITS: u32 = 28;
const LEAF_MASK: u64 = (1 << LEAF_BITS) - 1;
const TAG_SHIFT: u32 = 48;
const TAG_MASK: u64 = u64::MAX << TAG_SHIFT;
const HASH_SUFFIX_MASK: u64 = !TAG_MASK & !LEAF_MASK;

/// The first 36 bits of a member hash, then the leaf ID plus 1. Inside the index the tag
/// overwrites the first 16 bits, which the index can restore, so a split reads no leaf.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LeafReference(NonZeroU64);

impl LeafReference {
    #[inline]
    pub fn new(hash: u64, leaf_id: u32) -> Self {
        assert!(u64::from(leaf_id) < LEAF_MASK, "leaf_id {leaf_id} exceeds {LEAF_BITS} bits");
        Self(NonZeroU64::MIN.saturating_add(leaf_id.into()) | hash & !LEAF_MASK)
    }

    #[inline]
    fn leaf_id(self) -> u32 {
        (self.0.get() & LEAF_MASK) as u32 - 1
    }

    #[inline]
    fn restore_hash(self, hash_prefix: u64) -> u64 {
        hash_prefix & TAG_MASK | self.0.get() & HASH_SUFFIX_MASK
    }
}

impl Item for LeafReference {
    #[inline]
    fn tag(&self) -> u16 {
        (self.0.get() >> TAG_SHIFT) as u16
    }

    #[inline]
    fn set_tag(&mut self, tag: u16) {
        *self = Self::new(self.restore_hash(u64::from(tag) << TAG_SHIFT), self.leaf_id());
    }
}

/// Holds one reference per member. References with equal hash and leaf are interchangeable.
#[derive(Clone)]
pub(super) struct MemberIndex {
    key_hash: u64,
    pub references: HashIndex<LeafReference>,
}

impl MemberIndex {
    pub fn new(key_hash: u64) -> Self {
        Self { key_hash, references: HashIndex::default() }
    }

    pub fn build(key_hash: u64, mut references: Vec<LeafReference>) -> Self {
        references.par_sort_unstable();
        let get_hash = |reference: &LeafReference| reference.0.get() & !LEAF_MASK;
        Self {
            key_hash,
            references: HashIndex::from_sorted(&references, get_hash, |&reference| reference),
        }
    }

    /// The truncated member hash that the other methods take.
    #[inline]
    pub fn hash_member(&self, member: &[u8]) -> u64 {
        hash_member(self.key_hash, member) & !LEAF_MASK
    }

    /// Calls `is_match` with each leaf that has a member with `hash`, until it returns true.
    #[inline]
    pub fn find(&self, hash: u64, mut is_match: impl FnMut(u32) -> bool) -> Option<Position> {
        self.references.find(hash, |reference| {
            reference.restore_hash(hash) == hash && is_match(reference.leaf_id())
        })
    }

    pub fn insert(&mut self, hash: u64, leaf_id: u32) {
        let reference = LeafReference::new(hash, leaf_id);
        self.references
            .insert(hash, reference, |reference, hash_prefix| reference.restore_hash(hash_prefix));
    }

    pub fn set_leaf(&mut self, position: Position, leaf_id: u32) {
        let reference = &mut self.references[position];
        *reference = LeafReference::new(reference.0.get(), leaf_id);
    }

    /// Records that the members of `moved` went from the leaf `source_id` to `target_id`.
    pub fn move_members(&mut self, moved: PackedSortedSet<'_>, source_id: u32, target_id: u32) {
        let hashes: SmallVec<[u64; 64]> =
            moved.iter().map(|(member, _)| self.hash_member(member)).collect();
        hashes.iter().for_each(|&hash| self.references.prefetch_bucket(hash));
        for hash in hashes {
            let position =
                self.find(hash, |leaf_id| leaf_id == source_id).expect("member is indexed");
            self.set_leaf(position, target_id);
        }
    }

    /// Visits member hashes and their leaves. See [`HashIndex::scan`].
    pub fn scan(&self, cursor: u64, count: usize, mut visit: impl FnMut(u64, u32)) -> u64 {
        let mut visited = SmallVec::<[LeafReference; 4]>::new();
        let mut previous_prefix = 0;
        self.references.scan(cursor, count, |&reference, hash_prefix| {
            if std::mem::replace(&mut previous_prefix, hash_prefix) != hash_prefix {
                visited.clear();
            }
            if !visited.contains(&reference) {
                visited.push(reference);
                visit(reference.restore_hash(hash_prefix), reference.leaf_id());
            }
        })
    }
}
