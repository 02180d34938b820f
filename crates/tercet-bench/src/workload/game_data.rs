//! The keys and values of the `game` workload. Every value can be validated from its key alone.
//!
//! An item count or a score has a fixed residue modulo [`RESIDUE_MODULUS`], which depends on the
//! seed, the key and the member. Updates preserve it.

use tercet_resp::{encode_request, hash_slot};

use super::WorkloadConfig;
use super::keys::KeyNames;
use super::preload::{DataSet, MEMBERS_PER_COMMAND};
use super::text::{Text, ValuePool, format_integer, format_name, hash_pair};

pub(super) const RESIDUE_MODULUS: i64 = 1000;
pub(super) const ITEM_COUNT: u32 = 29;
/// The inventory field that purchases credit. It and the balance add up to [`INITIAL_BALANCE`].
pub(super) const GEMS_FIELD: &[u8] = b"gems";
pub(super) const INITIAL_BALANCE: i64 = 1_000_000_000_000;
pub(super) const SESSION_TTL_SECONDS: &[u8] = b"86400";
pub(super) const ITEM_PREFIX: &str = "item:";
pub(super) const MEMBER_PREFIX: &str = "player:";

const SMALL_LEADERBOARD_MEMBER_COUNT: u32 = MEMBERS_PER_COMMAND;
const PLAYERS_PER_SMALL_LEADERBOARD: u32 = 200;
const MIN_SESSION_BYTES: usize = 100;
const MEAN_SESSION_BYTES: usize = 256;
const MAX_SESSION_BYTES: usize = 1024;
const SESSION_HEADER_BYTES: usize = 8;

/// Identifies one SET of a session. The preload writes the default value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct SessionVersion {
    pub generator_id: u32,
    pub sequence: u32,
}

pub(super) fn format_item(item: u32) -> Text {
    format_name(ITEM_PREFIX, item, 3, "")
}

pub(super) fn format_member(member: u32) -> Text {
    format_name(MEMBER_PREFIX, member, 9, "")
}

/// Leaderboards are numbered with the large ones first.
pub(super) struct GameData {
    pub keys: KeyNames,
    seed: u64,
    player_count: u32,
    pub large_leaderboard_count: u32,
    pub small_leaderboard_count: u32,
    large_member_count: u32,
    pool: ValuePool,
}

enum PreloadCommand {
    Session(u32),
    Inventory(u32),
    Balance(u32),
    Members { leaderboard: u32, first_member: u32 },
}

impl GameData {
    pub fn new(config: &WorkloadConfig) -> Self {
        Self {
            keys: KeyNames::new(config),
            seed: config.seed,
            player_count: config.players.get(),
            large_leaderboard_count: config.leaderboards.get(),
            small_leaderboard_count: config.players.get().div_ceil(PLAYERS_PER_SMALL_LEADERBOARD),
            large_member_count: config.leaderboard_members,
            pool: ValuePool::new(config.seed, MAX_SESSION_BYTES),
        }
    }

    pub fn get_member_count(&self, leaderboard: u32) -> u32 {
        if leaderboard < self.large_leaderboard_count {
            self.large_member_count
        } else {
            SMALL_LEADERBOARD_MEMBER_COUNT
        }
    }

    /// Returns the size of the players' keys, fields and values, and of the members and scores.
    pub fn count_live_bytes(&self) -> u64 {
        let player = self.player_count / 2;
        let names = ["session", "inventory", "balance"];
        let keys = names.map(|name| self.keys.format_player_key(player, name));
        let key_bytes: usize = keys.iter().map(Text::len).sum();
        let count_item_bytes = |item| {
            format_item(item).len() + format_integer(self.get_initial_number(player, item)).len()
        };
        let player_bytes = key_bytes
            + MEAN_SESSION_BYTES
            + (0..ITEM_COUNT).map(count_item_bytes).sum::<usize>()
            + format_integer(INITIAL_BALANCE).len();
        let leaderboards = 0..self.large_leaderboard_count + self.small_leaderboard_count;
        let member_count: u64 =
            leaderboards.map(|index| u64::from(self.get_member_count(index))).sum();
        u64::from(self.player_count) * player_bytes as u64
            + member_count * (format_member(0).len() + size_of::<f64>()) as u64
    }

    /// Returns the preloaded number of a player's item or of a leaderboard's member.
    pub fn get_initial_number(&self, key_index: u32, member_index: u32) -> i64 {
        (hash_pair(self.seed, key_index, member_index) % 1_000_000_000) as i64
    }

    pub fn is_valid_number(&self, key_index: u32, member_index: u32, number: i64) -> bool {
        let initial = self.get_initial_number(key_index, member_index);
        number >= initial && (number - initial) % RESIDUE_MODULUS == 0
    }

    pub fn encode_session_write(&self, player: u32, version: SessionVersion, output: &mut Vec<u8>) {
        let body = self.get_session_body(player, version);
        let mut value = [0; MAX_SESSION_BYTES];
        let value = &mut value[..SESSION_HEADER_BYTES + body.len()];
        value[..4].copy_from_slice(&version.generator_id.to_le_bytes());
        value[4..SESSION_HEADER_BYTES].copy_from_slice(&version.sequence.to_le_bytes());
        value[SESSION_HEADER_BYTES..].copy_from_slice(body);
        encode_request::<&[u8]>(
            output,
            &[b"SET", &self.keys.format_session_key(player), value, b"EX", SESSION_TTL_SECONDS],
        );
    }

    /// Returns the version of `value`, if it is an intact session of `player`.
    pub fn decode_session(&self, player: u32, value: &[u8]) -> Option<SessionVersion> {
        let (generator_id, rest) = value.split_first_chunk()?;
        let (sequence, body) = rest.split_first_chunk()?;
        let version = SessionVersion {
            generator_id: u32::from_le_bytes(*generator_id),
            sequence: u32::from_le_bytes(*sequence),
        };
        (body == self.get_session_body(player, version)).then_some(version)
    }

    /// Lengths follow a shifted exponential distribution.
    fn get_session_body(&self, player: u32, version: SessionVersion) -> &[u8] {
        let hash = hash_pair(self.seed ^ u64::from(version.generator_id), player, version.sequence);
        let uniform = ((hash >> 32) + 1) as f64 / (1u64 << 32) as f64;
        let extra_length = -uniform.ln() * (MEAN_SESSION_BYTES - MIN_SESSION_BYTES) as f64;
        let length = (MIN_SESSION_BYTES + extra_length.ceil() as usize).min(MAX_SESSION_BYTES);
        self.pool.get_value(hash, length - SESSION_HEADER_BYTES)
    }

    /// Spreads the large leaderboards evenly over the sequence, so that no node is loaded alone.
    fn get_preload_command(&self, index: u64) -> PreloadCommand {
        let scale = |index: u64| {
            (u128::from(index) * u128::from(self.get_large_command_count())
                / u128::from(self.get_command_count())) as u64
        };
        let large_index = scale(index);
        if scale(index + 1) > large_index {
            let count = u64::from(self.large_leaderboard_count);
            let first_member = (large_index / count) as u32 * MEMBERS_PER_COMMAND;
            return PreloadCommand::Members {
                leaderboard: (large_index % count) as u32,
                first_member,
            };
        }
        let index = index - large_index;
        match index.checked_sub(self.small_leaderboard_count.into()) {
            None => PreloadCommand::Members {
                leaderboard: self.large_leaderboard_count + index as u32,
                first_member: 0,
            },
            Some(index) => {
                let constructors =
                    [PreloadCommand::Session, PreloadCommand::Inventory, PreloadCommand::Balance];
                constructors[(index % 3) as usize]((index / 3) as u32)
            }
        }
    }

    fn get_large_command_count(&self) -> u64 {
        u64::from(self.large_leaderboard_count)
            * u64::from(self.large_member_count.div_ceil(MEMBERS_PER_COMMAND))
    }
}

impl DataSet for GameData {
    fn get_command_count(&self) -> u64 {
        self.get_large_command_count()
            + u64::from(self.small_leaderboard_count)
            + 3 * u64::from(self.player_count)
    }

    fn get_slot(&self, command_index: u64) -> u16 {
        use PreloadCommand::*;
        match self.get_preload_command(command_index) {
            Session(player) | Inventory(player) | Balance(player) => {
                self.keys.get_player_slot(player)
            }
            Members { leaderboard, .. } => {
                hash_slot(&self.keys.format_leaderboard_key(leaderboard))
            }
        }
    }

    fn encode_command(&self, command_index: u64, output: &mut Vec<u8>) {
        let arguments: Vec<Text> = match self.get_preload_command(command_index) {
            PreloadCommand::Session(player) => {
                return self.encode_session_write(player, SessionVersion::default(), output);
            }
            PreloadCommand::Balance(player) => {
                vec![
                    Text::from_slice(b"SET"),
                    self.keys.format_balance_key(player),
                    format_integer(INITIAL_BALANCE),
                ]
            }
            PreloadCommand::Inventory(player) => {
                let head = [
                    Text::from_slice(b"HSET"),
                    self.keys.format_inventory_key(player),
                    GEMS_FIELD.into(),
                    format_integer(0),
                ];
                let format_pair = |item| {
                    [format_item(item), format_integer(self.get_initial_number(player, item))]
                };
                head.into_iter().chain((0..ITEM_COUNT).flat_map(format_pair)).collect()
            }
            PreloadCommand::Members { leaderboard, first_member } => {
                let head =
                    [Text::from_slice(b"ZADD"), self.keys.format_leaderboard_key(leaderboard)];
                let members = first_member
                    ..self.get_member_count(leaderboard).min(first_member + MEMBERS_PER_COMMAND);
                let format_pair = |member| {
                    [
                        format_integer(self.get_initial_number(leaderboard, member)),
                        format_member(member),
                    ]
                };
                head.into_iter().chain(members.flat_map(format_pair)).collect()
            }
        };
        encode_request(output, &arguments);
    }
}
