//! Operations, their encoding and their expected replies.

mod game;
mod game_data;
mod hot_leaderboard;
mod keys;
mod population;
mod preload;
mod sessions;
mod template;
mod text;

use std::num::NonZeroU32;

use anyhow::Context;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::Zipf;
use tercet_resp::{Frame, encode_request, parse_frame, parse_integer};

use self::game::Game;
use self::game_data::GameData;
use self::hot_leaderboard::HotLeaderboard;
use self::population::{Population, PopulationConfig};
use self::template::Templates;
use crate::generator::{Endpoint, LoadConfig, Run, get_slot_tag};
use crate::report::Report;

/// The position of a round trip within its operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Round {
    Only,
    /// A read-only round trip that [`Round::Second`] follows on the same connection.
    First,
    Second,
}

#[derive(Clone, Copy, Debug)]
pub struct Routing {
    pub slot: u16,
    pub is_write: bool,
    pub round: Round,
}

impl Routing {
    pub fn new(slot: u16, is_write: bool) -> Self {
        Self { slot, is_write, round: Round::Only }
    }
}

/// A source of operations, shared by all generator threads.
///
/// The commands of one round trip must be atomic: if the last is refused, none has taken effect.
pub trait Workload: Sync {
    type Operation: Send + std::fmt::Debug;

    /// Whether Tercet may slow it down to the slowest replica, as it does an import.
    const IS_BULK_LOAD: bool = false;

    /// Returns the Lua scripts that each connection loads.
    fn get_scripts(&self) -> Vec<String> {
        Vec::new()
    }

    /// Returns `None` when the workload is exhausted.
    fn generate(&self, rng: &mut SmallRng) -> Option<(Self::Operation, Routing)>;

    /// Appends the commands of one round trip to `output` and returns their count.
    fn encode(&self, operation: &Self::Operation, round: Round, output: &mut Vec<u8>) -> usize;

    /// Appends one read that shows whether `slot` answers again.
    fn encode_probe(&self, slot: u16, output: &mut Vec<u8>) {
        encode_request(output, &["EXISTS", get_slot_tag(slot)]);
    }

    /// Returns `None` if `replies`, which contain no top-level error, are a wrong answer.
    fn check(
        &self,
        operation: &mut Self::Operation,
        round: Round,
        replies: &mut Replies,
    ) -> Option<()>;
}

/// A cursor over complete replies. Each method returns `None` on a mismatch.
#[derive(Clone)]
pub struct Replies<'a>(&'a [u8]);

impl<'a> Replies<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    pub fn read_frame(&mut self) -> Option<Frame<'a>> {
        let (frame, length) = parse_frame(self.0).ok()??;
        self.0 = &self.0[length..];
        Some(frame)
    }

    pub fn read_string(&mut self) -> Option<&'a [u8]> {
        match self.read_frame()? {
            Frame::Bulk(bytes) | Frame::Simple(bytes) => Some(bytes),
            _ => None,
        }
    }

    /// Reads an integer, or a bulk string that holds one.
    pub fn read_integer(&mut self) -> Option<i64> {
        match self.read_frame()? {
            Frame::Integer(value) => Some(value),
            Frame::Bulk(bytes) => parse_integer(bytes),
            _ => None,
        }
    }

    pub fn expect_string(&mut self, expected: &str) -> Option<()> {
        require(self.read_string()? == expected.as_bytes())
    }

    pub fn expect_array(&mut self, element_count: usize) -> Option<()> {
        require(self.read_frame()? == Frame::Array(element_count))
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

/// Draws indexes below `count`: by Zipf's law, or uniformly if the exponent is 0.
struct IndexDistribution {
    count: u32,
    zipf: Option<Zipf<f64>>,
    /// The most frequent index. It depends on the seed, so that the hot slots differ between runs.
    offset: u64,
}

impl IndexDistribution {
    fn new(count: NonZeroU32, exponent: f64, seed: u64) -> anyhow::Result<Self> {
        let zipf = (exponent != 0.0).then(|| Zipf::new(count.get().into(), exponent)).transpose();
        let zipf = zipf.with_context(|| format!("--zipf {exponent} is invalid"))?;
        Ok(Self { count: count.get(), zipf, offset: seed % u64::from(count.get()) })
    }

    /// 0 for the most frequent index.
    fn get_rank(&self, index: u32) -> usize {
        ((u64::from(index) + u64::from(self.count) - self.offset) % u64::from(self.count)) as usize
    }

    fn sample(&self, rng: &mut SmallRng) -> u32 {
        match self.zipf {
            Some(zipf) => {
                ((rng.sample(zipf) as u64 - 1 + self.offset) % u64::from(self.count)) as u32
            }
            None => rng.random_range(0..self.count),
        }
    }
}

/// The `game` workload, unless there is `--population` or a `--command`.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Workload")]
pub struct WorkloadConfig {
    /// Seed of the data set [default: random]
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,

    /// Zipf exponent of players or keys; 0 is uniform [default: 0.99 for game, 0 for --command]
    #[arg(long)]
    pub zipf: Option<f64>,

    /// game: number of players
    #[arg(long, default_value = "2000000")]
    pub players: NonZeroU32,

    /// game: confine the players and small leaderboards to this many evenly spaced slots, by hash tags
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=16384))]
    pub slots: Option<u16>,

    /// game: number of large leaderboards
    #[arg(long, default_value = "3")]
    pub leaderboards: NonZeroU32,

    /// game: members of each large leaderboard
    #[arg(long, default_value_t = 5_000_000, value_parser = clap::value_parser!(u32).range(100..1_000_000_000))]
    pub leaderboard_members: u32,

    /// Use only the first large leaderboard: 30 top-100 ranges and 30 ranks or scores for 2 increments
    #[arg(long, conflicts_with_all = ["commands", "population"])]
    pub hot_leaderboard: bool,

    /// Command template that replaces game, such as '80 GET key:<key> => <value>'; repeatable
    /// (see docs/benchmarking.md)
    #[arg(long = "command", value_name = "TEMPLATE")]
    pub commands: Vec<String>,

    /// Template that the preload runs once for each key; repeatable
    #[arg(long, value_name = "TEMPLATE", requires = "commands")]
    pub setup: Vec<String>,

    /// Number of distinct values of <key>
    #[arg(long, default_value = "1000000")]
    pub keys: NonZeroU32,

    /// Number of distinct values of <member>
    #[arg(long, default_value = "100")]
    pub members: NonZeroU32,

    /// Slots over which the hash tag {<tag>} spreads the keys
    #[arg(long, value_delimiter = ',', default_value = "0", value_parser = clap::value_parser!(u16).range(..16384))]
    pub tag_slots: Vec<u16>,

    /// Bytes in <value> and <random>
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u32).range(..=512 << 20))]
    pub value_size: u32,

    #[command(flatten)]
    pub population: PopulationConfig,
}

impl WorkloadConfig {
    /// Writes the data set. Only the thread count of `load` applies.
    pub fn preload(&self, endpoint: &Endpoint, load: &LoadConfig) -> anyhow::Result<()> {
        if self.population.population {
            return Population::preload(self, endpoint, load);
        }
        if self.commands.is_empty() {
            return preload::write_data_set(endpoint, load, &GameData::new(self));
        }
        self.setup.iter().try_for_each(|text| {
            preload::write_data_set(endpoint, load, &template::Setup::new(self, text)?)
        })
    }

    /// Returns the size of the preloaded players and leaderboards, or else of each key with one value.
    pub fn count_live_bytes(&self) -> u64 {
        if self.commands.is_empty() {
            let player_bytes =
                u64::from(self.population.population) * self.population.count_player_bytes();
            return GameData::new(self).count_live_bytes()
                + u64::from(self.players.get()) * player_bytes;
        }
        let key_length = self.commands.iter().find_map(|text| template::measure_key(self, text));
        u64::from(self.keys.get()) * (key_length.unwrap_or(0) as u64 + u64::from(self.value_size))
    }

    /// Uses the keys that a run of `population` would have used recently.
    pub fn start_sessions(&self, endpoint: &Endpoint, load: &LoadConfig) -> anyhow::Result<()> {
        if !self.population.population {
            return Ok(());
        }
        Population::start_sessions(self, endpoint, load)
    }

    pub fn measure(&self, run: &Run) -> anyhow::Result<Report> {
        let report = if self.population.population {
            run.execute(&Population::new(self, run)?)?
        } else if self.hot_leaderboard {
            run.execute(&HotLeaderboard::new(self, run.endpoint)?)?
        } else if self.commands.is_empty() {
            run.execute(&Game::new(self, run.endpoint)?)?
        } else {
            run.execute(&Templates::new(self, run.endpoint)?)?
        };
        Ok(Report { seed: self.seed, ..report })
    }
}

/// Loads `source` on one node and returns its SHA-1 digest.
fn load_script(endpoint: &Endpoint, source: &str) -> anyhow::Result<String> {
    let reply = endpoint.query_any(|connection| connection.try_call(["SCRIPT", "LOAD", source]))?;
    Ok(reply.as_str().with_context(|| format!("SCRIPT LOAD failed: {reply:?}"))?.to_owned())
}
