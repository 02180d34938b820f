//! The merge operator of storage.

use super::{Effect, EffectError};

/// Reduces a sorted stream of one slot's effects to an equivalent, shorter, sorted stream.
pub struct Reducer {}

impl Reducer {
    /// `is_complete` states that no older effects exist, so deletes can be dropped.
    pub fn new(_is_complete: bool) -> Self {
        Self {}
    }

    /// Adds the next effect in `(sort_key, sequence)` order.
    pub fn push(
        &mut self,
        _effect: Effect<'_>,
        _sequence: u64,
        _emit: &mut impl FnMut(Effect<'_>),
    ) -> Result<(), EffectError> {
        todo!()
    }

    /// Emits the rest of the current key. The reducer can then be used for further keys.
    pub fn finish(&mut self, _emit: &mut impl FnMut(Effect<'_>)) -> Result<(), EffectError> {
        todo!()
    }
}
