//! Comparison of two versions of a key, independent of encoding and of unspecified order.

use tercet_data::stream::{ConsumerGroup, Delivery, Stream, StreamId};
use tercet_rdb::{HashField, RdbValue};

use super::CLOCK_TOLERANCE_MS;

/// A value and its key's deadline.
pub type Version = (RdbValue<'static>, Option<u64>);

pub struct Comparison {
    /// Anything whose deadline is at most this may be absent from either side.
    pub expiry_time_ms: u64,
    pub ttl_tolerance_ms: u64,
}

impl Comparison {
    fn is_expired(&self, deadline_ms: Option<u64>) -> bool {
        deadline_ms.is_some_and(|deadline_ms| deadline_ms <= self.expiry_time_ms)
    }

    fn are_deadlines_equal(&self, source_ms: Option<u64>, target_ms: Option<u64>) -> bool {
        match source_ms.zip(target_ms) {
            Some((source_ms, target_ms)) => source_ms.abs_diff(target_ms) <= self.ttl_tolerance_ms,
            None => source_ms == target_ms,
        }
    }

    /// Removes what has expired, and sorts the rest.
    fn normalize_version(&self, (mut value, deadline_ms): Version) -> Option<Version> {
        match &mut value {
            RdbValue::Set(members) => members.sort_unstable(),
            RdbValue::SortedSet(entries) => {
                entries.sort_unstable_by(|left, right| left.0.cmp(&right.0))
            }
            RdbValue::Hash(fields) => {
                fields.retain(|field| !self.is_expired(field.deadline_ms));
                fields.sort_unstable_by(|left, right| left.name.cmp(&right.name));
                fields.first()?;
            }
            RdbValue::String(_) | RdbValue::List(_) | RdbValue::Stream(_) => {}
        }
        (!self.is_expired(deadline_ms)).then_some((value, deadline_ms))
    }

    /// Describes the difference, if there is one.
    pub fn find_difference(
        &self,
        source: Option<Version>,
        target: Option<Version>,
    ) -> Option<&'static str> {
        match [source, target].map(|version| self.normalize_version(version?)) {
            [None, None] => None,
            [Some(_), None] => Some("is missing from the target"),
            [None, Some(_)] => Some("is only in the target"),
            [Some(source), Some(target)] if !self.are_values_equal(&source.0, &target.0) => {
                Some("has a different value")
            }
            [Some(source), Some(target)] => {
                (!self.are_deadlines_equal(source.1, target.1)).then_some("has a different TTL")
            }
        }
    }

    fn are_values_equal(&self, source: &RdbValue, target: &RdbValue) -> bool {
        use RdbValue::{Hash, List, Set, SortedSet, Stream, String};
        let are_fields_equal = |source: &HashField, target: &HashField| {
            (&source.name, &source.value) == (&target.name, &target.value)
                && self.are_deadlines_equal(source.deadline_ms, target.deadline_ms)
        };
        match (source, target) {
            (String(source), String(target)) => source == target,
            (List(source), List(target)) | (Set(source), Set(target)) => source == target,
            (SortedSet(source), SortedSet(target)) => source == target,
            (Hash(source), Hash(target)) => are_all_equal(source, target, are_fields_equal),
            (Stream(source), Stream(target)) => are_streams_equal(source, target),
            _ => false,
        }
    }
}

fn are_all_equal<I: IntoIterator>(
    source: I,
    target: I,
    are_equal: impl Fn(I::Item, I::Item) -> bool,
) -> bool {
    let mut target = target.into_iter();
    source.into_iter().all(|item| target.next().is_some_and(|other| are_equal(item, other)))
        && target.next().is_none()
}

/// Redis does not replicate that a consumer has read its pending entries again, so the source can be
/// some deliveries ahead.
fn are_deliveries_equal(source: Delivery, target: Delivery) -> bool {
    source.count > target.count
        || source.count == target.count
            && source.time_ms.abs_diff(target.time_ms) <= CLOCK_TOLERANCE_MS
}

/// Leaves out what Redis itself does not replicate exactly: consumers' times, and read counts.
fn are_streams_equal(source: &Stream, target: &Stream) -> bool {
    let are_groups_equal = |source: &ConsumerGroup, target: &ConsumerGroup| {
        source.position.last_delivered_id == target.position.last_delivered_id
            && are_all_equal(&source.pending_entries, &target.pending_entries, |left, right| {
                left.0 == right.0
                    && left.1.consumer_name == right.1.consumer_name
                    && are_deliveries_equal(left.1.delivery, right.1.delivery)
            })
    };
    source.get_metadata().last_id == target.get_metadata().last_id
        && are_all_equal(
            source.iter_from(StreamId::MIN),
            target.iter_from(StreamId::MIN),
            |left, right| left.id == right.id && left.iter_fields().eq(right.iter_fields()),
        )
        && are_all_equal(source.get_groups(), target.get_groups(), |left, right| {
            left.0 == right.0 && are_groups_equal(left.1, right.1)
        })
}
