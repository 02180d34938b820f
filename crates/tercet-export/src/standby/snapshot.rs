//! Divides a slot's snapshot into the effects of several calls.

use anyhow::Result;
use tercet_data::ValueView;
use tercet_data::effect::{Effect, EffectEncoder, KeyState, Opcode, decode_effects, encode_clear};
use tercet_data::stream::{StreamDelta, StreamId, encode_items};
use tercet_loader::is_marker;

/// A slot up to this size changes atomically.
pub const PART_BYTES: usize = 4 << 20;
/// Each effect repeats its key, so a string with a longer one is not divided.
const MAX_DIVIDED_KEY_BYTES: usize = 4096;

/// Returns effects for the same value that only add to it. A stored key can be empty after some of its own,
/// and only a replacement may have a stream's chunks.
fn encode_additions(effects: &[Effect]) -> Result<Vec<u8>> {
    let (mut state, mut output) = (KeyState::default(), Vec::new());
    effects.iter().try_for_each(|&effect| state.apply_effect(effect))?;
    let mut encoder = EffectEncoder::new(&mut output, 0, effects[0].key);
    let (stream, deadline_ms) = match state.get_value() {
        Some((ValueView::Stream(stream), deadline_ms)) => (stream, deadline_ms),
        Some((ValueView::String(bytes), deadline_ms))
            if effects[0].key.len() <= MAX_DIVIDED_KEY_BYTES =>
        {
            encoder.put_string(&[], deadline_ms);
            for (index, part) in bytes.chunks(PART_BYTES).enumerate() {
                encoder.append(Opcode::SetRange, None, &[(index * PART_BYTES) as u64], part);
            }
            return Ok(output);
        }
        _ => {
            state.encode_value(&mut encoder);
            return Ok(output);
        }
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

/// The first part clears the slot. No part leaves an empty collection, which a slot cannot hold. A part exceeds
/// [`PART_BYTES`] by more than a key only if one element or document does.
pub fn divide_snapshot(effects: &[u8]) -> Result<Vec<Vec<u8>>> {
    let (mut parts, mut part) = (Vec::new(), Vec::new());
    encode_clear(&mut part);
    let clear_length = part.len();
    let mut add_group = |group: &[Effect]| {
        if part.len() > clear_length && part.len() + measure_effects(group) > PART_BYTES {
            parts.push(std::mem::take(&mut part));
        }
        group.iter().for_each(|effect| part.extend_from_slice(effect.encoded));
    };
    let (mut effects, mut key_effects) = (decode_effects(effects).peekable(), Vec::new());
    while let Some(effect) = effects.next().transpose()? {
        if is_marker(effect.key) {
            continue;
        }
        key_effects.push(effect);
        if effects.peek().is_some_and(|next| next.is_ok_and(|next| next.key == effect.key)) {
            continue;
        }
        if measure_effects(&key_effects) > PART_BYTES {
            let additions = encode_additions(&key_effects)?;
            let mut additions = decode_effects(&additions).flatten();
            add_group(&Vec::from_iter(additions.by_ref().take(2)));
            additions.for_each(|effect| add_group(&[effect]));
        } else {
            add_group(&key_effects);
        }
        key_effects.clear();
    }
    parts.push(part);
    Ok(parts)
}

fn measure_effects(effects: &[Effect]) -> usize {
    effects.iter().map(|effect| effect.encoded.len()).sum()
}
