//! Runs a model client for each retry rule against the state machine, through random faults and gaps
//! between segments. No request may be repeated, reordered or left without a reply.
//!
//! `TERCET_SEED_COUNT` sets the number of runs for each library. A failure prints its run's trace.

mod checker;
mod client;
mod cluster;
mod library;
mod request;
mod session;

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_log::Time;
use tercet_pipeline::{ClientProfile, FailoverRetry, PipelineRetry};

use self::checker::{Violation, check_history};
use self::client::Client;
use self::cluster::{Cluster, Fault, SLOT_FAULTS};
use self::library::*;
use self::request::Reply;
use self::session::Coverage;

const FAULT_DURATION: Duration = Duration::from_secs(3);
/// After the last fault, every pipeline has had its replies, and then succeeds, within this time.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(15);
const SUCCESSFUL_PIPELINE_COUNT: usize = 20;

/// A call that the model session can leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Safeguard {
    RefusalOfLaterRequests,
    LaterExecutions,
    LateRefusals,
    ExecutedWrites,
    CommittedWrites,
    MessageOrder,
    SegmentGap,
    Wakeups,
}

#[derive(Clone, Copy)]
struct Scenario {
    library: Library,
    profile: ClientProfile,
    faults: &'static [Fault],
    max_gap_ms: u64,
    publishes: bool,
    /// Set if the node has taken slots over recently, and so waits for no slow fetch.
    takeover_time: Option<Time>,
    removed_safeguard: Option<Safeguard>,
}

impl Scenario {
    fn new(library: Library) -> Self {
        Self {
            library,
            profile: *library.find_profile(),
            faults: &SLOT_FAULTS,
            max_gap_ms: 40,
            // Other libraries may share a connection, so their messages are published in any case.
            publishes: [GO_REDIS.label, JEDIS.label].contains(&library.label),
            takeover_time: None,
            removed_safeguard: None,
        }
    }

    fn run(
        mut self,
        seed: u64,
        coverage: &mut Coverage,
        trace: &mut Option<Vec<String>>,
    ) -> Result<(), Violation> {
        let mut cluster = Cluster::new(ChaCha8Rng::seed_from_u64(seed));
        self.takeover_time = cluster.generator.random_bool(0.5).then_some(cluster.now);
        let mut client = Client::new(self, &cluster);
        client.trace = trace.take();
        let result = self.run_client(&mut cluster, &mut client, coverage);
        *trace = client.trace;
        check_history(
            &cluster,
            &client.finished_pipelines,
            self.faults.contains(&Fault::Crash),
            self.library,
        )
        .and(result)
    }

    fn run_client(
        &self,
        cluster: &mut Cluster,
        client: &mut Client,
        coverage: &mut Coverage,
    ) -> Result<(), Violation> {
        let fault_end = cluster.now + FAULT_DURATION;
        while cluster.now < fault_end || !cluster.is_healthy() {
            if cluster.now < fault_end && cluster.generator.random_ratio(1, 300) {
                let fault = *self.faults.choose(&mut cluster.generator).unwrap();
                cluster.start_fault(fault);
            }
            cluster.advance();
            client.advance(cluster, coverage, true);
        }
        let (deadline, start) = (cluster.now + RECOVERY_TIMEOUT, client.finished_pipelines.len());
        let has_recovered = |client: &Client| {
            let successes = client.finished_pipelines[start..].iter().rev().take_while(|entries| {
                entries.iter().all(|entry| matches!(entry.reply, Some(Reply::Success(_))))
            });
            successes.count() >= SUCCESSFUL_PIPELINE_COUNT
        };
        let mut may_start = true;
        while may_start || !client.is_idle() {
            if cluster.now > deadline {
                let is_stuck = !may_start
                    || client.finished_pipelines.len() < start + SUCCESSFUL_PIPELINE_COUNT;
                return Err(if is_stuck { Violation::Unanswered } else { Violation::NoRecovery });
            }
            cluster.advance();
            client.advance(cluster, coverage, may_start);
            may_start = may_start && !has_recovered(client);
        }
        Ok(())
    }

    /// The first violation in `seed_count` runs, and its seed.
    fn find_violation(self, seed_count: u64, coverage: &mut Coverage) -> Option<(u64, Violation)> {
        (0..seed_count).find_map(|seed| Some((seed, self.run(seed, coverage, &mut None).err()?)))
    }

    /// Returns the kinds of events that the runs have met.
    #[track_caller]
    fn assert_no_violation(self) -> Coverage {
        let seed_count =
            std::env::var("TERCET_SEED_COUNT").map_or(200, |count| count.parse().unwrap());
        let mut coverage = Coverage::new();
        if let Some((seed, violation)) = self.find_violation(seed_count, &mut coverage) {
            let mut trace = Some(Vec::new());
            _ = self.run(seed, &mut coverage, &mut trace);
            panic!(
                "{}\n{}, seed {seed}: {violation:?}",
                trace.unwrap().join("\n"),
                self.library.label
            );
        }
        coverage
    }

    #[track_caller]
    fn expect_violation(self) -> Violation {
        let (label, safeguard) = (self.library.label, self.removed_safeguard);
        let violation = self.find_violation(2000, &mut Coverage::new());
        violation.unwrap_or_else(|| panic!("{label} without {safeguard:?} has no violation")).1
    }
}

fn check_library(library: Library) {
    let coverage = Scenario::new(library).assert_no_violation();
    let errors = ["redirect", "no owner", "outage", "script", "failed fetch"];
    for event in errors.into_iter().chain(["failed commit", "unconfirmed read", "fenced read"]) {
        assert!(coverage.contains(event), "{} has met no {event}", library.label);
    }
    assert_eq!(coverage.contains("forwarding"), library.find_profile().forwarding.is_some());
}

macro_rules! test_libraries {
    ($($name:ident: $library:expr),* $(,)?) => {
        $(#[test]
        fn $name() {
            check_library($library);
        })*
    };
}

test_libraries! {
    go_redis: GO_REDIS,
    ioredis: IOREDIS,
    jedis: JEDIS,
    lettuce: LETTUCE,
    lettuce_6: LETTUCE_6,
    node_redis: NODE_REDIS,
    node_redis_4: NODE_REDIS_4,
    redis_py: REDIS_PY,
    redis_rb_4: REDIS_RB_4,
    redis_rs: REDIS_RS,
    rueidis: RUEIDIS,
    stack_exchange: STACK_EXCHANGE,
    unknown: UNKNOWN,
    valkey_py: VALKEY_PY,
}

fn make_crash_scenario(library: Library) -> Scenario {
    Scenario { faults: &[Fault::Crash], publishes: false, ..Scenario::new(library) }
}

#[test]
fn crash_repeats_no_write_of_a_library_that_resends_none() {
    for library in [JEDIS, NODE_REDIS, RUEIDIS, STACK_EXCHANGE] {
        make_crash_scenario(library).assert_no_violation();
    }
}

#[test]
fn only_the_retry_window_keeps_resent_writes_from_executing_after_a_crash() {
    for library in [GLIDE, IOREDIS_COMMANDS, REDIS_PY, VALKEY_PY] {
        let mut scenario = make_crash_scenario(library);
        scenario.assert_no_violation();
        scenario.profile.failover_retry = FailoverRetry::Unguarded;
        scenario.expect_violation();
    }
}

#[test]
fn removing_a_safeguard_causes_a_violation() {
    use Safeguard::*;
    for (safeguard, library) in [
        (RefusalOfLaterRequests, RUEIDIS),
        (LaterExecutions, RUEIDIS),
        (LateRefusals, RUEIDIS),
        (ExecutedWrites, REDIS_RS),
        (CommittedWrites, REDIS_RS),
        (MessageOrder, GO_REDIS),
        (SegmentGap, RUEIDIS),
        (Wakeups, RUEIDIS),
    ] {
        Scenario { removed_safeguard: Some(safeguard), ..Scenario::new(library) }
            .expect_violation();
    }
}

#[test]
fn removing_a_behaviour_from_a_profile_causes_a_violation() {
    type Change = fn(&mut ClientProfile);
    let changes: [(Library, Change); 6] = [
        (GO_REDIS, |profile| profile.repeats_pipeline_after_first_error = false),
        (REDIS_PY, |profile| profile.repeats_writes_after_cluster_down = false),
        (VALKEY_PY, |profile| profile.repeats_writes_after_cluster_down = false),
        (NODE_REDIS_4, |profile| profile.pipeline_retry = PipelineRetry::RefusedRequests),
        (REDIS_RB_4, |profile| profile.pipeline_retry = PipelineRetry::RefusedRequests),
        (REDIS_RS, |profile| profile.pipeline_retry = PipelineRetry::WholeAfterRedirect),
    ];
    for (library, change) in changes {
        let mut scenario = Scenario::new(library);
        change(&mut scenario.profile);
        scenario.expect_violation();
    }
}

#[test]
fn known_issue_long_gap_reorders_a_pipeline() {
    let violation = Scenario { max_gap_ms: 300, ..Scenario::new(RUEIDIS) }.expect_violation();
    assert!(matches!(violation, Violation::Reordered(_)), "{violation:?}");
}

#[test]
fn known_issue_redisson_repeats_a_write_of_unknown_outcome() {
    let violation = Scenario::new(REDISSON).expect_violation();
    assert!(
        matches!(violation, Violation::Repeated(_) | Violation::WrongOutcome(_)),
        "{violation:?}"
    );
}

#[test]
fn known_issue_redis_rb_repeats_a_write_behind_a_redirect_for_another_slot() {
    let violation = Scenario::new(Library { span: Span::OneNode, ..REDIS_RB_4 }).expect_violation();
    assert!(
        matches!(violation, Violation::Repeated(_) | Violation::WrongOutcome(_)),
        "{violation:?}"
    );
}
