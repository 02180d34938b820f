//! The `population` workload: large players, of whom only those that are online are used.
//!
//! A player has the keys of `game` and four more. The online players are a window that moves over
//! the ring of all players by the wall clock, so consecutive and concurrent runs agree on it.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use bytesize::ByteSize;
use rand::RngExt;
use rand::rngs::SmallRng;
use tercet_resp::{SLOT_COUNT, encode_request};

use super::game::{self, Game};
use super::game_data::{GameData, format_member};
use super::keys::KeyNames;
use super::preload::{DataSet, write_data_set};
use super::sessions::Sessions;
use super::text::{Text, ValuePool, format_integer, hash_pair};
use super::{Replies, Round, Routing, Workload, WorkloadConfig, require};
use crate::generator::{Endpoint, LoadConfig, Run};
use crate::part::Part;

const FRIEND_COUNT: u32 = 100;
const HISTORY_ENTRY_COUNT: u32 = 100;
const HISTORY_PAGE_LENGTH: u32 = 10;
const SAVE_PAGE_BYTES: usize = 1000;
const INITIAL_RATE_FACTOR: u64 = 6;
const INITIAL_LOAD_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "The population workload")]
pub struct PopulationConfig {
    /// Give each player of game four more keys, and use only the players that are online
    #[arg(long, conflicts_with = "commands")]
    pub population: bool,

    /// Percentage of the players that are online
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u8).range(1..=100))]
    pub online_percent: u8,

    /// Time from a player's login to the logout
    #[arg(long, default_value = "30m", value_parser = parse_session_length)]
    pub session_length: Duration,

    /// Size of a player's profile, a string that is never written
    #[arg(long, default_value = "4kB")]
    pub profile_size: ByteSize,

    /// Size of a player's history, a list of 100 entries that is never written
    #[arg(long, default_value = "20kB")]
    pub history_size: ByteSize,

    /// Size of a player's saved game, a string that a logout replaces
    #[arg(long, default_value = "40kB")]
    pub save_size: ByteSize,
}

fn parse_session_length(text: &str) -> anyhow::Result<Duration> {
    let length = humantime::parse_duration(text)?;
    anyhow::ensure!(length >= Duration::from_secs(1), "expected at least 1s");
    Ok(length)
}

impl PopulationConfig {
    /// The size of the keys that a player has beside those of `game`.
    pub(super) fn count_player_bytes(&self) -> u64 {
        let friend_bytes = u64::from(FRIEND_COUNT) * format_member(0).len() as u64;
        (self.profile_size + self.history_size + self.save_size).as_u64() + friend_bytes
    }
}

/// The keys that a player has beside those of `game`. Their contents never change.
#[derive(Clone, Copy, Debug)]
pub(super) enum KeyKind {
    Profile,
    Friends,
    History,
    Save,
}

const KEY_KINDS: [KeyKind; 4] =
    [KeyKind::Profile, KeyKind::Friends, KeyKind::History, KeyKind::Save];

struct PopulationData {
    keys: KeyNames,
    seed: u64,
    player_count: u32,
    profile_bytes: usize,
    history_entry_bytes: usize,
    save_bytes: usize,
    pool: ValuePool,
}

impl PopulationData {
    fn new(config: &WorkloadConfig) -> Self {
        let PopulationConfig { profile_size, history_size, save_size, .. } = config.population;
        let sizes = [profile_size, history_size, save_size].map(|size| size.as_u64() as usize);
        Self {
            keys: KeyNames::new(config),
            seed: config.seed,
            player_count: config.players.get(),
            profile_bytes: sizes[0],
            history_entry_bytes: sizes[1] / HISTORY_ENTRY_COUNT as usize,
            save_bytes: sizes[2],
            pool: ValuePool::new_compressible(config.seed, sizes.into_iter().fold(0, usize::max)),
        }
    }

    fn format_key(&self, player: u32, kind: KeyKind) -> Text {
        let names = ["profile", "friends", "history", "save"];
        self.keys.format_player_key(player, names[kind as usize])
    }

    fn get_profile(&self, player: u32) -> &[u8] {
        self.pool.get_value(hash_pair(self.seed, player, u32::MAX), self.profile_bytes)
    }

    fn get_save(&self, player: u32) -> &[u8] {
        self.pool.get_value(hash_pair(self.seed, player, u32::MAX - 1), self.save_bytes)
    }

    fn get_history_entry(&self, player: u32, index: u32) -> &[u8] {
        self.pool.get_value(hash_pair(self.seed, player, index), self.history_entry_bytes)
    }

    /// A player's friends are the players with every second of the following numbers.
    fn get_friend(player: u32, distance: u32) -> Text {
        format_member(player.wrapping_add(distance))
    }

    fn encode_write(&self, player: u32, kind: KeyKind, output: &mut Vec<u8>) {
        let key = &self.format_key(player, kind);
        let friends;
        let arguments: Vec<&[u8]> = match kind {
            KeyKind::Profile => vec![b"SET", key, self.get_profile(player)],
            KeyKind::Save => vec![b"SET", key, self.get_save(player)],
            KeyKind::Friends => {
                let get_friend = |index| Self::get_friend(player, 2 * index);
                friends = Vec::from_iter((0..FRIEND_COUNT).map(get_friend));
                [&b"SADD"[..], key].into_iter().chain(friends.iter().map(|text| &**text)).collect()
            }
            KeyKind::History => {
                let entries =
                    (0..HISTORY_ENTRY_COUNT).map(|index| self.get_history_entry(player, index));
                [&b"RPUSH"[..], key].into_iter().chain(entries).collect()
            }
        };
        encode_request(output, &arguments);
    }

    /// `position` selects the part of the key that is read.
    fn encode_read(&self, player: u32, kind: KeyKind, position: u32, output: &mut Vec<u8>) {
        let key = &self.format_key(player, kind);
        let mut encode_range = |command: &[u8], range: Range<usize>| {
            let [first, last] = &[range.start, range.end.saturating_sub(1)].map(format_integer);
            encode_request::<&[u8]>(output, &[command, key, first, last]);
        };
        match kind {
            KeyKind::History => encode_range(b"LRANGE", Self::get_history_page(position)),
            KeyKind::Save => encode_range(b"GETRANGE", self.get_save_page(position)),
            KeyKind::Profile => encode_request::<&[u8]>(output, &[b"GET", key]),
            KeyKind::Friends => {
                let friend = Self::get_friend(player, position % (2 * FRIEND_COUNT));
                encode_request::<&[u8]>(output, &[b"SISMEMBER", key, &friend]);
            }
        }
    }

    fn check_read(
        &self,
        player: u32,
        kind: KeyKind,
        position: u32,
        replies: &mut Replies,
    ) -> Option<()> {
        match kind {
            KeyKind::Profile => require(replies.read_string()? == self.get_profile(player)),
            KeyKind::Friends => require(replies.read_integer()? == i64::from(1 - position % 2)),
            KeyKind::Save => require(
                replies.read_string()? == &self.get_save(player)[self.get_save_page(position)],
            ),
            KeyKind::History => {
                replies.expect_array(HISTORY_PAGE_LENGTH as usize)?;
                Self::get_history_page(position).try_for_each(|index| {
                    require(replies.read_string()? == self.get_history_entry(player, index as u32))
                })
            }
        }
    }

    fn get_history_page(position: u32) -> Range<usize> {
        let start = (position % (HISTORY_ENTRY_COUNT - HISTORY_PAGE_LENGTH + 1)) as usize;
        start..start + HISTORY_PAGE_LENGTH as usize
    }

    fn get_save_page(&self, position: u32) -> Range<usize> {
        let start = position as usize % self.save_bytes.max(1);
        start..self.save_bytes.min(start + SAVE_PAGE_BYTES)
    }
}

/// Repeating the preload lengthens the histories, of which only the first entries are read.
impl DataSet for PopulationData {
    fn get_command_count(&self) -> u64 {
        KEY_KINDS.len() as u64 * u64::from(self.player_count)
    }

    fn get_slot(&self, command_index: u64) -> u16 {
        self.keys.get_player_slot((command_index / KEY_KINDS.len() as u64) as u32)
    }

    fn encode_command(&self, command_index: u64, output: &mut Vec<u8>) {
        let kind_count = KEY_KINDS.len() as u64;
        let kind = KEY_KINDS[(command_index % kind_count) as usize];
        self.encode_write((command_index / kind_count) as u32, kind, output);
    }

    fn get_pipeline_depth(&self) -> usize {
        16
    }
}

#[derive(Debug)]
pub(super) enum Operation {
    Game(game::Operation),
    Read { player: u32, kind: KeyKind, position: u32 },
    Login { player: u32, game_reads: [game::Operation; 3] },
    Logout { player: u32 },
}

pub(super) struct Population<'a> {
    run: &'a Run<'a>,
    game: Game,
    data: PopulationData,
    sessions: Sessions,
    login_count: AtomicU64,
    logout_count: AtomicU64,
    /// By slot, one more than the number of its last player, or 0.
    last_players: Vec<AtomicU64>,
}

impl<'a> Population<'a> {
    pub fn new(config: &WorkloadConfig, run: &'a Run<'a>) -> anyhow::Result<Self> {
        let online_percent = config.population.online_percent;
        let factor = run.config.ramp.as_ref().map_or(1.0, |ramp| ramp.get_max_factor());
        anyhow::ensure!(
            f64::from(online_percent) * factor <= 100.0,
            "--online-percent {online_percent} times the --ramp factor {factor} exceeds 100"
        );
        let (game, sessions) = (Game::new(config, run.endpoint)?, Sessions::new(config));
        let active = sessions.get_active_range(SystemTime::now(), run.get_ramp_progress());
        let [login_count, logout_count] = [active.end, active.start].map(AtomicU64::new);
        let last_players = (0..SLOT_COUNT).map(|_| AtomicU64::new(0)).collect();
        let data = PopulationData::new(config);
        Ok(Self { run, game, data, sessions, login_count, logout_count, last_players })
    }

    pub fn preload(
        config: &WorkloadConfig,
        endpoint: &Endpoint,
        load: &LoadConfig,
    ) -> anyhow::Result<()> {
        write_data_set(endpoint, load, &GameData::new(config))?;
        write_data_set(endpoint, load, &PopulationData::new(config))
    }

    /// Logs the online players in, and sends about a minute of their operations in a few seconds.
    /// A cache keeps a key only after several uses.
    pub fn start_sessions(
        config: &WorkloadConfig,
        endpoint: &Endpoint,
        load: &LoadConfig,
    ) -> anyhow::Result<()> {
        let load = &LoadConfig {
            rate: load.rate * INITIAL_RATE_FACTOR,
            ramp: None,
            duration: INITIAL_LOAD_DURATION,
            warmup: Duration::ZERO,
            timeout: None,
            progress: false,
            ..load.clone()
        };
        let run = Run::new(endpoint, load, Default::default());
        let population = &Population::new(config, &run)?;
        let sessions = population.get_active_sessions();
        write_data_set(endpoint, load, &Logins { population, sessions })?;
        let report = run.execute(population)?;
        let wrong_count = report.summary.wrong_answer_count;
        anyhow::ensure!(
            wrong_count == 0,
            "{wrong_count} answers were wrong: {:?}",
            report.error_samples
        );
        Ok(())
    }

    fn create_login(&self, player: u32) -> Operation {
        Operation::Login { player, game_reads: self.game.create_reads(player) }
    }

    fn get_active_sessions(&self) -> Range<u64> {
        self.sessions.get_active_range(SystemTime::now(), self.run.get_ramp_progress())
    }
}

/// Advances `counter` past the next session of `part` and returns that session, or to `limit` if
/// none is below it.
fn take_session(counter: &AtomicU64, limit: u64, part: Part) -> Option<u64> {
    let increment = |count| (count < limit).then_some(count + 1);
    std::iter::from_fn(|| counter.fetch_update(Relaxed, Relaxed, increment).ok())
        .find(|&session| part.contains(session))
}

impl Workload for Population<'_> {
    type Operation = Operation;

    fn get_scripts(&self) -> Vec<String> {
        self.game.get_scripts()
    }

    fn generate(&self, rng: &mut SmallRng) -> Option<(Operation, Routing)> {
        let active = self.get_active_sessions();
        let route =
            |player, is_write| Routing::new(self.data.keys.get_player_slot(player), is_write);
        let part = self.run.config.part;
        if let Some(session) = take_session(&self.logout_count, active.start, part) {
            let player = self.sessions.get_player(session);
            return Some((Operation::Logout { player }, route(player, true)));
        }
        if let Some(session) = take_session(&self.login_count, active.end, part) {
            let player = self.sessions.get_player(session);
            return Some((self.create_login(player), route(player, false)));
        }
        let session = rng.random_range(active.start..active.end.max(active.start + 1));
        let player = self.sessions.get_player(session);
        self.last_players[usize::from(self.data.keys.get_player_slot(player))]
            .store(u64::from(player) + 1, Relaxed);
        let kind = match rng.random_range(0..100) {
            ..60 => {
                let (operation, routing) = self.game.generate_for_player(player, rng);
                return Some((Operation::Game(operation), routing));
            }
            60..75 => KeyKind::Profile,
            75..85 => KeyKind::Friends,
            85..93 => KeyKind::History,
            93.. => KeyKind::Save,
        };
        Some((Operation::Read { player, kind, position: rng.random() }, route(player, false)))
    }

    fn encode(&self, operation: &Operation, round: Round, output: &mut Vec<u8>) -> usize {
        match *operation {
            Operation::Game(ref operation) => return self.game.encode(operation, round, output),
            Operation::Read { player, kind, position } => {
                self.data.encode_read(player, kind, position, output)
            }
            Operation::Logout { player } => self.data.encode_write(player, KeyKind::Save, output),
            Operation::Login { player, ref game_reads } => {
                game_reads.iter().for_each(|read| _ = self.game.encode(read, round, output));
                KEY_KINDS.iter().for_each(|&kind| self.data.encode_read(player, kind, 0, output));
                return game_reads.len() + KEY_KINDS.len();
            }
        }
        1
    }

    /// Reads a key that is in use. A probe of an absent key would need the disk, and the number of
    /// slots is not scaled down with the disk's limit.
    fn encode_probe(&self, slot: u16, output: &mut Vec<u8>) {
        match self.last_players[usize::from(slot)].load(Relaxed).checked_sub(1) {
            Some(player) => self.data.encode_read(player as u32, KeyKind::Friends, 0, output),
            None => self.game.encode_probe(slot, output),
        }
    }

    fn check(&self, operation: &mut Operation, round: Round, replies: &mut Replies) -> Option<()> {
        match *operation {
            Operation::Game(ref mut operation) => self.game.check(operation, round, replies),
            Operation::Read { player, kind, position } => {
                self.data.check_read(player, kind, position, replies)
            }
            Operation::Logout { .. } => replies.expect_string("OK"),
            Operation::Login { player, ref mut game_reads } => {
                game_reads.iter_mut().try_for_each(|read| self.game.check(read, round, replies))?;
                (KEY_KINDS.iter())
                    .try_for_each(|&kind| self.data.check_read(player, kind, 0, replies))
            }
        }
    }
}

/// The logins of the players that are online.
struct Logins<'a> {
    population: &'a Population<'a>,
    sessions: Range<u64>,
}

impl Logins<'_> {
    const KEY_COUNT: u64 = 7;

    fn get_player(&self, command_index: u64) -> u32 {
        self.population.sessions.get_player(self.sessions.start + command_index / Self::KEY_COUNT)
    }
}

impl DataSet for Logins<'_> {
    fn get_command_count(&self) -> u64 {
        Self::KEY_COUNT * (self.sessions.end - self.sessions.start)
    }

    fn get_slot(&self, command_index: u64) -> u16 {
        self.population.data.keys.get_player_slot(self.get_player(command_index))
    }

    fn encode_command(&self, command_index: u64, output: &mut Vec<u8>) {
        let (Population { game, data, .. }, player) =
            (self.population, self.get_player(command_index));
        let key_index = (command_index % Self::KEY_COUNT) as usize;
        match key_index.checked_sub(KEY_KINDS.len()) {
            None => data.encode_read(player, KEY_KINDS[key_index], 0, output),
            Some(index) => _ = game.encode(&game.create_reads(player)[index], Round::Only, output),
        }
    }

    fn get_pipeline_depth(&self) -> usize {
        4
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_session_belongs_to_one_part_and_all_counters_reach_the_limit() {
        let take_sessions = |index| {
            let (counter, part) = (AtomicU64::new(10), Part { index, count: 3 });
            let sessions = Vec::from_iter(std::iter::from_fn(|| take_session(&counter, 15, part)));
            (sessions, counter.into_inner())
        };
        assert_eq!(
            [0, 1, 2].map(take_sessions),
            [(vec![12], 15), (vec![10, 13], 15), (vec![11, 14], 15)]
        );
    }
}
