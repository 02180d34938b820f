//! Read access to one version of a hash or set.

use either::Either;

use super::large::{LargeMap, split_pair};
use super::packed;
use crate::entry::{Entry, Payload};
use crate::hash_index::is_in_scanned_range;
use crate::hash_member;
use crate::table::versions::{SmallBytes, Undo};
use crate::thin_bytes::ThinBytes;
use crate::value::{LargeValue, resume_member_scan, select_index};

type Pair<'a> = (&'a [u8], &'a [u8]);

/// The state of one field of a large map before a change.
pub(crate) struct FieldUndo {
    pub field: SmallBytes,
    pub old_pair: Option<ThinBytes>,
    pub old_deadline_ms: Option<u64>,
    pub is_removal: bool,
}

impl FieldUndo {
    fn get_old_pair(&self) -> Option<Pair<'_>> {
        self.old_pair.as_ref().map(split_pair)
    }
}

/// The oldest undo record of each changed field, sorted by field.
#[derive(Clone)]
struct Overlay<'a>(Vec<&'a FieldUndo>);

impl<'a> Overlay<'a> {
    #[inline]
    fn contains(&self, field: &[u8]) -> bool {
        !self.0.is_empty() && self.0.binary_search_by(|undo| undo.field[..].cmp(field)).is_ok()
    }

    fn into_old_pairs(self) -> impl Iterator<Item = Pair<'a>> {
        self.0.into_iter().filter_map(FieldUndo::get_old_pair)
    }
}

#[derive(Clone, Copy)]
enum Encoding<'a> {
    Packed(&'a [u8]),
    Large(&'a LargeMap),
}

#[derive(Clone, Copy)]
pub struct HashView<'a> {
    encoding: Encoding<'a>,
    undo_log: &'a [Undo],
}

impl<'a> HashView<'a> {
    #[inline]
    pub(crate) fn new(entry: &'a Entry, undo_log: &'a [Undo]) -> Self {
        let encoding = match entry.payload() {
            Payload::Inline(bytes) => Encoding::Packed(bytes),
            Payload::Large(LargeValue::Map(map)) => Encoding::Large(map),
            Payload::Large(_) => unreachable!("value is not a map"),
        };
        Self { encoding, undo_log }
    }

    fn iter_undos(self) -> impl Iterator<Item = &'a FieldUndo> {
        self.undo_log.iter().filter_map(|undo| match undo {
            Undo::Field(undo) => Some(undo),
            _ => None,
        })
    }

    fn find_undo(self, field: &[u8]) -> Option<&'a FieldUndo> {
        self.iter_undos().find(|undo| *undo.field == *field)
    }

    fn build_overlay(self) -> Overlay<'a> {
        let mut undos: Vec<_> = self.iter_undos().collect();
        undos.sort_by_key(|undo| &undo.field);
        undos.dedup_by_key(|undo| &undo.field);
        Overlay(undos)
    }

    #[inline]
    pub fn len(&self) -> usize {
        match self.encoding {
            Encoding::Packed(bytes) => usize::from(bytes[0]),
            Encoding::Large(map) => {
                let get_change = |undo: &FieldUndo| {
                    isize::from(undo.old_pair.is_some()) - isize::from(!undo.is_removal)
                };
                map.pairs.len().strict_add_signed(self.iter_undos().map(get_change).sum())
            }
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    pub fn get(&self, field: &[u8]) -> Option<&'a [u8]> {
        match self.encoding {
            Encoding::Packed(bytes) => Some(packed::find(bytes, field)?.1),
            Encoding::Large(map) => match self.find_undo(field) {
                Some(undo) => Some(undo.get_old_pair()?.1),
                None => map.get(field),
            },
        }
    }

    /// `None` if the field is absent or does not expire.
    pub fn get_deadline(&self, field: &[u8]) -> Option<u64> {
        let Encoding::Large(map) = self.encoding else { return None };
        self.find_undo(field).map_or_else(|| map.get_deadline(field), |undo| undo.old_deadline_ms)
    }

    /// Fields and values. A packed hash yields them in insertion order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Pair<'a>> + use<'a> {
        match self.encoding {
            Encoding::Packed(bytes) => Either::Left(packed::Pairs::new(bytes)),
            Encoding::Large(map) => {
                let overlay = self.build_overlay();
                let old_pairs = overlay.clone().into_old_pairs();
                let pairs = map.pairs.iter().map(split_pair);
                Either::Right(
                    pairs.filter(move |(field, _)| !overlay.contains(field)).chain(old_pairs),
                )
            }
        }
    }

    /// Selects a field and its value. Panics if the hash is empty.
    pub fn get_random(&self, random: &mut impl FnMut() -> u64) -> Pair<'a> {
        let index = select_index(random(), self.len());
        let Encoding::Large(map) = self.encoding else {
            return self.iter().nth(index).expect("index is less than the length");
        };
        let overlay = self.build_overlay();
        if let Some(pair) = overlay.clone().into_old_pairs().nth(index) {
            return pair;
        }
        let seed = random();
        let samples = (0..).map_while(|attempt| map.pairs.get_random(seed.wrapping_add(attempt)));
        samples
            .map(split_pair)
            .find(|(field, _)| !overlay.contains(field))
            .expect("an unchanged field exists")
    }

    /// Visits about `count` fields from `cursor` on. Returns the next cursor, or 0 at the end.
    pub fn scan(
        &self,
        cursor: u64,
        count: usize,
        mut visit: impl FnMut(&'a [u8], &'a [u8]),
    ) -> u64 {
        let Encoding::Large(map) = self.encoding else {
            self.iter().for_each(|(field, value)| visit(field, value));
            return 0;
        };
        let overlay = self.build_overlay();
        resume_member_scan(map.key_hash, cursor, |cursor| {
            let next_cursor = map.pairs.scan(cursor, count, |pair, _| {
                let (field, value) = split_pair(pair);
                if !overlay.contains(field) {
                    visit(field, value);
                }
            });
            for (field, value) in overlay.into_old_pairs() {
                if is_in_scanned_range(hash_member(map.key_hash, field), cursor, next_cursor) {
                    visit(field, value);
                }
            }
            next_cursor
        })
    }
}

#[derive(Clone, Copy)]
pub struct SetView<'a>(HashView<'a>);

impl<'a> SetView<'a> {
    #[inline]
    pub(crate) fn new(entry: &'a Entry, undo_log: &'a [Undo]) -> Self {
        Self(HashView::new(entry, undo_log))
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn contains(&self, member: &[u8]) -> bool {
        self.0.get(member).is_some()
    }

    /// Returns [`Self::contains`] as a function that is fast for about `lookup_count` calls.
    pub fn prepare_lookups(self, lookup_count: usize) -> impl Fn(&[u8]) -> bool + use<'a> {
        const MIN_INDEXED_COUNT: usize = 8;
        let index = match self.0.encoding {
            Encoding::Packed(bytes) if lookup_count.min(self.len()) >= MIN_INDEXED_COUNT => {
                packed::FieldIndex::new(bytes)
            }
            _ => None,
        };
        move |member| {
            index.as_ref().map_or_else(|| self.contains(member), |index| index.contains(member))
        }
    }

    /// Keeps the `candidates` whose membership equals `is_member`.
    pub fn filter_candidates(&self, candidates: &mut Vec<&[u8]>, is_member: bool) {
        match (self.0.encoding, self.0.undo_log) {
            (Encoding::Large(map), []) => map.filter_fields(candidates, is_member),
            _ => {
                let contains = self.prepare_lookups(candidates.len());
                candidates.retain(|candidate| contains(candidate) == is_member);
            }
        }
    }

    /// A packed set yields integers in numeric order, and other members in insertion order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        self.0.iter().map(|(member, _)| member)
    }

    /// Selects a member. Panics if the set is empty.
    pub fn get_random(&self, random: &mut impl FnMut() -> u64) -> &'a [u8] {
        self.0.get_random(random).0
    }

    /// See [`HashView::scan`].
    pub fn scan(&self, cursor: u64, count: usize, mut visit: impl FnMut(&'a [u8])) -> u64 {
        self.0.scan(cursor, count, |member, _| visit(member))
    }
}
