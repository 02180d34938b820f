//! Divides a slot's snapshot into the effects of several calls.

use anyhow::Result;
use tercet_data::ValueView;
use tercet_data::effect::{
    Effect, EffectClass, EffectEncoder, KeyState, Opcode, decode_effects, encode_clear,
};
use tercet_data::stream::{StreamDelta, StreamId, encode_items};
use tercet_loader::is_marker;

/// A slot up to this size changes atomically.
const PART_BYTES: usize = 4 << 20;

/// Returns effects for the same value that only add to it. A stored key can be empty after some of its own,
/// and only a replacement may have a stream's chunks.
fn encode_additions(effects: &[Effect]) -> Result<Vec<u8>> {
    let (mut state, mut output) = (KeyState::default(), Vec::new());
    effects.iter().try_for_each(|&effect| state.apply_effect(effect))?;
    let mut encoder = EffectEncoder::new(&mut output, 0, effects[0].key);
    let Some((ValueView::Stream(stream), deadline_ms)) = state.get_value() else {
        state.encode_value(&mut encoder);
        return Ok(output);
    };
    encoder.put_empty_value(Opcode::PutStream, deadline_ms);
    let mut add_delta = |delta: &[u8]| encoder.append(Opcode::UpdateStream, None, &[], delta);
    for entry in stream.iter_from(StreamId::MIN) {
        let items = Vec::from_iter(entry.iter_fields().flat_map(|(name, value)| [name, value]));
        add_delta(&StreamDelta::Append { id: entry.id, items: &encode_items(&items) }.encode());
    }
    add_delta(&StreamDelta::SetMetadata(stream.get_metadata()).encode());
    stream.encode_clients_as_deltas(add_delta);
    Ok(output)
}

/// The first part clears the slot. No part leaves an empty collection, which a slot cannot hold.
pub fn divide_snapshot(effects: &[u8]) -> Result<Vec<Vec<u8>>> {
    let (mut parts, mut part) = (Vec::new(), Vec::new());
    encode_clear(&mut part);
    let mut add_effect = |effect: &Effect, may_start_part: bool| {
        if may_start_part && part.len() >= PART_BYTES {
            parts.push(std::mem::take(&mut part));
        }
        part.extend_from_slice(effect.encoded);
    };
    let (mut effects, mut key_effects) = (decode_effects(effects).peekable(), Vec::new());
    while let Some(effect) = effects.next().transpose()? {
        key_effects.push(effect);
        if effects.peek().is_some_and(|next| next.is_ok_and(|next| next.key == effect.key)) {
            continue;
        }
        if key_effects.len() > 1
            && key_effects.iter().map(|effect| effect.encoded.len()).sum::<usize>() > PART_BYTES
        {
            let mut follows_replacement = false;
            for effect in decode_effects(&encode_additions(&key_effects)?).flatten() {
                add_effect(&effect, !follows_replacement);
                follows_replacement = effect.class() == EffectClass::Replacement;
            }
        } else if !is_marker(effect.key) {
            key_effects
                .iter()
                .enumerate()
                .for_each(|(index, effect)| add_effect(effect, index == 0));
        }
        key_effects.clear();
    }
    parts.push(part);
    Ok(parts)
}
