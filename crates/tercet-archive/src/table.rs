//! Slots that are rebuilt in memory from their effects.

use anyhow::Result;
use tercet_data::SlotTable;
use tercet_data::effect::{Effect, decode_effects, find_string};
use tercet_loader::{format_export_marker_key, is_marker};
use tercet_log::Slot;
use tercet_rdb::RdbValue;

/// The key is hashed again, because a reader does not have its cluster's secret hash seed.
pub fn apply_effect(table: &mut SlotTable, effect: Effect) -> Result<()> {
    table.apply_effect(Effect { key_hash: table.hasher().hash_key(effect.key), ..effect })?;
    Ok(())
}

pub fn apply_effects(table: &mut SlotTable, effects: &[u8]) -> Result<()> {
    decode_effects(effects).try_for_each(|effect| apply_effect(table, effect?))?;
    drop(table.take_garbage());
    Ok(())
}

/// Returns the value that `effects` give to the marker key of a standby's `slot`.
pub fn find_export_marker(slot: Slot, effects: &[u8]) -> Option<Vec<u8>> {
    decode_effects(effects).flatten().find(|effect| is_marker(effect.key))?;
    find_string(effects, format_export_marker_key(slot).as_bytes())
}

/// Calls `visit` with each key, its value and its deadline, and returns the number of keys. Leaves
/// out the markers of an import or a restore, and what has expired at `now_ms`. That is a time of the
/// server that receives the keys, or 0, so that this machine's clock does not matter.
pub fn visit_keys(
    mut table: SlotTable,
    now_ms: u64,
    mut visit: impl FnMut(&[u8], &RdbValue, Option<u64>),
) -> Result<u64> {
    let (mut expiry_effects, mut keys) = (Vec::new(), Vec::new());
    let mut transaction = table.begin(now_ms, &mut expiry_effects);
    let (mut cursor, mut key_count) = (0, 0);
    loop {
        cursor = transaction.scan(cursor, 1024, |key, _| keys.push(key.to_vec()))?;
        for key in keys.drain(..).filter(|key| !is_marker(key)) {
            if let Some(metadata) = transaction.get_metadata(&key)?
                && let Some(value) = transaction.get_value(&key)?
            {
                visit(&key, &value.into(), metadata.deadline_ms);
                key_count += 1;
            }
        }
        if cursor == 0 {
            return Ok(key_count);
        }
    }
}
