use serde::{Deserialize, Serialize};
use tercet_data::effect::Effect;
use tercet_log::HashRange;

/// A part of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Selection<'a> {
    /// The keys whose hash is in the range.
    Range(HashRange),
    /// One key's key-level effects, and its members whose hash is in `member_range`.
    Key { key_hash: u64, key: &'a [u8], member_range: HashRange },
}

impl Selection<'_> {
    pub const ALL: Self = Self::Range(HashRange::ALL);

    pub(crate) fn key_range(&self) -> HashRange {
        match *self {
            Self::Range(range) => range,
            Self::Key { key_hash, .. } => HashRange { first: key_hash, last: key_hash },
        }
    }

    pub(crate) fn member_range(&self) -> HashRange {
        match *self {
            Self::Range(_) => HashRange::ALL,
            Self::Key { member_range, .. } => member_range,
        }
    }

    #[inline]
    pub(crate) fn contains(&self, effect: &Effect<'_>) -> bool {
        match *self {
            Self::Range(range) => range.contains(effect.key_hash),
            Self::Key { key_hash, key, member_range } => {
                effect.key_hash == key_hash
                    && effect.key == key
                    && effect.member_hash().is_none_or(|hash| member_range.contains(hash))
            }
        }
    }
}

/// The fixed-size form of a sort key that indexes use. The two orders differ only if hashes collide.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct IndexKey {
    pub key_hash: u64,
    /// 0 for a key-level effect.
    pub member_hash: u64,
}

impl IndexKey {
    pub fn new(key_hash: u64, member_hash: u64) -> Self {
        Self { key_hash, member_hash }
    }

    #[inline]
    pub fn from_effect(effect: &Effect<'_>) -> Self {
        Self::new(effect.key_hash, effect.member_hash().unwrap_or(0))
    }
}
