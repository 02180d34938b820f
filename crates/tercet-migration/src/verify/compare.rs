//! Comparison of two versions of a key, independent of encoding and of unspecified order.

use tercet_data::json::{Collection, Item, Value};
use tercet_data::stream::{ConsumerGroup, Delivery, Stream, StreamId};
use tercet_rdb::{HashField, MAX_REDIS_FIELD_DEADLINE_MS, RdbValue};

use super::hyperloglog::are_sketches_equal;
use super::{CLOCK_TOLERANCE_MS, Direction};

/// A value and its key's deadline.
pub type Version = (RdbValue<'static>, Option<u64>);

pub struct Comparison {
    pub direction: Direction,
    /// Anything whose deadline is at most this may be absent from either side.
    pub expiry_time_ms: u64,
    pub ttl_tolerance_ms: u64,
}

impl Comparison {
    fn is_expired(&self, deadline_ms: Option<u64>) -> bool {
        deadline_ms.is_some_and(|deadline_ms| deadline_ms <= self.expiry_time_ms)
    }

    fn are_deadlines_equal(&self, peer_ms: Option<u64>, tercet_ms: Option<u64>) -> bool {
        match peer_ms.zip(tercet_ms) {
            Some((peer_ms, tercet_ms)) => peer_ms.abs_diff(tercet_ms) <= self.ttl_tolerance_ms,
            None => peer_ms == tercet_ms,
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
            RdbValue::String(_) | RdbValue::List(_) | RdbValue::Stream(_) | RdbValue::Json(_) => {}
        }
        (!self.is_expired(deadline_ms)).then_some((value, deadline_ms))
    }

    /// Describes the difference, if there is one.
    pub fn find_difference(
        &self,
        peer: Option<Version>,
        tercet: Option<Version>,
    ) -> Option<&'static str> {
        let [peer, tercet] = [peer, tercet].map(|version| self.normalize_version(version?));
        let (Some(peer), Some(tercet)) = (&peer, &tercet) else {
            return match self.direction.order_sides(peer.is_some(), tercet.is_some()) {
                (true, _) => Some("is missing from the target"),
                (_, true) => Some("is only in the target"),
                _ => None,
            };
        };
        if !self.are_values_equal(&peer.0, &tercet.0) {
            return Some("has a different value");
        }
        (!self.are_deadlines_equal(peer.1, tercet.1)).then_some("has a different TTL")
    }

    fn are_values_equal(&self, peer: &RdbValue, tercet: &RdbValue) -> bool {
        use RdbValue::{Hash, Json, List, Set, SortedSet, Stream, String};
        let are_fields_equal = |peer: &HashField, tercet: &HashField| {
            let [peer_ms, tercet_ms] = [peer, tercet]
                .map(|field| field.deadline_ms.min(Some(MAX_REDIS_FIELD_DEADLINE_MS)));
            (&peer.name, &peer.value) == (&tercet.name, &tercet.value)
                && self.are_deadlines_equal(peer_ms, tercet_ms)
        };
        match (peer, tercet) {
            (String(peer), String(tercet)) => peer == tercet || are_sketches_equal(peer, tercet),
            (List(peer), List(tercet)) | (Set(peer), Set(tercet)) => peer == tercet,
            (SortedSet(peer), SortedSet(tercet)) => peer == tercet,
            (Hash(peer), Hash(tercet)) => are_all_equal(peer, tercet, are_fields_equal),
            (Stream(peer), Stream(tercet)) => are_streams_equal(peer, tercet),
            (Json(peer), Json(tercet)) => are_documents_equal(peer.as_value(), tercet.as_value()),
            _ => false,
        }
    }
}

fn are_all_equal<I: IntoIterator>(
    peer: I,
    tercet: I,
    are_equal: impl Fn(I::Item, I::Item) -> bool,
) -> bool {
    let mut tercet = tercet.into_iter();
    peer.into_iter().all(|item| tercet.next().is_some_and(|other| are_equal(item, other)))
        && tercet.next().is_none()
}

/// Unlike `==`, it distinguishes 1 from 1.0, as JSON.GET and JSON.TYPE do.
fn are_documents_equal(peer: Value, tercet: Value) -> bool {
    // The sort is stable, and an array's elements have no names.
    fn sort_items(items: Collection<'_>) -> Vec<Item<'_>> {
        let mut items = Vec::from_iter(items.iter());
        items.sort_by_key(|item| item.name);
        items
    }
    peer.type_name() == tercet.type_name()
        && match peer.as_collection().zip(tercet.as_collection()) {
            Some((peer, tercet)) => {
                are_all_equal(sort_items(peer), sort_items(tercet), |left, right| {
                    left.name == right.name && are_documents_equal(left.value, right.value)
                })
            }
            None => peer == tercet,
        }
}

/// Redis does not replicate that a consumer has read its pending entries again, so it can be
/// some deliveries ahead, also after a round trip.
fn are_deliveries_equal(peer: Delivery, tercet: Delivery) -> bool {
    peer.count > tercet.count
        || peer.count == tercet.count && peer.time_ms.abs_diff(tercet.time_ms) <= CLOCK_TOLERANCE_MS
}

/// Leaves out what Redis itself does not replicate exactly: consumers' times, and read counts.
fn are_streams_equal(peer: &Stream, tercet: &Stream) -> bool {
    let are_groups_equal = |peer: &ConsumerGroup, tercet: &ConsumerGroup| {
        peer.position.last_delivered_id == tercet.position.last_delivered_id
            && are_all_equal(&peer.pending_entries, &tercet.pending_entries, |left, right| {
                left.0 == right.0
                    && left.1.consumer_name == right.1.consumer_name
                    && are_deliveries_equal(left.1.delivery, right.1.delivery)
            })
    };
    peer.get_metadata().last_id == tercet.get_metadata().last_id
        && are_all_equal(
            peer.iter_from(StreamId::MIN),
            tercet.iter_from(StreamId::MIN),
            |left, right| left.id == right.id && left.iter_fields().eq(right.iter_fields()),
        )
        && are_all_equal(peer.get_groups(), tercet.get_groups(), |left, right| {
            left.0 == right.0 && are_groups_equal(left.1, right.1)
        })
}

#[cfg(test)]
mod tests {
    use tercet_data::json::PackedValue;

    use super::*;

    #[test]
    fn documents_differ_by_the_type_of_a_number_but_not_by_the_order_of_members() {
        let comparison =
            Comparison { direction: Direction::Import, expiry_time_ms: 0, ttl_tolerance_ms: 0 };
        let parse =
            |text: &str| Some((RdbValue::Json(PackedValue::parse(text.as_bytes()).unwrap()), None));
        for (text, is_equal) in [
            (r#"{"b":[1,2.5],"a":300}"#, true),
            (r#"{"a":300.0,"b":[1,2.5]}"#, false),
            (r#"{"a":300,"b":[1.0,2.5]}"#, false),
            (r#"{"a":300,"b":[2.5,1]}"#, false),
            (r#"{"a":300,"c":[1,2.5]}"#, false),
        ] {
            let difference =
                comparison.find_difference(parse(r#"{"a":300,"b":[1,2.5]}"#), parse(text));
            assert_eq!(difference.is_none(), is_equal, "{text}");
        }
    }
}
