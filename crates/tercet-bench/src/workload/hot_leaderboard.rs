//! The `hot-leaderboard` workload: all operations use the first large leaderboard of `game`.

use std::cell::RefCell;
use std::num::NonZeroU32;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::{Acquire, Release};

use rand::RngExt;
use rand::rngs::SmallRng;
use tercet_resp::hash_slot;

use super::game::{self, Game, LeaderboardAction};
use super::game_data::RESIDUE_MODULUS;
use super::keys::KeyNames;
use super::{IndexDistribution, Replies, Round, Routing, Workload, WorkloadConfig, require};
use crate::generator::Endpoint;

const TOP_LENGTH: usize = 100;

thread_local! {
    /// The last reply whose entries were valid. Checking them takes longer than serving them.
    static LAST_TOP: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

#[derive(Debug)]
pub(super) struct Operation {
    member: u32,
    action: LeaderboardAction,
    /// Acknowledged before the operation started. Scores only grow, so a lower one is stale.
    min_score: i64,
}

impl Operation {
    fn convert_to_game(&self) -> game::Operation {
        game::Operation::Leaderboard { leaderboard: 0, member: self.member, action: self.action }
    }
}

pub(super) struct HotLeaderboard {
    game: Game,
    slot: u16,
    members: IndexDistribution,
    /// By member, the highest score that this generator has seen.
    scores: Vec<AtomicI64>,
    top_score: AtomicI64,
}

impl HotLeaderboard {
    pub fn new(config: &WorkloadConfig, endpoint: &Endpoint) -> anyhow::Result<Self> {
        let member_count = NonZeroU32::try_from(config.leaderboard_members)?;
        Ok(Self {
            game: Game::new(config, endpoint)?,
            slot: hash_slot(&KeyNames::new(config).format_leaderboard_key(0)),
            members: IndexDistribution::new(
                member_count,
                config.zipf.unwrap_or(0.99),
                config.seed,
            )?,
            scores: (0..member_count.get()).map(|_| AtomicI64::new(0)).collect(),
            top_score: AtomicI64::new(0),
        })
    }
}

impl Workload for HotLeaderboard {
    type Operation = Operation;

    fn generate(&self, rng: &mut SmallRng) -> Option<(Operation, Routing)> {
        use LeaderboardAction::*;
        let member = self.members.sample(rng);
        let score = &self.scores[member as usize];
        // In ten thousands per second at the target rate.
        let (action, min_score) = match rng.random_range(0..62) {
            ..30 => (GetTop(TOP_LENGTH), self.top_score.load(Acquire)),
            30..45 => (GetRank, 0),
            45..60 => (GetScore, score.load(Acquire)),
            60.. => (Increment(RESIDUE_MODULUS * rng.random_range(1..=100)), score.load(Acquire)),
        };
        let routing = Routing::new(self.slot, matches!(action, Increment(_)));
        Some((Operation { member, action, min_score }, routing))
    }

    fn encode(&self, operation: &Operation, round: Round, output: &mut Vec<u8>) -> usize {
        self.game.encode(&operation.convert_to_game(), round, output)
    }

    fn check(&self, operation: &mut Operation, round: Round, replies: &mut Replies) -> Option<()> {
        let is_top = matches!(operation.action, LeaderboardAction::GetTop(_));
        if !(is_top && LAST_TOP.with_borrow(|last| last == replies.0)) {
            self.game.check(&mut operation.convert_to_game(), round, &mut replies.clone())?;
            if is_top {
                LAST_TOP.with_borrow_mut(|last| replies.0.clone_into(last));
            }
        }
        if let LeaderboardAction::GetRank = operation.action {
            return Some(());
        }
        if is_top {
            replies.expect_array(2 * TOP_LENGTH)?;
            replies.read_string()?;
        }
        // A read counts too: no later one may return less, at any endpoint.
        let score = replies.read_integer()?;
        let member_score = (!is_top).then(|| &self.scores[operation.member as usize]);
        for known_score in member_score.into_iter().chain([&self.top_score]) {
            if known_score.load(Acquire) < score {
                known_score.fetch_max(score, Release);
            }
        }
        require(score >= operation.min_score)
    }
}
