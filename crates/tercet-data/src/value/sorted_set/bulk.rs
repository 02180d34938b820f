//! Builds a tree from unordered elements, on the current rayon thread pool.
//!
//! This is a sample sort whose steps each fit in the CPU cache. Elements are sorted into runs as
//! they arrive. Splitters then cut every run into the same partitions, and each partition is
//! gathered, sorted and packed into leaves.

use rayon::prelude::*;

use super::member_index::{LeafReference, MemberIndex};
use super::tree::MAX_LEAF_ELEMENTS;
use super::{Element, PackedSortedSet, Tree, compare_elements, find_partition_point, packed};
use crate::hash_member;
use crate::thin_bytes::ThinBytes;

/// Keeps a leaf's 32-bit offsets from overflowing when members are huge.
const MAX_LEAF_BYTES: usize = 1 << 20;
const MAX_RUN_ELEMENTS: usize = 32 << 10;
const MAX_RUN_BYTES: usize = 16 << 20;
/// Prime, so that the samples of different runs have different ranks.
const SAMPLE_STRIDE: usize = 1021;
const SAMPLES_PER_PARTITION: usize = 32;

#[derive(Default)]
struct Run {
    scores: Vec<f64>,
    /// The end of each member in `members`.
    end_offsets: Vec<u32>,
    members: Vec<u8>,
}

impl Run {
    fn len(&self) -> usize {
        self.scores.len()
    }

    #[inline]
    fn push(&mut self, (member, score): Element<'_>) {
        self.scores.push(score);
        self.members.extend_from_slice(member);
        self.end_offsets.push(self.members.len().try_into().expect("a run is below 4 GiB"));
    }

    #[inline]
    fn get(&self, index: usize) -> Element<'_> {
        let start = index.checked_sub(1).map_or(0, |previous| self.end_offsets[previous]);
        (&self.members[start as usize..self.end_offsets[index] as usize], self.scores[index])
    }

    /// Returns the elements in order, and keeps the capacity.
    fn take_sorted(&mut self) -> Self {
        let mut sorted = Self {
            scores: Vec::with_capacity(self.len()),
            end_offsets: Vec::with_capacity(self.len()),
            members: Vec::with_capacity(self.members.len()),
        };
        for index in sort_indexes(self.len(), |index| self.get(index)) {
            sorted.push(self.get(index));
        }
        self.scores.clear();
        self.end_offsets.clear();
        self.members.clear();
        sorted
    }
}

/// Returns `0..count` in the order of the elements. It sorts words that hold a prefix of the score
/// and the index, and compares elements only where the prefixes tie.
fn sort_indexes<'a>(count: usize, get_element: impl Fn(usize) -> Element<'a>) -> Vec<usize> {
    let index_mask = count.next_power_of_two() as u64 - 1;
    let encode_word = |index: usize| {
        // The addition turns -0 into 0.
        let bits = (get_element(index).1 + 0.0).to_bits();
        let ordered_bits = if bits >> 63 == 0 { bits | 1 << 63 } else { !bits };
        ordered_bits & !index_mask | index as u64
    };
    let get_index = |word: u64| (word & index_mask) as usize;
    let mut words: Vec<u64> = (0..count).map(encode_word).collect();
    words.sort_unstable();
    for tie in words.chunk_by_mut(|left, right| left ^ right <= index_mask) {
        tie.sort_unstable_by(|&left, &right| {
            compare_elements(get_element(get_index(left)), get_element(get_index(right)))
        });
    }
    words.into_iter().map(get_index).collect()
}

/// Unordered elements with distinct members.
#[derive(Default)]
pub(crate) struct ElementBuffer {
    sorted_runs: Vec<Run>,
    open_run: Run,
}

impl ElementBuffer {
    #[inline]
    pub fn push(&mut self, member: &[u8], score: f64) {
        self.open_run.push((member, score));
        if self.open_run.len() == MAX_RUN_ELEMENTS || self.open_run.members.len() >= MAX_RUN_BYTES {
            self.sorted_runs.push(self.open_run.take_sorted());
        }
    }

    fn into_sorted_runs(mut self) -> Vec<Run> {
        self.sorted_runs.push(self.open_run.take_sorted());
        self.sorted_runs
    }
}

pub(crate) fn build_tree(key_hash: u64, buffers: Vec<ElementBuffer>) -> Tree {
    let runs = buffers.into_par_iter().flat_map_iter(ElementBuffer::into_sorted_runs).collect();
    let leaves = build_leaves(runs);
    let index = MemberIndex::build(key_hash, collect_references(key_hash, &leaves));
    Tree::from_leaves(leaves, index)
}

fn select_splitters(runs: &[Run]) -> Vec<Element<'_>> {
    let (mut samples, mut index) = (Vec::new(), 0);
    for run in runs {
        while index < run.len() {
            samples.push(run.get(index));
            index += SAMPLE_STRIDE;
        }
        index -= run.len();
    }
    samples.par_sort_unstable_by(|&left, &right| compare_elements(left, right));
    samples.into_iter().step_by(SAMPLES_PER_PARTITION).skip(1).collect()
}

fn build_leaves(runs: Vec<Run>) -> Vec<ThinBytes> {
    let splitters = select_splitters(&runs);
    let find_boundaries = |run: &Run| -> Vec<u32> {
        let find_boundary = |&splitter| {
            find_partition_point(run.len(), |index| {
                compare_elements(run.get(index), splitter).is_lt()
            })
        };
        let indexes = [0].into_iter().chain(splitters.iter().map(find_boundary)).chain([run.len()]);
        indexes.map(|index| index as u32).collect()
    };
    let boundaries: Vec<_> = runs.par_iter().map(find_boundaries).collect();
    let build_partition = |partition: usize| -> Vec<ThinBytes> {
        let mut elements = Vec::with_capacity(2 * SAMPLE_STRIDE * SAMPLES_PER_PARTITION);
        let mut max_member_length = 1;
        for (run, boundaries) in runs.iter().zip(&boundaries) {
            for index in boundaries[partition]..boundaries[partition + 1] {
                let (member, score) = run.get(index as usize);
                tercet_prefetch::prefetch_bytes(member.as_ptr(), 1);
                max_member_length = max_member_length.max(member.len());
                elements.push((member, score));
            }
        }
        let leaf_length =
            (MAX_LEAF_BYTES / max_member_length).clamp(1, MAX_LEAF_ELEMENTS * 13 / 16);
        let indexes = sort_indexes(elements.len(), |index| elements[index]);
        let build_leaf =
            |chunk: &[usize]| packed::build(chunk.iter().map(|&index| elements[index]));
        indexes.chunks(leaf_length).map(build_leaf).collect()
    };
    (0..splitters.len() + 1).into_par_iter().flat_map_iter(build_partition).collect()
}

fn collect_references(key_hash: u64, leaves: &[ThinBytes]) -> Vec<LeafReference> {
    let counts: Vec<_> = leaves.par_iter().map(|leaf| PackedSortedSet::new(leaf).len()).collect();
    // Filling in parallel spreads the page faults.
    let mut references: Vec<_> =
        rayon::iter::repeat_n(LeafReference::new(0, 0), counts.iter().sum()).collect();
    let mut remainder = &mut references[..];
    let take_slice =
        |count| remainder.split_off_mut(..count).expect("the counts sum to the length");
    let slices: Vec<_> = counts.into_iter().map(take_slice).collect();
    slices.into_par_iter().zip(leaves).enumerate().for_each(|(leaf_id, (slice, leaf))| {
        for (reference, (member, _)) in slice.iter_mut().zip(PackedSortedSet::new(leaf).iter()) {
            *reference = LeafReference::new(hash_member(key_hash, member), leaf_id as u32);
        }
    });
    references
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn built_tree_ranks_every_member_for_each_score_distribution() {
        let distributions: [fn(&mut SmallRng, u32) -> f64; 5] = [
            |random, _| random.random_range(-1e9..1e9),
            |random, _| [f64::NEG_INFINITY, -0.0, 0.0, f64::INFINITY][random.random_range(0..4)],
            |random, _| 1e15 + f64::from(random.random::<u16>()),
            |_, index| -f64::from(index),
            |_, _| 1.0,
        ];
        let mut random = SmallRng::seed_from_u64(1);
        for (draw_score, count) in distributions.into_iter().flat_map(|f| [(f, 3), (f, 80_000)]) {
            let members: Vec<_> = (0..count).map(|index: u32| index.to_string()).collect();
            let mut buffers: [ElementBuffer; 3] = Default::default();
            let mut expected = Vec::new();
            for (index, member) in (0..).zip(&members) {
                let score = draw_score(&mut random, index);
                buffers[random.random_range(0..2)].push(member.as_bytes(), score);
                expected.push((member.as_bytes(), score));
            }
            expected.sort_by(|&left, &right| compare_elements(left, right));

            let tree = build_tree(7, buffers.into());
            assert_eq!(tree.len(), expected.len());
            for (rank, (member, score)) in expected.into_iter().enumerate() {
                assert_eq!(tree.get_rank(member), Some((rank, score)));
            }
        }
    }
}
