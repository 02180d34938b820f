//! Entry IDs.

/// The ID of a stream entry, written `milliseconds-sequence`.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct StreamId {
    pub milliseconds: u64,
    pub sequence: u64,
}

impl StreamId {
    pub const MIN: Self = Self { milliseconds: 0, sequence: 0 };
    pub const MAX: Self = Self { milliseconds: u64::MAX, sequence: u64::MAX };

    pub fn get_successor(self) -> Option<Self> {
        u128::from(self).checked_add(1).map(Self::from)
    }

    pub fn get_predecessor(self) -> Option<Self> {
        u128::from(self).checked_sub(1).map(Self::from)
    }
}

impl From<u128> for StreamId {
    fn from(value: u128) -> Self {
        Self { milliseconds: (value >> 64) as u64, sequence: value as u64 }
    }
}

impl From<StreamId> for u128 {
    fn from(id: StreamId) -> Self {
        Self::from(id.milliseconds) << 64 | Self::from(id.sequence)
    }
}
