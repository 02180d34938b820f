//! The slots in which a command has crashed a compute node.
//!
//! A client's retry would crash the next owner too, with all of its other slots. So the node names the
//! slot before it exits, and every node refuses its commands until the leader ends the quarantine.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tercet_log::Slot;
use tercet_wire::{ClusterVersion, decode_message};

use crate::Topology;

/// From this version on, every leader ends quarantines.
pub const QUARANTINE_VERSION: ClusterVersion = ClusterVersion(7);
/// Its value is a map of [`Quarantine`] by slot.
pub const QUARANTINE_KEY: &str = "cluster/quarantined-slots";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Quarantine {
    /// How often the slot has been quarantined, including this time.
    pub count: u32,
    /// An entry outlasts its quarantine, so that the next one is longer.
    pub is_active: bool,
}

pub(crate) fn encode_quarantines(quarantines: &BTreeMap<Slot, Quarantine>) -> Option<Bytes> {
    let value = postcard::to_stdvec(quarantines).expect("the entries are serializable");
    (!quarantines.is_empty()).then(|| value.into())
}

impl Topology {
    pub fn read_quarantines(&self) -> BTreeMap<Slot, Quarantine> {
        let entry = self.metadata.get(QUARANTINE_KEY);
        entry.and_then(|entry| decode_message(&entry.value).ok()).unwrap_or_default()
    }

    /// The value of [`QUARANTINE_KEY`] after a crash in `slot`, or `None` if that is quarantined already.
    pub fn encode_quarantine_start(&self, slot: Slot) -> Option<Bytes> {
        let mut quarantines = self.read_quarantines();
        let quarantine = quarantines.entry(slot).or_default();
        if quarantine.is_active {
            return None;
        }
        *quarantine = Quarantine { count: quarantine.count.saturating_add(1), is_active: true };
        encode_quarantines(&quarantines)
    }
}
