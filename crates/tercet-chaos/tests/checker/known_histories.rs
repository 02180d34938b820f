//! Minimal histories of one key group. Times are in milliseconds.

use std::ops::Range;
use std::time::Duration;

use tercet_chaos::check::ViolationKind::{self, *};
use tercet_chaos::check::{CheckConfig, check_history};
use tercet_chaos::history::{GroupId, History, Method, Operation, Outcome, PartInfo};
use tercet_chaos::merge::merge_histories;
use tercet_chaos::model::Command::{self, *};

const OK: &[Option<i64>] = &[];

/// Builds an operation on a connection of its own, identified by its call time.
fn build_operation(times: Range<i64>, commands: &[Command], outcome: Outcome) -> Operation {
    Operation {
        group: GroupId { slot: 0, generation: 0 },
        method: Method::Multi,
        commands: commands.into(),
        node_index: 0,
        connection_id: times.start as u32,
        sequence: times.start as u32 + 1,
        call_time: times.start * 1000,
        return_time: times.end * 1000,
        outcome,
    }
}

fn build_transaction(
    times: Range<i64>,
    commands: &[Command],
    replies: &[&[Option<i64>]],
) -> Operation {
    build_operation(
        times,
        commands,
        Outcome::Success(replies.iter().map(|&reply| reply.into()).collect()),
    )
}

fn build_success(times: Range<i64>, command: Command, reply: &[Option<i64>]) -> Operation {
    build_transaction(times, &[command], &[reply])
}

fn build_history(operations: &[Operation]) -> History {
    let load_end_time = operations.iter().map(|operation| operation.return_time).max().unwrap();
    History { slots: vec![0], load_end_time, operations: operations.to_vec(), ..History::default() }
}

/// Ignores the missing final read, which these short histories omit.
fn find_violations_with(operations: &[Operation], config: &CheckConfig) -> Vec<ViolationKind> {
    let violations = check_history(&build_history(operations), config).violations;
    violations
        .iter()
        .map(|violation| violation.kind)
        .filter(|&kind| kind != MissingFinalRead)
        .collect()
}

fn find_violations(operations: &[Operation]) -> Vec<ViolationKind> {
    find_violations_with(operations, &CheckConfig::default())
}

#[test]
fn read_may_miss_a_concurrent_write_but_not_an_acknowledged_one() {
    let write = build_success(0..10, SetRegister(1), OK);
    assert_eq!(find_violations(&[write.clone(), build_success(5..15, GetRegister, &[None])]), []);
    assert_eq!(
        find_violations(&[write, build_success(11..15, GetRegister, &[None])]),
        [NotLinearizable]
    );
}

fn build_part(index: u16, start_time: Range<i64>, operations: &[Operation]) -> History {
    let start_time = start_time.start * 1000..=start_time.end * 1000;
    let part = Some(PartInfo { run_id: 1, index, count: 2, start_time });
    History { part, addresses: vec![format!("node:{index}")], ..build_history(operations) }
}

#[test]
fn merged_read_is_stale_only_beyond_clock_uncertainty() {
    let writer = build_part(0, 1000..1002, &[build_success(100..110, SetRegister(1), OK)]);
    let read = [build_success(100..101, GetRegister, &[None])];
    let check_with_reader_start = |start_time| {
        let parts = vec![writer.clone(), build_part(1, start_time, &read)];
        find_violations(&merge_histories(parts).unwrap().operations)
    };
    assert_eq!(check_with_reader_start(1011..1050), []);
    assert_eq!(check_with_reader_start(1013..1050), [NotLinearizable]);
    assert!(merge_histories(vec![writer.clone()]).is_err());
    assert!(merge_histories(vec![writer.clone(), writer]).is_err());
}

#[test]
fn merge_keeps_exact_order_in_slot_of_one_recorder() {
    let operations =
        [build_success(0..10, SetRegister(1), OK), build_success(11..15, GetRegister, &[None])];
    let other =
        History { slots: vec![1], operations: Vec::new(), ..build_part(1, 0..50, &operations) };
    let merged = merge_histories(vec![build_part(0, 0..50, &operations), other]).unwrap();
    assert_eq!(find_violations(&merged.operations), [NotLinearizable]);
}

#[test]
fn lost_or_repeated_write_of_each_type_is_rejected() {
    let cases: [(_, _, _, &[Option<i64>]); 6] = [
        (IncrementCounter(5), 5, GetCounter, &[Some(10)]),
        (PushList(7), 1, GetList, &[]),
        (PushList(7), 1, GetList, &[Some(7), Some(7)]),
        (SetField(0, 7), 1, GetFields, &[None; 4]),
        (IncrementScore(2, 7), 7, GetScores, &[Some(2), Some(14)]),
        (PadHash, 600, CountFields, &[Some(599)]),
    ];
    for (write, write_reply, read, read_reply) in cases {
        let operations = [
            build_success(0..1, write, &[Some(write_reply)]),
            build_success(2..3, read, read_reply),
        ];
        assert_eq!(find_violations(&operations), [NotLinearizable], "{write:?}");
    }
}

#[test]
fn each_failure_permits_only_its_own_effects() {
    let refused = Outcome::Refused("TRYAGAIN".to_owned());
    for (outcome, first_read, second_read, is_legal) in [
        (Outcome::Unanswered, None, None, true),
        (Outcome::Unanswered, None, Some(1), true),
        (Outcome::Unanswered, Some(1), None, false),
        (Outcome::Undetermined, None, None, true),
        (Outcome::Undetermined, Some(1), Some(1), true),
        (Outcome::Undetermined, None, Some(1), false),
        (refused.clone(), None, None, true),
        (refused, Some(1), Some(1), false),
    ] {
        let operations = [
            build_operation(0..1, &[SetRegister(1)], outcome),
            build_success(2..3, GetRegister, &[first_read]),
            build_success(4..5, GetRegister, &[second_read]),
        ];
        assert_eq!(find_violations(&operations).is_empty(), is_legal, "{operations:?}");
    }
}

#[test]
fn torn_purchase_is_rejected() {
    let operations = [
        build_operation(0..1, &[DebitBalance(5), GrantGems(5)], Outcome::Unanswered),
        build_transaction(2..3, &[GetBalance, GetGems], &[&[Some(-5)], &[None]]),
    ];
    assert_eq!(find_violations(&operations), [NotLinearizable, CurrencyNotConserved]);
}

#[test]
fn missed_watch_conflict_is_rejected() {
    let operations = [
        build_transaction(0..1, &[SetBalance(-5), GrantGems(5)], &[OK, &[Some(5)]]),
        build_transaction(2..3, &[SetBalance(-3), GrantGems(3)], &[OK, &[Some(8)]]),
    ];
    assert_eq!(find_violations(&operations), [CurrencyNotConserved]);
}

#[test]
fn concurrent_writes_may_be_reordered_only_across_connections() {
    let mut operations = [
        build_success(0..10, PushList(1), &[Some(2)]),
        build_success(1..10, PushList(2), &[Some(1)]),
    ];
    assert_eq!(find_violations(&operations), []);
    operations[1].connection_id = operations[0].connection_id;
    assert_eq!(find_violations(&operations), [PipelineReordered]);
}

#[test]
fn key_expires_once_and_on_time() {
    for (reads, is_legal) in [
        ([(60, Some(1)), (200, None)], true),
        ([(110, Some(1)), (120, None)], true),
        ([(60, None), (200, None)], false),
        ([(60, Some(1)), (200, Some(1))], false),
        ([(110, None), (120, Some(1))], false),
    ] {
        let mut operations = vec![build_success(0..50, SetSession { value: 1, ttl_ms: 100 }, OK)];
        operations
            .extend(reads.map(|(time, value)| build_success(time..time + 1, GetSession, &[value])));
        assert_eq!(find_violations(&operations).is_empty(), is_legal, "{reads:?}");
    }
}

#[test]
fn read_before_the_deadline_may_be_answered_after_it() {
    let mut operations = [
        build_success(0..1, SetSession { value: 1, ttl_ms: 100 }, OK),
        build_success(10..900, IncrementCounter(5), &[Some(5)]),
        build_success(11..900, GetSession, &[Some(1)]),
        build_success(500..501, GetCounter, &[None]),
    ];
    operations[2].connection_id = operations[1].connection_id;
    assert_eq!(find_violations(&operations), []);
}

#[test]
fn unavailability_is_limited_outside_outages() {
    let operations = [
        build_success(0..1, SetRegister(1), OK),
        build_success(20_000..20_001, SetRegister(2), OK),
    ];
    for (outage_end_seconds, expected) in [(9, &[Unavailable][..]), (11, &[])] {
        let mut config = CheckConfig::default();
        config.outages.push(1_000_000..outage_end_seconds * 1_000_000);
        assert_eq!(find_violations_with(&operations, &config), expected);
    }
}

#[test]
fn acknowledged_writes_do_not_hide_lasting_errors() {
    for (duration_ms, code, expected) in
        [(12_000, "TRYAGAIN", &[Unavailable][..]), (9000, "TRYAGAIN", &[]), (12_000, "MOVED", &[])]
    {
        let build_pair = |time| {
            let refusal =
                build_operation(time..time + 1, &[GetRegister], Outcome::Refused(code.into()));
            [refusal, build_success(time + 2..time + 3, SetRegister(1), OK)]
        };
        let operations = Vec::from_iter((0..duration_ms).step_by(500).flat_map(build_pair));
        assert_eq!(find_violations(&operations), expected);
    }
}

#[test]
fn write_acknowledged_without_a_quorum_is_rejected() {
    let mut config = CheckConfig::default();
    config.quorum_losses.push(5000..9000);
    assert_eq!(find_violations_with(&[build_success(4..6, SetRegister(1), OK)], &config), []);
    assert_eq!(
        find_violations_with(&[build_success(6..7, SetRegister(1), OK)], &config),
        [WriteWithoutQuorum]
    );
}

#[test]
fn incomplete_check_is_not_a_pass() {
    let history = build_history(&[build_success(0..1, SetRegister(1), OK)]);
    assert_eq!(
        check_history(&history, &CheckConfig::default()).violations[0].kind,
        MissingFinalRead
    );

    let mut operations: Vec<_> = (0..20)
        .map(|index| build_operation(index..30, &[PushList(index)], Outcome::Unanswered))
        .collect();
    operations.push(build_success(40..41, GetList, &[Some(99)]));
    let config =
        CheckConfig { search_timeout: Duration::from_millis(50).into(), ..CheckConfig::default() };
    assert_eq!(find_violations_with(&operations, &config), [SearchTimeout]);
}

#[test]
fn history_file_round_trips_and_a_truncated_one_is_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let history = build_history(&[build_success(0..1, PushList(1), &[Some(1)])]);
    history.write_file(file.path()).unwrap();
    assert_eq!(format!("{:?}", History::read_file(file.path()).unwrap()), format!("{history:?}"));
    for length in (0..file.as_file().metadata().unwrap().len()).rev() {
        file.as_file().set_len(length).unwrap();
        assert!(History::read_file(file.path()).is_err());
    }
}

#[test]
fn retryable_refusal_covers_the_rest_of_its_pipeline() {
    let find_after_refusal = |code: &str, later: Operation| {
        let outcome = Outcome::Refused(code.to_owned());
        let refused = build_operation(0..10, &[SetRegisterIfAbsent(1)], outcome);
        find_violations(&[refused, Operation { connection_id: 0, sequence: 2, ..later }])
    };
    let take = build_success(0..10, TakeRegister, &[None]);
    let unconfirmed = Operation { outcome: Outcome::Undetermined, ..take.clone() };
    assert_eq!(find_after_refusal("CLUSTERDOWN", take.clone()), [ExecutedAfterRefusal]);
    assert_eq!(find_after_refusal("MOVED", unconfirmed), [ExecutedAfterRefusal]);
    assert_eq!(find_after_refusal("OOM", take.clone()), []);
    let other_slot = Operation { group: GroupId { slot: 1, generation: 0 }, ..take };
    assert_eq!(find_after_refusal("MOVED", other_slot), []);
    assert_eq!(find_after_refusal("MOVED", build_success(11..12, TakeRegister, &[None])), []);
}
