//! Recognizes the entries that feeds append. Two feeds into streams of their own cluster would
//! otherwise copy each other's entries forever.

use std::collections::BTreeSet;

use bytes::Bytes;
use tercet_data::effect::{Change, Effect, decode_effects};
use tercet_data::stream::{Stream, StreamDelta};

use super::stream::parse_state_key;

/// Removes each entry that has a feed's form, if `effects` also change the state of its stream's feed.
/// Any client can change such a state, and a standby merges records, so every other effect stays.
pub fn remove_feed_entries(effects: &Bytes) -> Bytes {
    let state_effects = decode_effects(effects).flatten().filter(|effect| effect.member.is_some());
    let streams =
        BTreeSet::from_iter(state_effects.filter_map(|effect| parse_state_key(effect.key)));
    if streams.is_empty() {
        return effects.clone();
    }
    let mut kept = Vec::new();
    for effect in decode_effects(effects) {
        // The formatter reports the error.
        let Ok(effect) = effect else { return effects.clone() };
        if !streams.contains(effect.key) || !is_feed_entry(effect) {
            kept.extend_from_slice(effect.encoded);
        }
    }
    kept.into()
}

fn is_feed_entry(effect: Effect) -> bool {
    let Ok(Change::UpdateStream(delta @ StreamDelta::Append { id, .. })) = effect.decode_change()
    else {
        return false;
    };
    let mut stream = Stream::default();
    stream.apply(&delta).and_then(|()| stream.get_entry(id)).is_some_and(|entry| {
        matches!(Vec::from_iter(entry.iter_fields())[..],
            [(b"change", line)] if line.starts_with(b"{\"slot\":"))
    })
}
