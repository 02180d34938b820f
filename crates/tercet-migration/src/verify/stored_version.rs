//! Reads a key from the storage nodes if it is too large for DUMP.

use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tercet_archive::{apply_effects, visit_keys};
use tercet_data::effect::{EffectClass, decode_effects};
use tercet_data::{KeyHasher, SlotTable};
use tercet_rdb::{Dialect, decode_payload};
use tercet_reader::{Item, ItemSink, Positions, RoundOptions, Source};
use tercet_resp::{Value, hash_slot};

use super::{Version, parse_version};

/// The starts of the errors for a value that exceeds the limit of a reply, or the working memory.
const SIZE_ERRORS: [&str; 2] = ["ERR the reply has", "OOM"];

/// Collects the effects on one key.
#[derive(Clone)]
struct KeySink {
    key: Vec<u8>,
    effects: Arc<Mutex<Vec<u8>>>,
}

impl ItemSink for KeySink {
    type Output = ();

    async fn add_item(&mut self, item: Item) -> Result<()> {
        let mut key_effects = self.effects.lock();
        let effects = match &item {
            Item::SnapshotStart { .. } => {
                key_effects.clear();
                return Ok(());
            }
            Item::SnapshotEnd { .. } => return Ok(()),
            Item::Effects { effects, .. } => effects,
            Item::Record(record) => &record.effects,
        };
        for effect in decode_effects(effects) {
            let effect = effect?;
            if effect.key == self.key || effect.class() == EffectClass::Clear {
                key_effects.extend_from_slice(effect.encoded);
            }
        }
        Ok(())
    }

    async fn finish(self) -> Result<()> {
        Ok(())
    }
}

/// Like [`parse_version`], for the replies of the cluster `source`.
pub async fn resolve_version(
    source: &Source,
    key: &[u8],
    replies: &[Value],
) -> Result<Option<Version>> {
    let mut errors = replies.iter().filter_map(Value::as_error);
    if !errors.any(|error| SIZE_ERRORS.iter().any(|prefix| error.starts_with(prefix))) {
        return parse_version(replies);
    }
    // Unlike the fetch of a key, a round includes every acknowledged write.
    let sink = KeySink { key: key.to_vec(), effects: Arc::default() };
    let positions = Positions::from([(hash_slot(key), None)]);
    source.read_slots(&positions, &RoundOptions::default(), || sink.clone()).await?;
    let (mut table, mut version) = (SlotTable::new(KeyHasher::new(rand::random())), None);
    apply_effects(&mut table, &std::mem::take(&mut *sink.effects.lock()))?;
    visit_keys(table, 0, |_, value, deadline_ms| {
        version = Some((value.encode_payload(Dialect::Redis), deadline_ms));
    })?;
    version.map(|(payload, deadline_ms)| Ok((decode_payload(&payload)?, deadline_ms))).transpose()
}
