//! Decoded values, and their conversion from and to a slot's table.

use std::borrow::Cow;

use tercet_data::json::PackedValue;
use tercet_data::stream::Stream;
use tercet_data::{AccessError, End, ExpiryUpdate, Transaction, ValueView};

use crate::Bytes;

/// The latest deadline that a hash field can have. [`RdbValue::store`] clamps later ones.
pub const MAX_FIELD_DEADLINE_MS: u64 = (1 << 53) - 1;
/// The latest that Redis accepts, which is in the year 4199.
pub const MAX_REDIS_FIELD_DEADLINE_MS: u64 = (1 << 46) - 1;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HashField<'a> {
    pub name: Bytes<'a>,
    pub value: Bytes<'a>,
    pub deadline_ms: Option<u64>,
}

/// A value, independent of its RDB encoding.
#[derive(Clone, Debug)]
pub enum RdbValue<'a> {
    String(Bytes<'a>),
    List(Vec<Bytes<'a>>),
    Set(Vec<Bytes<'a>>),
    SortedSet(Vec<(Bytes<'a>, f64)>),
    Hash(Vec<HashField<'a>>),
    Stream(Cow<'a, Stream>),
    Json(PackedValue),
}

impl<'a> From<ValueView<'a>> for RdbValue<'a> {
    fn from(view: ValueView<'a>) -> Self {
        match view {
            ValueView::String(bytes) => Self::String(bytes.into()),
            ValueView::List(list) => Self::List(list.iter().map(Bytes::from).collect()),
            ValueView::Set(set) => Self::Set(set.iter().map(Bytes::from).collect()),
            ValueView::SortedSet(set) => {
                Self::SortedSet(set.iter().map(|(member, score)| (member.into(), score)).collect())
            }
            ValueView::Hash(hash) => {
                let fields = hash.iter().map(|(name, value)| HashField {
                    name: name.into(),
                    value: value.into(),
                    deadline_ms: hash.get_deadline(name),
                });
                Self::Hash(fields.collect())
            }
            ValueView::Stream(stream) => Self::Stream(Cow::Borrowed(stream)),
            ValueView::Json(view) => Self::Json(view.to_packed()),
        }
    }
}

impl RdbValue<'_> {
    /// Replaces `key` with this value and no deadline. Expired hash fields are left out.
    pub fn store(&self, transaction: &mut Transaction, key: &[u8]) -> Result<(), AccessError> {
        transaction.delete(key)?;
        match self {
            Self::String(bytes) => transaction.set_string(key, bytes, ExpiryUpdate::Clear)?,
            Self::List(elements) => {
                let mut list = transaction.write_list(key)?;
                elements.iter().for_each(|element| list.push(End::Back, element));
            }
            Self::Set(members) => {
                transaction.write_set(key)?.insert_all(members.iter().map(Bytes::as_ref));
            }
            Self::SortedSet(entries) => transaction.write_sorted_set(key)?.insert_all(entries),
            Self::Hash(fields) if fields.iter().all(|field| field.deadline_ms.is_none()) => {
                let pairs = fields.iter().map(|field| (&*field.name, &*field.value));
                transaction.write_hash(key)?.insert_all(pairs);
            }
            Self::Hash(fields) => {
                let now_ms = transaction.now_ms();
                let mut hash = transaction.write_hash(key)?;
                for HashField { name, value, deadline_ms } in fields {
                    let deadline_ms = deadline_ms.min(&Some(MAX_FIELD_DEADLINE_MS));
                    if deadline_ms.is_none_or(|deadline_ms| deadline_ms > now_ms) {
                        hash.insert_with_expiry(
                            name,
                            value,
                            deadline_ms.map_or(ExpiryUpdate::Clear, ExpiryUpdate::At),
                        );
                    }
                }
            }
            Self::Json(document) => transaction.set_json(key, document)?,
            Self::Stream(stream) => stream.encode_as_deltas(|delta| {
                transaction
                    .apply_stream_delta(key, delta)
                    .expect("a deleted key is resident and has no type");
            }),
        }
        Ok(())
    }
}
