//! Runs in which input waits for a busy event loop, which may then refuse it.

use tercet_pipeline::Callers;

use crate::checker::Violation;
use crate::cluster::{Fault, SLOT_FAULTS};
use crate::library::*;
use crate::scenario::{Safeguard, Scenario};
use crate::workload::Workload;

fn make_scenario(library: Library, faults: &'static [Fault]) -> Scenario {
    Scenario { is_overloaded: true, ..Scenario::new(library, faults) }
}

#[test]
fn shedding_repeats_and_reorders_nothing() {
    for library in [FRED, GO_REDIS, JEDIS, REDIS_PY, REDIS_RB_4, VALKEY_PY] {
        let coverage = make_scenario(library, &SLOT_FAULTS).assert_no_violation();
        for event in ["shed pipeline", "shed write"] {
            assert!(coverage.contains(event), "{} has met no {event}", library.label);
        }
        if library.has_transactions {
            Scenario { workload: Workload::Watches, ..make_scenario(library, &[]) }
                .assert_no_violation();
        }
    }
}

#[test]
fn library_that_shares_a_connection_gets_no_error() {
    for library in [GLIDE, IOREDIS, LETTUCE, NODE_REDIS, REDIS_RS, RUEIDIS, STACK_EXCHANGE, UNKNOWN]
    {
        Scenario { allows_errors: false, ..make_scenario(library, &[]) }.assert_no_violation();
    }
}

#[test]
fn shedding_would_reorder_the_commands_of_a_library_that_scatters_its_retries() {
    let mut scenario = make_scenario(IOREDIS_COMMANDS, &[]);
    scenario.assert_no_violation();
    // Early versions send no name.
    let library = Library { label: "(ioredis) 5", tears_transactions: false, ..IOREDIS_COMMANDS };
    make_scenario(library, &[]).assert_no_violation();
    scenario.profile.callers = Callers::One;
    assert!(matches!(scenario.expect_violation(), Violation::Reordered(_)));
}

#[test]
fn shedding_reorders_no_commands_of_an_unrecognized_library_that_scatters_its_retries() {
    let library = Library { label: "(unnamed) 1", tears_transactions: false, ..IOREDIS_COMMANDS };
    let coverage = make_scenario(library, &[]).assert_no_violation();
    assert!(coverage.contains("shed pipeline") && coverage.contains("shed write"));
}

#[test]
fn shedding_before_a_segment_gap_would_reorder_a_pipeline() {
    let removed_safeguard = Some(Safeguard::QueueDelay);
    Scenario { removed_safeguard, ..make_scenario(GO_REDIS, &[]) }.expect_violation();
}
