//! One key, rebuilt from its effects without a table.

use super::apply::apply_effect;
use super::{Effect, EffectEncoder, EffectError, decode_effects};
use crate::ValueView;
use crate::entry::Entry;

/// Starts as an absent key. Nothing expires.
#[derive(Default)]
pub struct KeyState(Option<Entry>);

impl KeyState {
    pub fn apply_effect(&mut self, effect: Effect<'_>) -> Result<(), EffectError> {
        apply_effect(&mut self.0, effect)
    }

    /// Appends a replacement, and then only effects that add to it. An absent key has none.
    pub fn encode_value(&self, encoder: &mut EffectEncoder<'_>) {
        self.0.iter().for_each(|entry| encoder.put_entry(entry));
    }

    /// Returns the value and the deadline, unless the key is absent.
    pub fn get_value(&self) -> Option<(ValueView<'_>, Option<u64>)> {
        self.0.as_ref().map(|entry| (entry.view(&[]), entry.deadline_ms()))
    }
}

/// Returns the string that `effects` leave in an absent `key`.
pub fn find_string(effects: &[u8], key: &[u8]) -> Option<Vec<u8>> {
    let mut state = KeyState::default();
    for effect in decode_effects(effects).flatten().filter(|effect| effect.key == key) {
        state.apply_effect(effect).ok()?;
    }
    let (ValueView::String(value), _) = state.get_value()? else { return None };
    Some(value.to_vec())
}
