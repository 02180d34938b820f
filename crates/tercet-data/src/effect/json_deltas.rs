//! Drops the deltas of a document whose result a later one overwrites, as a hash's updates are dropped.

use ahash::RandomState;
use tercet_json::{DeltaTarget, Location};
use tercet_prefetch::{CACHE_LINE_BYTES, prefetch_bytes, prefetch_value};

use super::{EffectError, Opcode, decode_effects};

const PREFETCH_DISTANCE: usize = 8;

struct Delta<'a> {
    /// Empty once it is dropped.
    effect: &'a [u8],
    location: Location<'a>,
    is_scalar: bool,
    /// The number of earlier splices.
    splice_count: u32,
}

/// Appends to `output` those of one key's `effects` that its final value depends on.
///
/// A scalar has no descendants, so only an append to a string can need it before it is replaced. A
/// location with an index may name another value after any splice.
pub(super) fn copy_live_deltas(effects: &[u8], output: &mut Vec<u8>) -> Result<(), EffectError> {
    let (hasher, mut splice_count) = (RandomState::new(), 0);
    // The high half of a key is a location's hash, and the low half an index in `deltas`.
    let (mut deltas, mut sort_keys) = (Vec::new(), Vec::new());
    for effect in decode_effects(effects) {
        let effect = effect?;
        let body = Some(effect.body).filter(|_| effect.opcode == Opcode::UpdateJson);
        let target = body.and_then(DeltaTarget::decode).ok_or(effect.to_error())?;
        let mut location = Location::ROOT;
        if let DeltaTarget::Scalar(changed) | DeltaTarget::StringEnd(changed) = target {
            location = changed;
            sort_keys.push(hasher.hash_one(location) << u32::BITS | deltas.len() as u64);
        }
        let is_scalar = matches!(target, DeltaTarget::Scalar(_));
        deltas.push(Delta { effect: effect.encoded, location, is_scalar, splice_count });
        splice_count += u32::from(matches!(target, DeltaTarget::Elements));
    }
    // Unlike a hash table's, these cache misses are known in advance.
    sort_keys.sort_unstable();
    for (index, &key) in sort_keys.iter().enumerate() {
        let get_later = |distance| Some(&deltas[*sort_keys.get(index + distance)? as u32 as usize]);
        get_later(2 * PREFETCH_DISTANCE).into_iter().for_each(prefetch_value);
        if let Some(Delta { effect, .. }) = get_later(PREFETCH_DISTANCE) {
            prefetch_bytes(effect.as_ptr(), effect.len().min(2 * CACHE_LINE_BYTES));
        }
        // Storage computes each run twice, so the result must not depend on which hashes collide.
        let old = &deltas[key as u32 as usize];
        let is_overwritten = (sort_keys[index + 1..].iter())
            .take_while(|&later_key| later_key >> u32::BITS == key >> u32::BITS)
            .map(|&later_key| &deltas[later_key as u32 as usize])
            .find(|later| later.location == old.location)
            .is_some_and(|new| {
                new.is_scalar && (old.splice_count == new.splice_count || !old.location.has_index())
            });
        if old.is_scalar && is_overwritten {
            deltas[key as u32 as usize].effect = &[];
        }
    }
    deltas.iter().for_each(|delta| output.extend_from_slice(delta.effect));
    Ok(())
}
