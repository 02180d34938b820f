//! Runs a model client for each retry rule against the state machine, through random faults and gaps
//! between segments. No request may be repeated, reordered or left without a reply.
//!
//! `TERCET_SEED_COUNT` sets the number of runs for each scenario, and `TERCET_FIRST_SEED` the first seed. A failure
//! prints its run's trace.

mod checker;
mod client;
mod cluster;
mod library;
mod overload;
mod request;
mod scenario;
mod scripts;
mod session;
mod workload;

use std::time::Duration;

use tercet_pipeline::{ClientProfile, FailoverRetry, PipelineRetry};

use self::checker::Violation;
use self::cluster::Fault::{self, *};
use self::cluster::SLOT_FAULTS;
use self::library::*;
use self::scenario::{Coverage, Safeguard, Scenario};
use self::workload::Workload::{self, *};

const CRASHES: &[Fault] = &[Crash, Handoff];
const PAUSES: &[Fault] = &[Pause, Handoff];
const RESTARTS: &[Fault] = &[CrashAndRestart, PauseAndCrash, Drain];

fn make_scenario(library: Library, workload: Workload, faults: &'static [Fault]) -> Scenario {
    Scenario { workload, ..Scenario::new(library, faults) }
}

fn make_single_fault_scenario(
    library: Library,
    workload: Workload,
    faults: &'static [Fault],
) -> Scenario {
    Scenario { max_fault_count: 1, ..make_scenario(library, workload, faults) }
}

/// One handoff, in which the application must see no error.
fn make_planned_scenario(library: Library) -> Scenario {
    Scenario {
        allows_errors: false,
        known_seeds: if library.label == LETTUCE_6.label { &[6088, 7140] } else { &[] },
        ..make_single_fault_scenario(library, PlainPipelines, &[Handoff])
    }
}

/// Each caller has its own connections, so its next call must not get the error of the previous one.
fn make_refusal_end_scenario(library: Library) -> Scenario {
    let scenario = make_scenario(library, PlainPipelines, &[LongScript, Eviction]);
    Scenario { allows_stale_refusals: false, publishes: false, ..scenario }
}

fn make_idle_scenario(library: Library, connects_lazily: bool) -> Scenario {
    let scenario = make_single_fault_scenario(library, PlainPipelines, &[Crash]);
    Scenario { is_idle: true, connects_lazily, caller_count: 1, max_gap_ms: 5, ..scenario }
}

/// A node can lose its slots again while the client follows a redirect to it.
fn make_consecutive_drain_scenario(library: Library) -> Scenario {
    let scenario = make_scenario(library, PlainPipelines, &[Drain]);
    let known_seeds = &[1505, 2067, 5707, 7432, 8673];
    Scenario { max_handshake_ms: 200, caller_count: 1, max_gap_ms: 0, known_seeds, ..scenario }
}

fn make_library_scenario(library: Library, faults: &'static [Fault]) -> Scenario {
    let known_seeds: &[u64] = match library.rule {
        RetryRule::NodeAfterFirstError if faults == RESTARTS => &[8966],
        RetryRule::FailedAfterFirstError if faults == SLOT_FAULTS => &[3870, 4960, 8482, 8536],
        RetryRule::WholeAfterAnyRefusal if faults == SLOT_FAULTS => &[7165],
        _ => &[],
    };
    Scenario { known_seeds, ..Scenario::new(library, faults) }
}

fn list_scenarios(library: Library) -> Vec<Scenario> {
    let mut fault_lists = vec![PAUSES, &[Stop], CRASHES, RESTARTS];
    // GLIDE does not scatter its retries for an evicted key.
    fault_lists.push(match library.label == GLIDE.label {
        true => &[Handoff, Takeover, StorageOutage, LongScript],
        false => &SLOT_FAULTS,
    });
    let mut scenarios =
        Vec::from_iter(fault_lists.iter().map(|faults| make_library_scenario(library, faults)));
    if library.has_transactions {
        // With a second fault, the client can reload its map between WATCH and MULTI.
        let max_fault_count = if library.routes_each_command { 1 } else { usize::MAX };
        let faults = &[Handoff, Takeover, StorageOutage, Crash, Pause, Stop];
        scenarios.push(Scenario { max_fault_count, ..make_scenario(library, Watches, faults) });
        scenarios.extend(
            library
                .routes_each_command
                .then(|| Scenario { workload: Watches, ..make_planned_scenario(library) }),
        );
    }
    // Lettuce 6 is redirected only for a single read.
    let busy_stop = Scenario {
        max_delay_ms: 0,
        ..make_single_fault_scenario(library, PlainPipelines, &[Stop])
    };
    scenarios.extend((library.label != LETTUCE_6.label).then_some(busy_stop));
    // Jedis passes the MOVED of a transaction on.
    scenarios.extend((library.label != JEDIS.label).then(|| make_planned_scenario(library)));
    scenarios.extend((!library.is_multiplexed).then(|| make_refusal_end_scenario(library)));
    scenarios
}

fn check_library(library: Library) {
    let coverage = Coverage::from_iter(
        list_scenarios(library).into_iter().flat_map(Scenario::assert_no_violation),
    );
    let errors = ["redirect", "no owner", "outage", "script", "failed fetch", "partial request"];
    for event in errors.into_iter().chain(["failed commit", "unconfirmed read", "fenced read"]) {
        let is_exempt = (library.label, event) == (GLIDE.label, "failed fetch");
        assert!(is_exempt || coverage.contains(event), "{} has met no {event}", library.label);
    }
    let profile = library.find_profile();
    assert_eq!(coverage.contains("retry window"), profile.failover_retry.is_guarded());
    assert!(profile.repeats_unanswered_writes || !coverage.contains("write in doubt"));
    assert!(profile.forwarding.is_none() || coverage.contains("forwarding"));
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
    fred: FRED,
    glide: GLIDE,
    go_redis: GO_REDIS,
    ioredis: IOREDIS,
    ioredis_commands: IOREDIS_COMMANDS,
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
    unnamed_go_redis: UNNAMED_GO_REDIS,
    unnamed_ioredis: UNNAMED_IOREDIS,
    unnamed_ioredis_6: UNNAMED_IOREDIS_6,
    valkey_py: VALKEY_PY,
}

#[test]
fn unawaited_writes_keep_their_order_through_failures() {
    for library in [IOREDIS_COMMANDS, NODE_REDIS_COMMANDS, STACK_EXCHANGE] {
        make_single_fault_scenario(
            library,
            UnawaitedWrites,
            &[Crash, Pause, Takeover, StorageOutage],
        )
        .assert_no_violation();
    }
}

#[test]
fn replayed_writes_do_not_follow_later_ones() {
    let mut scenario = make_single_fault_scenario(LETTUCE, UnawaitedWrites, &[Crash]);
    scenario.assert_no_violation();
    // Reports hide the need for the rule only because this caller never pauses.
    scenario.removed_safeguard = Some(Safeguard::RedirectReports);
    scenario.assert_no_violation();
    scenario.profile.replay_rule = None;
    expect_reordered_request(scenario);
}

#[test]
fn unawaited_writes_of_node_redis_keep_their_order_through_planned_moves() {
    let scenario =
        make_single_fault_scenario(NODE_REDIS_COMMANDS, UnawaitedWrites, &[Handoff, Stop]);
    let coverage = Scenario { allows_errors: false, ..scenario }.assert_no_violation();
    assert!(coverage.contains("held write"));
}

#[test]
fn first_writes_of_an_idle_client_keep_their_order_long_after_a_crash() {
    for (library, connects_lazily) in [(GLIDE, false), (IOREDIS_5_COMMANDS, true)] {
        let coverage = make_idle_scenario(library, connects_lazily).assert_no_violation();
        assert!(coverage.contains("held write") && coverage.contains("retry window"));
        assert_eq!(coverage.contains("scatter report"), connects_lazily);
    }
}

#[test]
fn consecutive_drains_reorder_no_pipeline_of_ioredis() {
    for library in [IOREDIS_COMMANDS, IOREDIS_5_COMMANDS, UNNAMED_IOREDIS] {
        let scenario = make_consecutive_drain_scenario(library);
        Scenario { allows_errors: false, ..scenario }.assert_no_violation();
        expect_reordered_request(Scenario {
            removed_safeguard: Some(Safeguard::MapHold),
            ..scenario
        });
    }
}

/// The rest of a pipeline that has had MOVED is not forwarded if it comes within a second.
#[test]
fn long_gap_reorders_no_pipeline_in_one_handoff() {
    // It loads the map before it follows a redirect.
    let slow_node_redis = Library { rule: RetryRule::RedirectsAndReads, ..NODE_REDIS };
    for library in [IOREDIS, JEDIS, slow_node_redis, REDIS_PY] {
        let scenario = make_single_fault_scenario(library, Pipelines, &[Handoff]);
        let scenario = Scenario { max_gap_ms: 300, publishes: false, ..scenario };
        scenario.assert_no_violation();
        // The input stalls inside a request for over a second.
        scenario.assert_no_violation_in(314..315);
    }
}

/// In this run a slot moves while its requests are forwarded, and the forwarding node's map is old.
#[test]
fn forwarded_and_later_requests_are_redirected_to_one_node() {
    Scenario::new(LETTUCE_6, &SLOT_FAULTS).assert_no_violation_in(5192..5193);
}

#[test]
fn removing_a_safeguard_causes_a_violation() {
    use Safeguard::*;
    let make_slot_scenario = |library| Scenario::new(library, &SLOT_FAULTS);
    for (safeguard, scenario) in [
        (RefusalOfLaterRequests, make_slot_scenario(RUEIDIS)),
        (LaterExecutions, make_slot_scenario(RUEIDIS)),
        (LateRefusals, make_slot_scenario(RUEIDIS)),
        (ExecutedWrites, make_slot_scenario(REDIS_RS)),
        (CommittedWrites, make_slot_scenario(REDIS_RS)),
        (MessageOrder, make_slot_scenario(GO_REDIS)),
        (SegmentGap, make_slot_scenario(RUEIDIS)),
        (PartialRequests, make_slot_scenario(RUEIDIS)),
        (Wakeups, make_slot_scenario(RUEIDIS)),
        (LastByte, make_refusal_end_scenario(GO_REDIS)),
        (HeldRedirects, Scenario::new(NODE_REDIS_4, &[Handoff])),
        (ScatterReports, make_idle_scenario(IOREDIS_5_COMMANDS, true)),
        (Intermediaries, Scenario::new(REDIS_RS, CRASHES)),
        (Barrier, Scenario::new(FRED, &[Stop])),
        (NullForWatch, make_single_fault_scenario(IOREDIS, Watches, &[Handoff])),
        (TakeoverInTunnel, Scenario::new(IOREDIS_COMMANDS, PAUSES)),
    ] {
        Scenario { removed_safeguard: Some(safeguard), ..scenario }.expect_violation();
    }
}

#[test]
fn removing_a_behaviour_from_a_profile_causes_a_violation() {
    type Change = fn(&mut ClientProfile);
    let unguard: Change = |profile| profile.failover_retry = FailoverRetry::UNGUARDED;
    let make_slot_scenario = |library| Scenario::new(library, &SLOT_FAULTS);
    let make_unawaited_scenario =
        |library, faults| make_single_fault_scenario(library, UnawaitedWrites, faults);
    let changes: [(Scenario, Change); _] = [
        (make_slot_scenario(GO_REDIS), |profile| {
            profile.repeats_pipeline_after_first_error = false
        }),
        (Scenario::new(REDISSON, &[StorageOutage, Eviction, LongScript]), |profile| {
            profile.repeats_failures_after_first_error = false
        }),
        (make_slot_scenario(REDIS_PY), |profile| profile.repeats_writes_after_cluster_down = false),
        (make_slot_scenario(VALKEY_PY), |profile| {
            profile.repeats_writes_after_cluster_down = false
        }),
        (make_slot_scenario(NODE_REDIS_4), |profile| {
            profile.pipeline_retry = PipelineRetry::RefusedRequests
        }),
        (make_slot_scenario(REDIS_RB_4), |profile| {
            profile.pipeline_retry = PipelineRetry::RefusedRequests
        }),
        (make_slot_scenario(REDIS_RS), |profile| {
            profile.pipeline_retry = PipelineRetry::WholeAfterRedirect
        }),
        (Scenario::new(GO_REDIS, &[Handoff]), |profile| {
            profile.repeats_queued_commands_singly = false
        }),
        (Scenario::new(FRED, &[Stop]), |profile| profile.reorders_on_first_redirect = false),
        (make_single_fault_scenario(REDIS_RS, Watches, &[Pause]), |profile| {
            profile.routes_watch_separately = false
        }),
        (make_unawaited_scenario(NODE_REDIS_COMMANDS, &[Pause]), |profile| {
            profile.leaves_silent_node = false
        }),
        (
            Scenario {
                allows_errors: false,
                ..make_unawaited_scenario(NODE_REDIS_COMMANDS, &[Handoff])
            },
            |profile| profile.overtakes_forwarded_writes = false,
        ),
        (make_unawaited_scenario(IOREDIS_COMMANDS, &[Pause]), |profile| {
            profile.failover_retry.duration_after_silence = Duration::from_millis(1)
        }),
        (make_single_fault_scenario(REDIS_RS, Watches, &[Crash]), unguard),
        (make_planned_scenario(NODE_REDIS), |profile| profile.forwarding = None),
        (make_planned_scenario(REDIS_RS), |profile| profile.forwarding = None),
    ];
    let allow_repeats: Change = |profile| profile.repeats_unanswered_writes = false;
    let make_crash_scenario = |library| Scenario::new(library, &[Crash]);
    let windows = [GLIDE, IOREDIS_COMMANDS].map(|library| (make_crash_scenario(library), unguard));
    let digests = [GO_REDIS, JEDIS, REDIS_PY, REDIS_RB_4, UNKNOWN, VALKEY_PY]
        .map(|library| (make_crash_scenario(library), allow_repeats));
    for (mut scenario, change) in changes.into_iter().chain(windows).chain(digests) {
        change(&mut scenario.profile);
        scenario.expect_violation();
    }
}

#[track_caller]
fn expect_repeated_write(scenario: Scenario) {
    let violation = scenario.expect_violation();
    assert!(
        matches!(violation, Violation::Repeated(_) | Violation::WrongOutcome(_)),
        "{violation:?}"
    );
}

#[track_caller]
fn expect_reordered_request(scenario: Scenario) {
    let violation = scenario.expect_violation();
    assert!(matches!(violation, Violation::Reordered(_)), "{violation:?}");
}

/// The library opens a connection by its old map, and drops it when the delayed new map arrives.
#[test]
fn known_issue_consecutive_drains_fail_a_write_of_ioredis() {
    let scenario =
        Scenario { allows_errors: false, ..make_consecutive_drain_scenario(IOREDIS_COMMANDS) };
    let violations = scenario.list_known_violations();
    assert!(
        violations.iter().all(|violation| matches!(violation, Violation::Failed(_))),
        "{violations:?}"
    );
}

/// The library sends the unanswered read by its new map, and the writes before it by their old redirects.
#[test]
fn known_issue_two_crashes_reorder_a_read_of_go_redis() {
    let violations = make_library_scenario(GO_REDIS, RESTARTS).list_known_violations();
    assert!(
        matches!(violations[..], [Violation::Reordered(read)] if !read.is_write()),
        "{violations:?}"
    );
}

/// Two callers keep the connection busy after a redirect to the same node, so the required gap shrinks.
#[test]
fn known_issue_short_gap_reorders_a_pipeline_on_a_busy_connection() {
    let violations = make_planned_scenario(LETTUCE_6).list_known_violations();
    assert!(
        violations.iter().all(|violation| matches!(violation, Violation::Reordered(_))),
        "{violations:?}"
    );
}

/// The same after TRYAGAIN, also for an unknown library. The library repeats the writes behind the gap.
#[test]
fn known_issue_short_gap_hides_a_write_of_redis_rs_on_a_busy_connection() {
    let violations = make_library_scenario(REDIS_RS, &SLOT_FAULTS).list_known_violations();
    assert!(matches!(violations[..], [Violation::WrongOutcome(_)]), "{violations:?}");
}

/// Behind a MOVED, the library also repeats the requests that a second fault has failed.
#[test]
fn known_issue_redisson_reorders_a_failed_request_behind_a_redirect() {
    use Violation::{Reordered, WrongOutcome};
    let violations = make_library_scenario(REDISSON, &SLOT_FAULTS).list_known_violations();
    assert!(
        matches!(violations[..], [Reordered(_), Reordered(_), Reordered(_), WrongOutcome(_)]),
        "{violations:?}"
    );
}

#[test]
fn known_issue_long_gap_repeats_a_write_of_redis_rs() {
    expect_repeated_write(Scenario { max_gap_ms: 220, ..Scenario::new(REDIS_RS, &[Stop]) });
}

/// A takeover replaces the pending reply of a read while a later request waits.
#[test]
fn fred_gets_no_redirect_that_cannot_be_withheld() {
    Scenario::new(FRED, &SLOT_FAULTS).assert_no_violation_in(9659..9660);
}

#[test]
fn known_issue_long_gap_reorders_a_pipeline() {
    expect_reordered_request(Scenario { max_gap_ms: 300, ..Scenario::new(RUEIDIS, &SLOT_FAULTS) });
}

#[test]
fn unawaited_writes_keep_their_order_through_a_handoff() {
    for (library, safeguard) in [
        (IOREDIS_COMMANDS, Safeguard::RedirectReports),
        (LETTUCE, Safeguard::RedirectReports),
        (STACK_EXCHANGE, Safeguard::ForwardingAge),
    ] {
        let scenario = make_single_fault_scenario(library, UnawaitedWrites, &[Handoff]);
        scenario.assert_no_violation();
        expect_reordered_request(Scenario { removed_safeguard: Some(safeguard), ..scenario });
    }
}

#[test]
fn redisson_repeats_no_write_of_unknown_outcome_behind_a_refusal() {
    Scenario::new(REDISSON, &[StorageOutage, Eviction, LongScript]).assert_no_violation();
    make_single_fault_scenario(REDISSON, Pipelines, &[Takeover, Handoff, Pause])
        .assert_no_violation();
}

#[test]
fn redisson_repeats_no_write_of_unknown_outcome_behind_a_redirect() {
    let scenario = make_library_scenario(REDISSON, &SLOT_FAULTS);
    scenario.assert_no_violation();
    // The outage outlasts all retries.
    scenario.assert_no_violation_in(603..604);
}

#[test]
fn known_issue_crash_repeats_a_write_of_a_library_without_a_retry_window() {
    expect_repeated_write(Scenario::new(Library { label: "(phpredis) 6", ..JEDIS }, &[Crash]));
}

#[test]
fn write_to_a_silent_node_is_not_repeated_after_a_timeout() {
    for (library, milliseconds) in [(GO_REDIS, 1900), (REDIS_PY, 1000), (REDIS_RS, 1900)] {
        let client_timeout = Some(Duration::from_millis(milliseconds));
        let coverage =
            Scenario { client_timeout, publishes: false, ..Scenario::new(library, &[Pause]) }
                .assert_no_violation();
        assert!(coverage.contains("write in doubt"));
    }
}

/// The slot moves again while the write is forwarded, and one of the two forwarding nodes fails.
#[test]
fn write_through_two_tunnels_is_not_repeated() {
    Scenario::new(REDIS_RB_4, PAUSES).assert_no_violation_in(1756..1757);
    Scenario::new(UNKNOWN, CRASHES).assert_safeguard_is_needed(Safeguard::EarlierSenders, 722);
}

/// A read waits in a paused node, and the client then loads the new map.
#[test]
fn transaction_does_not_execute_without_its_watch_on_a_paused_node() {
    let faults = &[Handoff, Takeover, StorageOutage, Crash, Pause, Stop];
    make_single_fault_scenario(GLIDE, Watches, faults)
        .assert_safeguard_is_needed(Safeguard::MovedWatches, 2788);
}

/// The next request is for a crashed node. A retry of the read before its reply would be refused again.
#[test]
fn self_redirect_is_withheld_while_a_tunnel_awaits_a_takeover() {
    Scenario::new(LETTUCE_6, RESTARTS).assert_no_violation_in(1974..1975);
}

/// The library follows each redirect at once, and a second one puts a request behind a later one.
#[test]
fn slot_that_returns_reorders_no_redirected_writes() {
    Scenario::new(UNNAMED_IOREDIS, CRASHES)
        .assert_safeguard_is_needed(Safeguard::RedirectReports, 461);
    // The writes are redirected three times.
    Scenario::new(GLIDE, &[Handoff, Takeover, StorageOutage, LongScript])
        .assert_safeguard_is_needed(Safeguard::RedirectReports, 9489);
}

/// GLIDE reloads its map at most every 15 s, and until then sends each command for a failed node to any.
#[test]
fn stale_map_of_glide_reorders_no_writes_after_the_retry_window() {
    let scenario = make_single_fault_scenario(GLIDE, PlainPipelines, &[Crash]);
    let scenario = Scenario { keeps_stale_map: true, ..scenario };
    scenario.assert_no_violation();
    expect_reordered_request(Scenario {
        removed_safeguard: Some(Safeguard::RedirectReports),
        ..scenario
    });
}
