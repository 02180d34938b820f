//! Moves entries, and the blocks of large values, out of sparse pages.

use super::SlotTable;

/// The progress of a pass over one table, which may change between the steps.
#[derive(Default)]
pub struct DefragmentationCursor {
    entry_cursor: u64,
    /// Of the last step's entries, those with large values that the pass has yet to finish.
    large_keys: Vec<Vec<u8>>,
    /// Within the value of the last of `large_keys`.
    block_cursor: u64,
}

impl SlotTable {
    /// Visits about `visit_count` entries or blocks. Returns whether the pass has more steps.
    pub fn defragment_entries(
        &mut self,
        cursor: &mut DefragmentationCursor,
        visit_count: usize,
    ) -> bool {
        if let Some(key) = cursor.large_keys.last() {
            let position = self.entries.find(self.hasher.hash_key(key), |entry| entry.key() == key);
            let value = position.and_then(|position| self.entries[position].as_large_mut());
            cursor.block_cursor =
                value.map_or(0, |value| value.relocate_blocks(cursor.block_cursor, visit_count));
            if cursor.block_cursor == 0 {
                cursor.large_keys.pop();
            }
        } else {
            let positions;
            (positions, cursor.entry_cursor) =
                self.entries.scan_positions(cursor.entry_cursor, visit_count);
            for position in positions {
                let entry = &mut self.entries[position];
                entry.relocate();
                cursor.large_keys.extend(entry.is_large().then(|| entry.key().to_vec()));
            }
        }
        cursor.entry_cursor != 0 || !cursor.large_keys.is_empty()
    }
}
