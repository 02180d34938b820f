//! Assembly of the snapshots that one storage node sends, one slot after another.

use anyhow::{Context, Result};
use tercet_archive::apply_effects;
use tercet_data::{KeyHasher, SlotTable};
use tercet_log::Slot;
use tercet_reader::{Item, Position};

pub struct Snapshot {
    pub slot: Slot,
    pub position: Position,
    pub table: SlotTable,
}

pub fn create_table() -> SlotTable {
    SlotTable::new(KeyHasher::new(rand::random()))
}

#[derive(Default)]
pub struct SnapshotBuilder(Option<SlotTable>);

impl SnapshotBuilder {
    /// Returns the snapshot that `item` completes. Records are ignored.
    pub fn add_item(&mut self, item: &Item) -> Result<Option<Snapshot>> {
        let describe_missing = || format!("the snapshot of slot {} has no start", item.slot());
        match *item {
            Item::SnapshotStart { .. } => self.0 = Some(create_table()),
            Item::Effects { ref effects, .. } => {
                apply_effects(self.0.as_mut().with_context(describe_missing)?, effects)?;
            }
            Item::SnapshotEnd { slot, position } => {
                let table = self.0.take().with_context(describe_missing)?;
                return Ok(Some(Snapshot { slot, position, table }));
            }
            Item::Record(_) => {}
        }
        Ok(None)
    }
}
