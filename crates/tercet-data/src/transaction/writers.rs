//! Write handles for collections. An absent key acts as an empty collection. Dropping the handle
//! creates the key if it is new and not empty, and deletes it if it became empty.

use std::ops::Range;

use super::key_writer::KeyWriter;
use super::{ExpiryUpdate, KeyEvent, Lookup, Result, Transaction};
use crate::effect::{Opcode, PushBatch};
use crate::table::versions::{MAX_UNDO_COUNT, SmallBytes, Undo};
use crate::value::map::{self, FieldUndo};
use crate::value::sorted_set::{self, ScoreUndo};
use crate::value::{LargeValue, MAX_PACKED_COUNT, list};
use crate::{End, HashView, ListView, SetView, SortedSetView, ValueType};

macro_rules! define_writer {
    ($name:ident { $($field:ident: $field_type:ty),* }, $open:ident, $value_type:ident, $view:ident) => {
        pub struct $name<'a> {
            writer: KeyWriter<'a>,
            $($field: $field_type,)*
        }

        impl Transaction<'_> {
            #[inline]
            pub fn $open<'a>(&'a mut self, key: &'a [u8]) -> Result<$name<'a>> {
                let writer = self.open_writer(key, ValueType::$value_type)?;
                Ok($name { writer, $($field: <$field_type>::new(),)* })
            }
        }

        impl $name<'_> {
            #[inline]
            pub fn view(&self) -> $view<'_> {
                $view::new(self.writer.entry(), &[])
            }

            #[inline]
            pub fn len(&self) -> usize {
                self.view().len()
            }

            #[inline]
            pub fn is_empty(&self) -> bool {
                self.view().is_empty()
            }

            /// Whether the key was absent when this handle was opened.
            #[inline]
            pub fn is_new(&self) -> bool {
                self.writer.is_new()
            }
        }
    };
}

define_writer!(HashWriter {}, write_hash, Hash, HashView);
define_writer!(ListWriter { pushes: PushBatch }, write_list, List, ListView);
define_writer!(SetWriter {}, write_set, Set, SetView);
define_writer!(SortedSetWriter {}, write_sorted_set, SortedSet, SortedSetView);

/// Operations that hashes and sets share.
impl KeyWriter<'_> {
    /// Returns whether `field` is new. The caller logs the change.
    fn insert_field(&mut self, field: &[u8], value: &[u8], deadline_ms: Option<u64>) -> bool {
        let (key_hash, old_deadline_ms) =
            (self.key_hash(), HashView::new(self.entry(), &[]).get_deadline(field));
        let (is_new, old_pair) =
            map::insert(self.begin_change(), key_hash, field, value, deadline_ms);
        self.record_undo(|_| {
            Undo::Field(FieldUndo {
                field: SmallBytes::from_slice(field),
                old_pair,
                old_deadline_ms,
                is_removal: false,
            })
        });
        is_new
    }

    /// Gives a new key that will have about `field_count` fields its final encoding and size.
    fn reserve_fields(&mut self, field_count: usize) {
        if self.is_new() && field_count > MAX_PACKED_COUNT {
            let key_hash = self.key_hash();
            map::convert_to_large(self.begin_change(), key_hash).reserve(field_count);
        }
    }

    fn remove_field(&mut self, field: &[u8]) -> bool {
        let view = HashView::new(self.entry(), &[]);
        if view.get(field).is_none() {
            return false;
        }
        let old_deadline_ms = view.get_deadline(field);
        let old_pair = map::remove(self.begin_change(), field);
        self.record_undo(|_| {
            Undo::Field(FieldUndo {
                field: SmallBytes::from_slice(field),
                old_pair,
                old_deadline_ms,
                is_removal: true,
            })
        });
        self.log_removal(field);
        true
    }
}

impl Transaction<'_> {
    /// Removes up to `limit` fields of a hash whose deadlines have passed, and returns their number.
    /// A hash without other fields is deleted instead, in constant time.
    #[cold]
    pub(super) fn expire_fields(&mut self, lookup: Lookup<'_>, limit: usize) -> usize {
        let has_live_field = self.get_entry(lookup).is_some_and(|entry| self.has_live_field(entry));
        if has_live_field && limit == 0 {
            return 0;
        }
        let now_ms = self.now_ms;
        let mut context = self.borrow_context();
        context.record_event(KeyEvent::FieldsExpired, lookup.key);
        if !has_live_field {
            context.replace_key(lookup, None);
            context.record_event(KeyEvent::Emptied, lookup.key);
            return 0;
        }
        let mut writer = KeyWriter::new(context, lookup, ValueType::Hash);
        let mut count = 0;
        while count < limit
            && let Some(LargeValue::Map(map)) = writer.entry().as_large()
            && let Some((field, _)) =
                map.get_earliest_deadline().filter(|&(_, deadline_ms)| deadline_ms < now_ms)
        {
            writer.remove_field(&SmallBytes::from_slice(field));
            count += 1;
        }
        count
    }
}

impl HashWriter<'_> {
    /// Sets `field` and clears its deadline. Returns whether it is new.
    pub fn insert(&mut self, field: &[u8], value: &[u8]) -> bool {
        self.insert_with_expiry(field, value, ExpiryUpdate::Clear)
    }

    /// Like [`Self::insert`] for each pair, and faster for a new hash.
    pub fn insert_all<'a>(
        &mut self,
        pairs: impl ExactSizeIterator<Item = (&'a [u8], &'a [u8])> + Clone,
    ) {
        if !self.writer.is_untouched()
            || !map::packed::fill(self.writer.begin_change(), pairs.clone())
        {
            self.writer.reserve_fields(pairs.len());
            pairs.for_each(|(field, value)| _ = self.insert(field, value));
        }
    }

    /// Returns whether `field` is new. A field deadline must be less than 2^53.
    pub fn insert_with_expiry(&mut self, field: &[u8], value: &[u8], expiry: ExpiryUpdate) -> bool {
        let deadline_ms = expiry.resolve(|| self.view().get_deadline(field));
        self.writer.log(|encoder| encoder.set_field(field, value, deadline_ms));
        self.writer.insert_field(field, value, deadline_ms)
    }

    /// Returns whether `field` exists.
    pub fn set_deadline(&mut self, field: &[u8], deadline_ms: Option<u64>) -> bool {
        let Some(value) = self.view().get(field) else { return false };
        // Each effect has the value, and a command can name one field any number of times.
        if self.writer.has_logged() && self.view().get_deadline(field) == deadline_ms {
            return true;
        }
        let value = SmallBytes::from_slice(value);
        self.insert_with_expiry(
            field,
            &value,
            deadline_ms.map_or(ExpiryUpdate::Clear, ExpiryUpdate::At),
        );
        true
    }

    /// Returns whether `field` existed.
    pub fn remove(&mut self, field: &[u8]) -> bool {
        self.writer.remove_field(field)
    }
}

impl SetWriter<'_> {
    /// Returns whether `member` is new.
    pub fn insert(&mut self, member: &[u8]) -> bool {
        if self.view().contains(member) {
            return false;
        }
        self.writer.log(|encoder| encoder.add_member(member));
        self.writer.insert_field(member, &[], None)
    }

    /// Like [`Self::insert`] for each member, and faster for a new set. Returns how many are new.
    pub fn insert_all<'a>(
        &mut self,
        members: impl ExactSizeIterator<Item = &'a [u8]> + Clone,
    ) -> usize {
        if self.writer.is_untouched()
            && map::packed::fill_set(self.writer.begin_change(), members.clone())
        {
            return members.len();
        }
        self.writer.reserve_fields(members.len());
        if self.is_new() {
            return members.filter(|member| self.writer.insert_field(member, &[], None)).count();
        }
        members.filter(|member| self.insert(member)).count()
    }

    /// Returns whether `member` existed.
    pub fn remove(&mut self, member: &[u8]) -> bool {
        self.writer.remove_field(member)
    }
}

impl SortedSetWriter<'_> {
    /// Returns the old score.
    pub fn insert(&mut self, member: &[u8], score: f64) -> Option<f64> {
        self.update(member, |_| Some(score))
    }

    /// Like [`Self::insert`] for each element, and faster for a new set or many elements.
    pub fn insert_all(&mut self, elements: &[(impl AsRef<[u8]>, f64)]) {
        if self.writer.is_untouched()
            && sorted_set::fill_packed(self.writer.begin_change(), elements)
        {
            return;
        }
        for (index, (member, score)) in elements.iter().enumerate() {
            self.prefetch_ahead(&elements[index..]);
            self.insert(member.as_ref(), *score);
        }
    }

    /// Overlaps the cache misses of a loop that updates each of `remaining_elements` in turn.
    #[inline]
    pub fn prefetch_ahead(&self, remaining_elements: &[(impl AsRef<[u8]>, f64)]) {
        const DISTANCE: usize = 4;
        if let Some((member, _)) = remaining_elements.get(DISTANCE)
            && let Some(LargeValue::SortedSet(tree)) = self.writer.entry().as_large()
        {
            tree.prefetch_bucket(member.as_ref());
        }
    }

    /// Sets the score that `get_new_score` derives from the old score, and returns the old score.
    /// `None` or an equal score changes nothing. Panics on NaN.
    pub fn update(
        &mut self,
        member: &[u8],
        get_new_score: impl FnOnce(Option<f64>) -> Option<f64>,
    ) -> Option<f64> {
        let (mut old_score, mut new_score) = (None, None);
        let decide = |score: Option<f64>| {
            (old_score, new_score) =
                (score, get_new_score(score).filter(|&new_score| Some(new_score) != score));
            assert!(!new_score.is_some_and(f64::is_nan), "score is NaN");
            new_score
        };
        let key_hash = self.writer.key_hash();
        if self.writer.entry().is_large() {
            sorted_set::convert_to_large(self.writer.begin_change(), key_hash)
                .update(member, decide);
        } else if let Some(score) = decide(self.view().get_score(member)) {
            sorted_set::insert(self.writer.begin_change(), key_hash, member, score);
        }
        if let Some(score) = new_score {
            self.record_undo(member, old_score, new_score);
            self.writer.log(|encoder| encoder.set_score(member, score));
        }
        old_score
    }

    fn record_undo(&mut self, member: &[u8], old_score: Option<f64>, new_score: Option<f64>) {
        self.writer.record_undo(|_| {
            Undo::Score(ScoreUndo { member: SmallBytes::from_slice(member), old_score, new_score })
        });
    }

    /// Returns whether `member` existed.
    pub fn remove(&mut self, member: &[u8]) -> bool {
        let old_score = self.view().get_score(member);
        if old_score.is_some() {
            sorted_set::remove(self.writer.begin_change(), member);
            self.record_undo(member, old_score, None);
            self.writer.log_removal(member);
        }
        old_score.is_some()
    }

    /// Removes the members at `ranks`, which is clamped to the length.
    pub fn remove_range(&mut self, ranks: Range<usize>) {
        const BATCH_LENGTH: usize = 256;
        let mut end = ranks.end.min(self.len());
        while end > ranks.start {
            let elements = self.view().range(ranks.start..end).rev().take(BATCH_LENGTH);
            let members: Vec<_> =
                elements.map(|(member, _)| SmallBytes::from_slice(member)).collect();
            end -= members.len();
            for member in members {
                self.remove(&member);
            }
        }
    }
}

impl ListWriter<'_> {
    pub fn push(&mut self, end: End, element: &[u8]) {
        list::push(self.writer.begin_change(), end, element);
        self.writer.record_undo(|_| Undo::Push(end));
        self.writer.log(|encoder| self.pushes.push(encoder, end, element));
    }

    /// Removes up to `count` elements from `end`.
    pub fn pop(&mut self, end: End, count: usize) {
        let length = self.len();
        let count = count.min(length);
        if count == 0 {
            return;
        }
        if count > MAX_UNDO_COUNT {
            self.writer.record_undo(|_| Undo::Unavailable);
        } else {
            for offset in 0..count {
                let index = if end == End::Front { offset } else { length - 1 - offset };
                self.writer.record_undo(|entry| {
                    let element = ListView::new(entry, &[])
                        .get(index)
                        .expect("index is less than the length");
                    Undo::Pop(end, SmallBytes::from_slice(element))
                });
            }
        }
        list::remove_range(self.writer.begin_change(), end.get_range(count, length));
        self.flush_pushes();
        self.writer.log(|encoder| encoder.pop_elements(end, count, length - count));
    }

    /// Panics if `index` is out of bounds.
    pub fn set(&mut self, index: usize, element: &[u8]) {
        assert!(index < self.len(), "index {index} is out of bounds");
        list::set_element(self.writer.begin_change(), index, element);
        self.log_irreversible(Opcode::SetElement, &[index as u64], element);
    }

    /// Panics if `index` is greater than the length.
    pub fn insert(&mut self, index: usize, element: &[u8]) {
        assert!(index <= self.len(), "index {index} is out of bounds");
        list::insert(self.writer.begin_change(), index, element);
        self.log_irreversible(Opcode::InsertElement, &[index as u64], element);
    }

    /// Removes the `max_count` occurrences of `element` that are nearest to `from`, and returns
    /// how many there were.
    pub fn remove_matching(&mut self, element: &[u8], max_count: usize, from: End) -> usize {
        // Replaying a search takes time in proportion to the list, so only a removal of a large part
        // is logged as one.
        const MAX_SEARCHED_PER_REMOVAL: usize = 256;
        let max_index_count =
            list::MAX_SINGLE_REMOVAL_COUNT.max(self.len() / MAX_SEARCHED_PER_REMOVAL);
        let limit = max_count.min(max_index_count + 1);
        let mut indexes = list::find_matches(self.writer.entry(), element, limit, from);
        if indexes.len() > max_index_count {
            let count = list::remove_matches(self.writer.begin_change(), element, max_count, from);
            self.log_irreversible(Opcode::RemoveElements, &[count as u64, from as u64], element);
            return count;
        }
        // `begin_change` must not save a pre-image for a call that logs nothing.
        if !indexes.is_empty() {
            indexes.sort_unstable_by_key(|&index| std::cmp::Reverse(index));
            list::remove_indexes(self.writer.begin_change(), &indexes);
            self.log_irreversible(Opcode::RemoveIndexes, &indexes, &[]);
        }
        indexes.len()
    }

    /// Logs a change in the middle of the list, for which a large list has no undo record.
    fn log_irreversible(&mut self, opcode: Opcode, integers: &[u64], element: &[u8]) {
        self.writer.record_undo(|_| Undo::Unavailable);
        self.flush_pushes();
        self.writer.log(|encoder| encoder.append(opcode, None, integers, element));
    }

    fn flush_pushes(&mut self) {
        self.writer.log(|encoder| self.pushes.flush(encoder));
    }
}

impl Drop for ListWriter<'_> {
    fn drop(&mut self) {
        self.flush_pushes();
    }
}
