//! The names and slots of the keys of `game` and `population`.

use tercet_resp::{SLOT_COUNT, hash_slot};

use super::WorkloadConfig;
use super::text::{Text, format_integer, format_name};
use crate::generator::get_slot_tag;

#[derive(Clone, Copy)]
pub(super) struct KeyNames {
    /// `None` if the keys have all slots, by their own hashes.
    slot_count: Option<u32>,
    large_leaderboard_count: u32,
}

impl KeyNames {
    pub fn new(config: &WorkloadConfig) -> Self {
        Self {
            slot_count: config.slots.map(u32::from),
            large_leaderboard_count: config.leaderboards.get(),
        }
    }

    /// The slots are the centres of equal ranges, so every node and group has the same number.
    fn select_slot(self, index: u32) -> Option<u16> {
        let count = self.slot_count?;
        Some(((2 * (index % count) + 1) * u32::from(SLOT_COUNT) / (2 * count)) as u16)
    }

    fn add_tag(slot: Option<u16>, name: Text) -> Text {
        let Some(slot) = slot else { return name };
        let parts = [b"{", get_slot_tag(slot).as_bytes(), b"}", &name];
        parts.into_iter().flatten().copied().collect()
    }

    pub fn get_player_slot(self, player: u32) -> u16 {
        self.select_slot(player).unwrap_or_else(|| hash_slot(&format_name("p", player, 0, "")))
    }

    pub fn format_player_key(self, player: u32, name: &str) -> Text {
        let mut key = format_name("{p", player, 0, "}:");
        key.extend_from_slice(name.as_bytes());
        Self::add_tag(self.select_slot(player), key)
    }

    pub fn format_session_key(self, player: u32) -> Text {
        self.format_player_key(player, "session")
    }

    pub fn format_inventory_key(self, player: u32) -> Text {
        self.format_player_key(player, "inventory")
    }

    pub fn format_balance_key(self, player: u32) -> Text {
        self.format_player_key(player, "balance")
    }

    pub fn format_receipt_key(self, player: u32, receipt_id: u64) -> Text {
        let mut key = self.format_player_key(player, "receipt:");
        key.extend_from_slice(&format_integer(receipt_id));
        key
    }

    pub fn format_leaderboard_key(self, leaderboard: u32) -> Text {
        let small_index = leaderboard.checked_sub(self.large_leaderboard_count);
        let slot = small_index.and_then(|index| self.select_slot(index));
        Self::add_tag(slot, format_name("leaderboard:", leaderboard, 0, ""))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn players_are_confined_to_evenly_spaced_slots() {
        let names = KeyNames { slot_count: Some(4), large_leaderboard_count: 1 };
        let slots = [0, 1, 2, 3, 4].map(|player| hash_slot(&names.format_session_key(player)));
        assert_eq!(slots, [2048, 6144, 10240, 14336, 2048]);
        assert_eq!(slots, [0, 1, 2, 3, 4].map(|player| names.get_player_slot(player)));
        assert_eq!(hash_slot(&names.format_leaderboard_key(2)), 6144);
    }
}
