//! Read access to one version of a sorted set.

use std::ops::Range;

use super::{Element, PackedSortedSet, Tree, compare_elements};
use crate::entry::{Entry, Payload};
use crate::hash_index::is_in_scanned_range;
use crate::table::versions::{SmallBytes, Undo};
use crate::value::{LargeValue, select_index};

/// How many elements of an older version an iterator reconstructs at a time.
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

    /// A function from a rank in the latest version to its element, which caches one leaf.
    #[inline]
    fn create_cursor(self) -> impl FnMut(usize) -> Element<'a> {
        let (mut leaf, mut first_rank) = (PackedSortedSet::default(), 0);
        move |rank| {
            if rank.wrapping_sub(first_rank) >= leaf.len() {
                (leaf, first_rank) = match self {
                    Self::Packed(bytes) => (PackedSortedSet::new(bytes), 0),
                    Self::Large(tree) => tree.find_leaf_by_rank(rank),
                };
            }
            leaf.get(rank - first_rank)
        }
    }
}

/// The net difference between the latest version and an older one. Both lists are sorted.
#[derive(Default)]
struct Overlay<'a> {
    /// The latest elements of the changed members.
    hidden: Vec<Element<'a>>,
    /// The older elements of the changed members.
    restored: Vec<Element<'a>>,
}

impl<'a> Overlay<'a> {
    /// The elements of the older version at `ranks`, which must be in bounds and not empty.
    fn read_range(&self, latest: Encoding<'a>, ranks: Range<usize>) -> Vec<Element<'a>> {
        // An element's older rank exceeds its latest rank by at most `restored.len()`.
        let first_rank = ranks.start.saturating_sub(self.restored.len());
        let mut elements = (first_rank..latest.len()).map(latest.create_cursor()).peekable();
        let first = elements.peek().copied().filter(|_| first_rank > 0);
        let [hidden_count, restored_count] = [&self.hidden, &self.restored].map(|list| {
            first.map_or(0, |first| {
                list.partition_point(|&other| compare_elements(other, first).is_lt())
            })
        });
        let mut hidden = self.hidden[hidden_count..].iter().peekable();
        let mut restored = self.restored[restored_count..].iter().copied().peekable();
        let mut unchanged = elements
            .filter(|element| {
                hidden.next_if(|other| other.1 == element.1 && other.0 == element.0).is_none()
            })
            .peekable();
        let merged = std::iter::from_fn(|| {
            let precedes = |&old: &Element<'a>| {
                unchanged.peek().is_none_or(|&next| compare_elements(old, next).is_lt())
            };
            restored.next_if(precedes).or_else(|| unchanged.next())
        });
        let mut window = Vec::with_capacity(ranks.len());
        window.extend(
            merged.skip(ranks.start + hidden_count - first_rank - restored_count).take(ranks.len()),
        );
        window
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

    fn build_overlay(self) -> Overlay<'a> {
        let mut undos: Vec<_> = self.iter_undos().collect();
        undos.sort_by_key(|undo| &undo.member);
        let mut overlay = Overlay::default();
        for changes in undos.chunk_by(|left, right| left.member == right.member) {
            let (first, last) = (changes[0], changes[changes.len() - 1]);
            overlay.restored.extend(first.old_score.map(|score| (&first.member[..], score)));
            overlay.hidden.extend(last.new_score.map(|score| (&last.member[..], score)));
        }
        for list in [&mut overlay.hidden, &mut overlay.restored] {
            list.sort_unstable_by(|&left, &right| compare_elements(left, right));
        }
        overlay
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
        let precedes =
            |score: f64| move |other: Element<'a>| compare_elements(other, (member, score)).is_lt();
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
        let (start, end, encoding) = (ranks.start, ranks.end.min(self.len()), self.encoding);
        let overlay = (!self.undo_log.is_empty()).then(|| self.build_overlay());
        let mut get_latest = encoding.create_cursor();
        let (mut window, mut window_start) = (Vec::new(), 0);
        (start..end).map(move |rank| {
            let Some(overlay) = &overlay else { return get_latest(rank) };
            if rank.wrapping_sub(window_start) >= window.len() {
                window_start = rank - (rank - start) % WINDOW_LENGTH;
                window = overlay
                    .read_range(encoding, window_start..end.min(window_start + WINDOW_LENGTH));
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
        let next_cursor = tree.scan(cursor, count, |(member, score)| {
            if self.find_undo(member).is_none() {
                visit(member, score);
            }
        });
        for (member, score) in self.build_overlay().restored {
            if is_in_scanned_range(tree.hash_member(member), cursor, next_cursor) {
                visit(member, score);
            }
        }
        next_cursor
    }
}
