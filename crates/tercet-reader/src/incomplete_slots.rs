//! Keeps the slots that a standby is still copying from readers that need complete ones.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tercet_archive::{Item, LogRecord, find_export_marker};
use tercet_cluster::StandbyRole;
use tercet_log::Slot;
use tercet_resp::parse_complete_marker;

use crate::Source;

/// Whether `record` leaves its slot with a part of a copy.
pub(crate) fn starts_copy(record: &LogRecord) -> bool {
    find_export_marker(record.slot, &record.effects)
        .is_some_and(|marker| parse_complete_marker(&marker).is_none())
}

/// Checks the snapshots of one request.
#[derive(Default)]
pub(crate) struct SnapshotChecker {
    /// Of the unfinished snapshots that have had the marker of a complete slot.
    role_ids: BTreeMap<Slot, u64>,
}

impl SnapshotChecker {
    /// Fails at the end of a snapshot of an incomplete slot.
    pub fn check_item(&mut self, source: &Source, item: &Item) -> Result<()> {
        match *item {
            Item::Effects { slot, ref effects } => {
                let marker = find_export_marker(slot, effects);
                let role_id = marker.and_then(|marker| parse_complete_marker(&marker));
                self.role_ids.extend(role_id.map(|id| (slot, id)));
            }
            Item::SnapshotEnd { slot, .. } => {
                let role_id = self.role_ids.remove(&slot);
                let role = StandbyRole::find(&source.controller.get_topology());
                ensure!(
                    role.is_none_or(|role| {
                        role.state.get_source().is_none() || role_id == Some(role.id.get())
                    }),
                    "slot {slot} of this standby is being copied; wait until its exporter prints `Following`"
                );
            }
            _ => {}
        }
        Ok(())
    }
}
