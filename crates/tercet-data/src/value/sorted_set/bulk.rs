//! Builds a tree from unordered elements, on the current rayon thread pool.

use rayon::prelude::*;

use super::member_index::{LeafReference, MemberIndex};
use super::tree::MAX_LEAF_ELEMENTS;
use super::{PackedSortedSet, Tree, packed};
use crate::{hash_member, varint};

const OFFSET_BITS: u32 = 40;
/// Keeps a leaf's 32-bit offsets from overflowing when members are huge.
const MAX_LEAF_BYTES: usize = 1 << 20;

/// Unordered elements with distinct members.
#[derive(Default)]
pub(crate) struct ElementBuffer {
    /// Length-prefixed members.
    members: Vec<u8>,
    /// Each element's score and offset in `members`.
    elements: Vec<(f64, usize)>,
    max_member_length: usize,
}

impl ElementBuffer {
    pub fn push(&mut self, member: &[u8], score: f64) {
        self.elements.push((score, self.members.len()));
        varint::append_bytes(&mut self.members, member);
        self.max_member_length = self.max_member_length.max(member.len());
    }
}

pub(crate) fn build_tree(key_hash: u64, mut buffers: Vec<ElementBuffer>) -> Tree {
    // An address is a buffer index and an offset in its `members`.
    let mut elements: Vec<(f64, usize)> =
        Vec::with_capacity(buffers.iter().map(|buffer| buffer.elements.len()).sum());
    for (index, buffer) in buffers.iter_mut().enumerate() {
        let source = std::mem::take(&mut buffer.elements).into_par_iter();
        elements.par_extend(source.map(|(score, offset)| (score, index << OFFSET_BITS | offset)));
    }
    let get_suffix = |address: usize| {
        &buffers[address >> OFFSET_BITS].members[address & ((1 << OFFSET_BITS) - 1)..]
    };
    let get_member =
        |address: usize| varint::read_bytes(&mut get_suffix(address)).expect("address is valid");
    let prefetch_members = |elements: &[(f64, usize)]| {
        for &(_, address) in elements.iter().take(MAX_LEAF_ELEMENTS) {
            tercet_prefetch::prefetch_bytes(get_suffix(address).as_ptr(), 1);
        }
    };

    // Sorting by score alone reads no member. Each tie then sorts within the cache.
    elements.par_sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
    elements
        .par_chunk_by_mut(|left, right| left.0 == right.0)
        .filter(|tie| tie.len() > 1)
        .for_each(|tie| {
            prefetch_members(tie);
            tie.par_sort_unstable_by_key(|&(_, address)| get_member(address));
        });

    let max_member_length =
        buffers.iter().map(|buffer| buffer.max_member_length).fold(1, usize::max);
    let leaf_length = (MAX_LEAF_BYTES / max_member_length).clamp(1, MAX_LEAF_ELEMENTS * 13 / 16);
    let build_leaf = |chunk: &[(f64, usize)]| {
        prefetch_members(chunk);
        packed::build(chunk.iter().map(|&(score, address)| (get_member(address), score)))
    };
    let leaves: Vec<_> = elements.par_chunks(leaf_length).map(build_leaf).collect();
    let element_count = elements.len();
    drop((elements, buffers));

    let create_reference = |rank: usize| {
        let (member, _) = PackedSortedSet::new(&leaves[rank / leaf_length]).get(rank % leaf_length);
        LeafReference::new(hash_member(key_hash, member), (rank / leaf_length) as u32)
    };
    let references = (0..element_count).into_par_iter().map(create_reference).collect();
    Tree::from_leaves(leaves, MemberIndex::build(key_hash, references))
}
