//! The `game` workload: sessions, inventories, leaderboards and purchases.

use std::sync::Mutex;

use rand::RngExt;
use rand::rngs::SmallRng;
use tercet_resp::{Frame, encode_request, hash_slot, parse_integer};

use super::game_data::*;
use super::text::format_integer;
use super::{
    IndexDistribution, Replies, Round, Routing, Workload, WorkloadConfig, load_script, require,
};
use crate::generator::Endpoint;

const RECEIPT_TTL_SECONDS: &[u8] = b"300";
/// Only this many of the most frequent players have their sessions checked for stale reads. Each takes
/// 16 bytes, and 2 TB are 2.4 billion players.
const MAX_TRACKED_PLAYER_COUNT: u32 = 100_000_000;
const HMGET_FIELD_COUNT: usize = 4;
const PURCHASE_SCRIPT: &str = "\
if tonumber(redis.call('GET', KEYS[1])) < tonumber(ARGV[1]) then return false end
local balance = redis.call('DECRBY', KEYS[1], ARGV[1])
local gems = redis.call('HINCRBY', KEYS[2], 'gems', ARGV[1])
return {balance, gems, redis.call('SET', KEYS[3], ARGV[1], 'EX', ARGV[2])}";

#[derive(Debug)]
pub(super) enum Operation {
    Player(u32, PlayerAction),
    Leaderboard { leaderboard: u32, member: u32, action: LeaderboardAction },
}

#[derive(Debug)]
pub(super) enum PlayerAction {
    GetSession { min_sequence: u32 },
    GetItem(u32),
    GetItems([u32; HMGET_FIELD_COUNT]),
    GetInventory,
    GetBalance,
    SetSession { sequence: u32, is_ordered: bool },
    RenewSession,
    SetItem { item: u32, increment: i64 },
    IncrementItem { item: u32, increment: i64 },
    Purchase { method: PurchaseMethod, price: i64, receipt_id: u64 },
}

#[derive(Clone, Copy, Debug)]
pub(super) enum PurchaseMethod {
    Multi,
    Watch { balance: i64 },
    Script,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum LeaderboardAction {
    GetRank,
    GetScore,
    GetTop(usize),
    Increment(i64),
}

/// What this generator knows about its writes to one session.
#[derive(Default)]
struct SessionWrites {
    started_count: u32,
    acknowledged_count: u32,
    /// A read that starts now must not return a lower sequence.
    min_sequence: u32,
}

pub(super) struct Game {
    data: GameData,
    players: IndexDistribution,
    script_digest: String,
    generator_id: u32,
    /// By rank.
    sessions: Vec<Mutex<SessionWrites>>,
}

impl Game {
    pub fn new(config: &WorkloadConfig, endpoint: &Endpoint) -> anyhow::Result<Self> {
        Ok(Self {
            data: GameData::new(config),
            players: IndexDistribution::new(
                config.players,
                config.zipf.unwrap_or(0.99),
                config.seed,
            )?,
            script_digest: load_script(endpoint, PURCHASE_SCRIPT)?,
            generator_id: rand::random_range(1..=u32::MAX),
            sessions: (0..config.players.get().min(MAX_TRACKED_PLAYER_COUNT))
                .map(|_| Mutex::default())
                .collect(),
        })
    }

    fn lock_session(&self, player: u32) -> Option<std::sync::MutexGuard<'_, SessionWrites>> {
        Some(self.sessions.get(self.players.get_rank(player))?.lock().unwrap())
    }

    pub fn generate_for_player(&self, player: u32, rng: &mut SmallRng) -> (Operation, Routing) {
        use LeaderboardAction::*;
        let item = rng.random_range(0..ITEM_COUNT);
        let increment = RESIDUE_MODULUS * rng.random_range(1..=100);
        let percentile = rng.random_range(0..100);
        // Selects evenly among the two or three commands of a row.
        let variant: usize = rng.random_range(0..6);
        let mut routing = Routing::new(self.data.keys.get_player_slot(player), percentile >= 80);
        let action = match (percentile, variant) {
            (..45, _) => self.start_session_read(player),
            (45..68, 0..2) => PlayerAction::GetItem(item),
            (45..68, 2..4) => {
                PlayerAction::GetItems(std::array::from_fn(|_| rng.random_range(0..ITEM_COUNT)))
            }
            (45..68, _) => PlayerAction::GetInventory,
            (68..80, _) => {
                let action = [GetRank, GetScore, GetTop(rng.random_range(10..=100))][variant / 2];
                return self.route_to_leaderboard(player, action, rng);
            }
            (80..90, 0..3) => self.start_session_write(player),
            (80..90, _) => PlayerAction::RenewSession,
            (90..95, _) => {
                return self.route_to_leaderboard(player, Increment(increment), rng);
            }
            (95..98, 0..3) => PlayerAction::SetItem { item, increment },
            (95..98, _) => PlayerAction::IncrementItem { item, increment },
            (98.., _) => {
                let method = [
                    PurchaseMethod::Multi,
                    PurchaseMethod::Watch { balance: 0 },
                    PurchaseMethod::Script,
                ][variant / 2];
                if let PurchaseMethod::Watch { .. } = method {
                    routing.round = Round::First;
                }
                PlayerAction::Purchase {
                    method,
                    price: rng.random_range(1..=100),
                    receipt_id: rng.random(),
                }
            }
        };
        (Operation::Player(player, action), routing)
    }

    /// Returns a read of each key of `player`.
    pub fn create_reads(&self, player: u32) -> [Operation; 3] {
        [self.start_session_read(player), PlayerAction::GetInventory, PlayerAction::GetBalance]
            .map(|action| Operation::Player(player, action))
    }

    fn start_session_read(&self, player: u32) -> PlayerAction {
        let min_sequence = self.lock_session(player).map_or(0, |writes| writes.min_sequence);
        PlayerAction::GetSession { min_sequence }
    }

    fn start_session_write(&self, player: u32) -> PlayerAction {
        let Some(mut writes) = self.lock_session(player) else {
            return PlayerAction::SetSession { sequence: 1, is_ordered: false };
        };
        // Concurrent writes may take effect in any order. Only a write that starts after all
        // earlier ones were acknowledged is certain to supersede them.
        let is_ordered = writes.started_count == writes.acknowledged_count;
        writes.started_count += 1;
        PlayerAction::SetSession { sequence: writes.started_count, is_ordered }
    }

    /// Half of the leaderboard traffic goes to the large leaderboards.
    fn route_to_leaderboard(
        &self,
        player: u32,
        action: LeaderboardAction,
        rng: &mut SmallRng,
    ) -> (Operation, Routing) {
        let GameData { large_leaderboard_count, small_leaderboard_count, .. } = self.data;
        let (leaderboard, member) = if rng.random() {
            (rng.random_range(0..large_leaderboard_count), player)
        } else {
            (
                large_leaderboard_count + player % small_leaderboard_count,
                player / small_leaderboard_count,
            )
        };
        let member = member % self.data.get_member_count(leaderboard);
        let is_write = matches!(action, LeaderboardAction::Increment(_));
        let routing =
            Routing::new(hash_slot(&self.data.keys.format_leaderboard_key(leaderboard)), is_write);
        (Operation::Leaderboard { leaderboard, member, action }, routing)
    }

    fn encode_player_action(
        &self,
        player: u32,
        action: &PlayerAction,
        round: Round,
        output: &mut Vec<u8>,
    ) -> usize {
        let mut command_count = 0;
        let mut send = |arguments: &[&[u8]]| {
            encode_request(output, arguments);
            command_count += 1;
        };
        let inventory_key = &self.data.keys.format_inventory_key(player);
        match *action {
            PlayerAction::GetSession { .. } => {
                send(&[b"GET", &self.data.keys.format_session_key(player)])
            }
            PlayerAction::GetItem(item) => send(&[b"HGET", inventory_key, &format_item(item)]),
            PlayerAction::GetItems(items) => {
                let [first, second, third, fourth] = &items.map(format_item);
                send(&[b"HMGET", inventory_key, first, second, third, fourth]);
            }
            PlayerAction::GetInventory => send(&[b"HGETALL", inventory_key]),
            PlayerAction::GetBalance => send(&[b"GET", &self.data.keys.format_balance_key(player)]),
            PlayerAction::SetSession { sequence, .. } => {
                let version = SessionVersion { generator_id: self.generator_id, sequence };
                self.data.encode_session_write(player, version, output);
                return 1;
            }
            PlayerAction::RenewSession => {
                send(&[b"EXPIRE", &self.data.keys.format_session_key(player), SESSION_TTL_SECONDS])
            }
            PlayerAction::SetItem { item, increment } => {
                let count = format_integer(self.data.get_initial_number(player, item) + increment);
                send(&[b"HSET", inventory_key, &format_item(item), &count]);
            }
            PlayerAction::IncrementItem { item, increment } => {
                send(&[b"HINCRBY", inventory_key, &format_item(item), &format_integer(increment)]);
            }
            PlayerAction::Purchase { method, price, receipt_id } => {
                let balance_key = &self.data.keys.format_balance_key(player);
                let receipt_key = &self.data.keys.format_receipt_key(player, receipt_id);
                let price_text = &format_integer(price);
                if round == Round::First {
                    send(&[b"WATCH", balance_key]);
                    send(&[b"GET", balance_key]);
                } else if let PurchaseMethod::Script = method {
                    let digest = self.script_digest.as_bytes();
                    send(&[
                        b"EVALSHA",
                        digest,
                        b"3",
                        balance_key,
                        inventory_key,
                        receipt_key,
                        price_text,
                        RECEIPT_TTL_SECONDS,
                    ]);
                } else {
                    send(&[b"MULTI"]);
                    match method {
                        PurchaseMethod::Watch { balance } => {
                            send(&[b"SET", balance_key, &format_integer(balance - price)])
                        }
                        _ => send(&[b"DECRBY", balance_key, price_text]),
                    }
                    send(&[b"HINCRBY", inventory_key, GEMS_FIELD, price_text]);
                    send(&[b"SET", receipt_key, price_text, b"EX", RECEIPT_TTL_SECONDS]);
                    send(&[b"EXEC"]);
                }
            }
        }
        command_count
    }

    fn check_number(
        &self,
        key_index: u32,
        member_index: u32,
        replies: &mut Replies,
    ) -> Option<i64> {
        replies
            .read_integer()
            .filter(|&number| self.data.is_valid_number(key_index, member_index, number))
    }

    fn check_player_action(
        &self,
        player: u32,
        action: &mut PlayerAction,
        round: Round,
        replies: &mut Replies,
    ) -> Option<()> {
        match *action {
            PlayerAction::GetSession { min_sequence } => {
                let version = self.data.decode_session(player, replies.read_string()?)?;
                // The order relative to the writes of another generator is unknown.
                let is_comparable = [0, self.generator_id].contains(&version.generator_id);
                require(!is_comparable || version.sequence >= min_sequence)
            }
            PlayerAction::GetItem(item) | PlayerAction::IncrementItem { item, .. } => {
                self.check_number(player, item, replies).map(drop)
            }
            PlayerAction::GetItems(items) => {
                replies.expect_array(items.len())?;
                items
                    .iter()
                    .try_for_each(|&item| self.check_number(player, item, replies).map(drop))
            }
            PlayerAction::GetInventory => {
                replies.expect_array(2 * (ITEM_COUNT as usize + 1))?;
                (0..=ITEM_COUNT).try_for_each(|_| match replies.read_string()? {
                    GEMS_FIELD => require(replies.read_integer()? >= 0),
                    field => self
                        .check_number(player, parse_index(field, ITEM_PREFIX)?, replies)
                        .map(drop),
                })
            }
            PlayerAction::SetSession { sequence, is_ordered } => {
                replies.expect_string("OK")?;
                if let Some(mut writes) = self.lock_session(player) {
                    writes.acknowledged_count += 1;
                    if is_ordered {
                        writes.min_sequence = sequence;
                    }
                }
                Some(())
            }
            PlayerAction::GetBalance => {
                require((0..=INITIAL_BALANCE).contains(&replies.read_integer()?))
            }
            PlayerAction::RenewSession => require(replies.read_integer()? == 1),
            PlayerAction::SetItem { .. } => require(replies.read_integer()? == 0),
            PlayerAction::Purchase { ref mut method, .. } if round == Round::First => {
                replies.expect_string("OK")?;
                *method = PurchaseMethod::Watch { balance: replies.read_integer()? };
                Some(())
            }
            PlayerAction::Purchase { method, price, .. } => check_purchase(method, price, replies),
        }
    }
}

/// Checks conservation of currency, which a torn purchase or a lost update breaks permanently.
fn check_purchase(method: PurchaseMethod, price: i64, replies: &mut Replies) -> Option<()> {
    if !matches!(method, PurchaseMethod::Script) {
        ["OK", "QUEUED", "QUEUED", "QUEUED"]
            .into_iter()
            .try_for_each(|status| replies.expect_string(status))?;
    }
    match replies.read_frame()? {
        // A WATCH conflict. A plain MULTI can inherit the WATCH of a purchase that was redirected.
        Frame::Null => return require(!matches!(method, PurchaseMethod::Script)),
        frame => require(frame == Frame::Array(3))?,
    }
    let new_balance = match method {
        PurchaseMethod::Watch { balance } => {
            replies.expect_string("OK").map(|()| balance - price)?
        }
        _ => replies.read_integer()?,
    };
    require(new_balance.checked_add(replies.read_integer()?)? == INITIAL_BALANCE)?;
    replies.expect_string("OK")
}

fn parse_index(name: &[u8], prefix: &str) -> Option<u32> {
    let digits = name.strip_prefix(prefix.as_bytes())?;
    let zero_count = digits.iter().take_while(|&&digit| digit == b'0').count();
    parse_integer(&digits[zero_count.min(digits.len().checked_sub(1)?)..])?.try_into().ok()
}

impl Workload for Game {
    type Operation = Operation;

    fn get_scripts(&self) -> Vec<String> {
        vec![PURCHASE_SCRIPT.to_owned()]
    }

    fn generate(&self, rng: &mut SmallRng) -> Option<(Operation, Routing)> {
        Some(self.generate_for_player(self.players.sample(rng), rng))
    }

    fn encode(&self, operation: &Operation, round: Round, output: &mut Vec<u8>) -> usize {
        match *operation {
            Operation::Player(player, ref action) => {
                self.encode_player_action(player, action, round, output)
            }
            Operation::Leaderboard { leaderboard, member, action } => {
                let (key, member) =
                    (&self.data.keys.format_leaderboard_key(leaderboard), &format_member(member));
                let arguments: &[&[u8]] = match action {
                    LeaderboardAction::GetRank => &[b"ZREVRANK", key, member],
                    LeaderboardAction::GetScore => &[b"ZSCORE", key, member],
                    LeaderboardAction::GetTop(count) => {
                        &[b"ZREVRANGE", key, b"0", &format_integer(count - 1), b"WITHSCORES"]
                    }
                    LeaderboardAction::Increment(increment) => {
                        &[b"ZINCRBY", key, &format_integer(increment), member]
                    }
                };
                encode_request(output, arguments);
                1
            }
        }
    }

    fn check(&self, operation: &mut Operation, round: Round, replies: &mut Replies) -> Option<()> {
        match *operation {
            Operation::Player(player, ref mut action) => {
                self.check_player_action(player, action, round, replies)
            }
            Operation::Leaderboard { leaderboard, action: LeaderboardAction::GetRank, .. } => {
                require(
                    (0..self.data.get_member_count(leaderboard).into())
                        .contains(&replies.read_integer()?),
                )
            }
            Operation::Leaderboard {
                leaderboard,
                action: LeaderboardAction::GetTop(count),
                ..
            } => {
                replies.expect_array(2 * count)?;
                let check_entry = |previous_score, _| {
                    let member = parse_index(replies.read_string()?, MEMBER_PREFIX)?;
                    self.check_number(leaderboard, member, replies)
                        .filter(|&score| score <= previous_score)
                };
                (0..count).try_fold(i64::MAX, check_entry).map(drop)
            }
            Operation::Leaderboard { leaderboard, member, .. } => {
                self.check_number(leaderboard, member, replies).map(drop)
            }
        }
    }
}
