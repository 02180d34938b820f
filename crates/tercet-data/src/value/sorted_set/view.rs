//! Read access to one version of a sorted set.

use std::ops::Range;

use smallvec::SmallVec;

use super::{Element, PackedSortedSet, Tree, compare_elements, is_before};
use crate::End;
use crate::entry::{Entry, Payload};
use crate::hash_index::is_in_scanned_range;
use crate::table::versions::{SmallBytes, Undo};
use crate::value::{LargeValue, resume_member_scan, select_index};

/// How many elements of a range are located at a time.
const WINDOW_LENGTH: usize = 256;

/// One change to a member of a tree. `None` means that the member is absent.
pub(crate) struct ScoreUndo {
    pub member: SmallBytes,
    pub old_score: Option<f64>,
    pub new_score: Option<f64>,
}

#[derive(Clone, Copy)]
enum Encoding<'a> {
    Packed(&'a [u8]),
    Large(&'a Tree),
}

impl<'a> Encoding<'a> {
    #[inline]
    fn len(self) -> usize {
        match self {
            Self::Packed(bytes) => usize::from(bytes[0]),
            Self::Large(tree) => tree.len(),
        }
    }

    #[inline]
    fn prefetch_leaves(self, ranks: Range<usize>) {
        if let Self::Large(tree) = self {
            tree.prefetch_leaves(ranks);
        }
    }

    /// The leaf that contains `rank` in the latest version, from that rank on.
    #[inline]
    fn find_run(self, rank: usize) -> (PackedSortedSet<'a>, Range<usize>) {
        let (leaf, first_rank) = match self {
            Self::Packed(bytes) => (PackedSortedSet::new(bytes), 0),
            Self::Large(tree) => tree.find_leaf_by_rank(rank),
        };
        (leaf, rank - first_rank..leaf.len())
    }

    #[inline]
    fn get_element(self, rank: usize) -> Element<'a> {
        let (leaf, indexes) = self.find_run(rank);
        leaf.get(indexes.start)
    }

    /// A function from a rank in the latest version to its element, which caches one leaf.
    #[inline]
    fn create_cursor(self) -> impl FnMut(usize) -> Element<'a> {
        let (mut leaf, mut first_rank) = (PackedSortedSet::default(), 0);
        move |rank| {
            if rank.wrapping_sub(first_rank) >= leaf.len() {
                self.prefetch_leaves(rank..rank + 1);
                let indexes;
                (leaf, indexes) = self.find_run(rank);
                first_rank = rank - indexes.start;
            }
            leaf.get(rank - first_rank)
        }
    }
}

/// Collects a range of ranks from the ascending elements of a version.
struct Window<'a, 'b> {
    elements: &'b mut Vec<Element<'a>>,
    /// How many of the next elements precede the range.
    skip_count: usize,
    missing_count: usize,
}

impl<'a> Window<'a, '_> {
    /// Returns those of the next elements' `indexes` that are in the range.
    #[inline]
    fn take_indexes(&mut self, indexes: Range<usize>) -> Range<usize> {
        let skipped_count = self.skip_count.min(indexes.len());
        let count = self.missing_count.min(indexes.len() - skipped_count);
        self.skip_count -= skipped_count;
        self.missing_count -= count;
        indexes.start + skipped_count..indexes.start + skipped_count + count
    }

    #[inline]
    fn push_leaf(&mut self, leaf: PackedSortedSet<'a>, indexes: Range<usize>) {
        let indexes = self.take_indexes(indexes);
        leaf.append_range(indexes, self.elements);
    }

    #[inline]
    fn push_restored(&mut self, element: Element<'a>) {
        if !self.take_indexes(0..1).is_empty() {
            self.elements.push(element);
        }
    }
}

#[derive(Clone, Copy)]
pub struct SortedSetView<'a> {
    encoding: Encoding<'a>,
    undo_log: &'a [Undo],
}

impl<'a> SortedSetView<'a> {
    #[inline]
    pub(crate) fn new(entry: &'a Entry, undo_log: &'a [Undo]) -> Self {
        let encoding = match entry.payload() {
            Payload::Inline(bytes) => Encoding::Packed(bytes),
            Payload::Large(LargeValue::SortedSet(tree)) => Encoding::Large(tree),
            Payload::Large(_) => unreachable!("value is not a sorted set"),
        };
        Self { encoding, undo_log }
    }

    #[inline]
    fn iter_undos(self) -> impl Iterator<Item = &'a ScoreUndo> {
        self.undo_log.iter().filter_map(|undo| match undo {
            Undo::Score(undo) => Some(undo),
            _ => None,
        })
    }

    #[inline]
    fn find_undo(self, member: &[u8]) -> Option<&'a ScoreUndo> {
        self.iter_undos()
            .find(|undo| undo.member.last() == member.last() && *undo.member == *member)
    }

    /// Converts the number of latest elements that satisfy `predicate` to this version's number.
    /// The terms of successive changes to one member cancel, so no deduplication is needed.
    #[inline]
    fn revert_count(
        self,
        latest_count: usize,
        mut predicate: impl FnMut(Element<'a>) -> bool,
    ) -> usize {
        let changes = self.iter_undos().map(|undo| {
            let mut count = |score: Option<f64>| {
                isize::from(score.is_some_and(|score| predicate((&undo.member, score))))
            };
            count(undo.old_score) - count(undo.new_score)
        });
        latest_count.saturating_add_signed(changes.sum())
    }

    /// Sets `elements` to those of this version at `ranks`, which must be in bounds and not empty.
    fn read_window(self, ranks: Range<usize>, elements: &mut Vec<Element<'a>>) {
        // An element's rank differs from its latest rank by at most the number of changes.
        let (margin, latest_length) = (self.undo_log.len(), self.encoding.len());
        let mut latest_rank = ranks.start.saturating_sub(margin);
        self.encoding.prefetch_leaves(latest_rank..ranks.end + margin + 1);
        let get_bound = |rank| {
            let is_needed = margin > 0 && (1..latest_length).contains(&rank);
            is_needed.then(|| self.encoding.get_element(rank))
        };
        let (lower_bound, upper_bound) = (get_bound(latest_rank), get_bound(ranks.end + margin));

        // Changes below the bounds only shift ranks, and changes above them are irrelevant.
        // A weight of 1 restores an element, and -1 hides it.
        let mut skip_count = (ranks.start - latest_rank) as isize;
        let mut changes = SmallVec::<[(Element<'a>, isize); 32]>::new();
        for undo in self.iter_undos() {
            for (score, weight) in [(undo.old_score, 1), (undo.new_score, -1)] {
                let Some(element) = score.map(|score| (&undo.member[..], score)) else { continue };
                let is_below = lower_bound.is_some_and(|bound| is_before(element, bound));
                skip_count -= weight * isize::from(is_below);
                if is_below != upper_bound.is_none_or(|bound| is_before(element, bound)) {
                    changes.push((element, weight));
                }
            }
        }
        // The oldest change to an element tells whether this version has it.
        changes.sort_by(|left, right| compare_elements(left.0, right.0));
        changes.dedup_by_key(|change| change.0);
        let mut changes = changes.iter().peekable();

        elements.clear();
        let skip_count = skip_count.try_into().expect("margin covers the changes");
        let mut window = Window { elements, skip_count, missing_count: ranks.len() };
        while window.missing_count > 0 && latest_rank < latest_length {
            let (leaf, mut indexes) = self.encoding.find_run(latest_rank);
            latest_rank += indexes.len();
            let last = leaf.get(leaf.len() - 1);
            while let Some(&(element, weight)) = changes.next_if(|next| !is_before(last, next.0)) {
                let index = leaf.partition_point(|other| is_before(other, element));
                window.push_leaf(leaf, indexes.start..index);
                indexes.start = index + usize::from(leaf.get(index) == element);
                if weight == 1 {
                    window.push_restored(element);
                }
            }
            window.push_leaf(leaf, indexes);
        }
        changes.filter(|change| change.1 == 1).for_each(|change| window.push_restored(change.0));
        assert_eq!(window.missing_count, 0, "ranks {ranks:?} are out of bounds");
    }

    /// Visits the members and scores at `ranks`, which must be in bounds, in batches that start at
    /// `end`. It is faster than [`Self::range`].
    #[inline]
    pub fn visit_range(
        &self,
        mut ranks: Range<usize>,
        end: End,
        mut visit: impl FnMut(&[Element<'a>]),
    ) {
        let mut elements = Vec::with_capacity(ranks.len().min(WINDOW_LENGTH));
        while !ranks.is_empty() {
            let count = ranks.len().min(WINDOW_LENGTH);
            let part;
            (part, ranks) = match end {
                End::Front => (ranks.start..ranks.start + count, ranks.start + count..ranks.end),
                End::Back => (ranks.end - count..ranks.end, ranks.start..ranks.end - count),
            };
            self.read_window(part, &mut elements);
            if end == End::Back {
                elements.reverse();
            }
            visit(&elements);
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.revert_count(self.encoding.len(), |_| true)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    pub fn get_score(&self, member: &[u8]) -> Option<f64> {
        match self.encoding {
            Encoding::Packed(_) => Some(self.get_rank(member)?.1),
            Encoding::Large(tree) => {
                self.find_undo(member).map_or_else(|| tree.get_score(member), |undo| undo.old_score)
            }
        }
    }

    /// The ascending rank and the score of `member`.
    pub fn get_rank(&self, member: &[u8]) -> Option<(usize, f64)> {
        let tree = match self.encoding {
            Encoding::Large(tree) => tree,
            Encoding::Packed(bytes) => {
                let set = PackedSortedSet::new(bytes);
                return set.find(member).map(|index| (index, set.get_score(index)));
            }
        };
        let precedes = |score: f64| move |other: Element<'a>| is_before(other, (member, score));
        let (latest_rank, score) = match self.find_undo(member) {
            Some(undo) => {
                undo.old_score.map(|score| (tree.partition_point(precedes(score)), score))?
            }
            None => tree.get_rank(member)?,
        };
        Some((self.revert_count(latest_rank, precedes(score)), score))
    }

    /// The rank of the first element for which `predicate(score, member)` is false. `predicate`
    /// must be monotonic in (score, member) order, and may be called on elements that are absent.
    pub fn partition_point(&self, mut predicate: impl FnMut(f64, &[u8]) -> bool) -> usize {
        let mut predicate = |(member, score): Element<'a>| predicate(score, member);
        match self.encoding {
            Encoding::Packed(bytes) => PackedSortedSet::new(bytes).partition_point(predicate),
            Encoding::Large(tree) => {
                self.revert_count(tree.partition_point(&mut predicate), predicate).min(self.len())
            }
        }
    }

    pub fn iter(
        &self,
    ) -> impl DoubleEndedIterator<Item = Element<'a>> + ExactSizeIterator + use<'a> {
        self.range(0..usize::MAX)
    }

    /// The members and scores at `ranks`, which is clamped to the length.
    pub fn range(
        &self,
        ranks: Range<usize>,
    ) -> impl DoubleEndedIterator<Item = Element<'a>> + ExactSizeIterator + use<'a> {
        let (start, end, view) = (ranks.start, ranks.end.min(self.len()), *self);
        let mut get_latest = self.encoding.create_cursor();
        let (mut window, mut window_start) = (Vec::new(), 0);
        (start..end).map(move |rank| {
            if view.undo_log.is_empty() {
                return get_latest(rank);
            }
            if rank.wrapping_sub(window_start) >= window.len() {
                window_start = rank - (rank - start) % WINDOW_LENGTH;
                let ranks = window_start..end.min(window_start + WINDOW_LENGTH);
                view.read_window(ranks, &mut window);
            }
            window[rank - window_start]
        })
    }

    /// Selects a member and its score. Panics if the sorted set is empty.
    pub fn get_random(&self, random: &mut impl FnMut() -> u64) -> Element<'a> {
        let rank = select_index(random(), self.len());
        self.range(rank..rank + 1).next().expect("rank is less than the length")
    }

    /// Visits about `count` members from `cursor` on. Returns the next cursor, or 0 at the end.
    pub fn scan(&self, cursor: u64, count: usize, mut visit: impl FnMut(&'a [u8], f64)) -> u64 {
        let Encoding::Large(tree) = self.encoding else {
            self.iter().for_each(|(member, score)| visit(member, score));
            return 0;
        };
        resume_member_scan(tree.hash_member(&[]), cursor, |cursor| {
            let next_cursor = tree.scan(cursor, count, |(member, score)| {
                if self.find_undo(member).is_none() {
                    visit(member, score);
                }
            });
            for undo in self.iter_undos() {
                if let Some(score) = undo.old_score
                    && is_in_scanned_range(tree.hash_member(&undo.member), cursor, next_cursor)
                    && self.find_undo(&undo.member).is_some_and(|oldest| std::ptr::eq(oldest, undo))
                {
                    visit(&undo.member, score);
                }
            }
            next_cursor
        })
    }
}
