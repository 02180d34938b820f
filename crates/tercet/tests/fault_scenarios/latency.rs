//! The latency targets that Tercet misses. docs/known-issues.md lists them.

use tercet_bench::experiment::{Experiment, System};
use tercet_bench::report::Report;
use tercet_testkit::KnownLimits;

fn run_game(extra_flags: &str) -> Report {
    let flags = format!(
        "--compute-nodes 3 --storage-nodes 3 --players 2000 --leaderboard-members 2000 --rate 2000 \
         --threads 1 --connections 60 --no-busy-poll --timeout 10s --warmup 0s --duration 3s {extra_flags}"
    );
    let report = Experiment::parse_flags(&flags).unwrap().run(System::Tercet).unwrap().remove(0);
    assert!(report.summary.success_count > 0 && report.summary.wrong_answer_count == 0);
    report
}

/// The round trip is far above the delays of a busy machine. Writes and quorum reads show that it applies.
#[test]
fn game_runs_over_tls_and_uneven_zones() {
    let report = run_game("--tls --zone-round-trip 2ms --near-zone-round-trip 1ms --pipeline 16");
    assert_eq!(report.summary.failure_count, 0);
}

#[test]
fn reads_take_less_than_a_round_trip_between_zones() {
    const ROUND_TRIP_MS: f64 = 60.0;
    for (read_mode, expected) in [("zone", [false, true]), ("quorum", [true, true])] {
        let flags = format!(
            "--zone-round-trip {ROUND_TRIP_MS}ms --rate 500 --connections 150 --env TERCET_READ_MODE={read_mode}"
        );
        let summary = run_game(&flags).summary;
        let medians_ms = [summary.read.p50_ms, summary.write.p50_ms];
        let actual = medians_ms.map(|median_ms| median_ms >= ROUND_TRIP_MS);
        assert_eq!(actual, expected, "{read_mode} mode has the medians {medians_ms:?} ms");
    }
}

#[test]
fn read_p99_is_below_a_millisecond() {
    let report = run_game("--zone-round-trip 1ms");
    KnownLimits { target: 1.0, hard_limit: 250.0 }
        .check_value("read p99 in ms", report.summary.read.p99_ms);
}

/// Reads wait for another zone too, so they queue for the connections to the slow zone's node.
#[test]
fn slow_zone_delays_no_read_beyond_a_client_timeout() {
    let report = run_game("--fault delay:zone-a@1s");
    KnownLimits { target: 250.0, hard_limit: 5000.0 }
        .check_value("read p99 in ms", report.summary.read.p99_ms);
}

#[test]
fn zone_loss_does_not_delay_reads_of_other_slots() {
    let report = run_game("--fault pause:zone-a@1s+2s");
    let worst_p99_ms =
        report.series.iter().map(|second| second.unaffected.read.p99_ms).fold(0.0, f64::max);
    // Quorum reads miss the first target without a fault too.
    for target in [1.0, 1.5 * report.series[0].unaffected.read.p99_ms] {
        // Such a read has waited for the end of the pause.
        KnownLimits { target, hard_limit: 2000.0 }.check_value("read p99 in ms", worst_p99_ms);
    }
}

/// Each player is used equally often, no successor holds a key, and the misses exceed the disks' rate.
#[test]
#[ignore = "requires root"]
fn cold_takeover_makes_no_request_of_another_slot_late() {
    let report = run_game(
        "--players 20000 --zipf 0 --env TERCET_HOT_SET_PERCENT=0 --disk-iops 50 \
         --env TERCET_MEMTABLE_SIZE=1MiB --fault kill:owner-0@1s",
    );
    let get_value = |name: &str| report.measurements[name];
    assert!(get_value("TRYAGAIN replies") > 0.0, "storage has refused no fetch");
    let name = "unaffected read p99 in the worst second ms";
    KnownLimits { target: 50.0, hard_limit: 2000.0 }.check_value(name, get_value(name));
    assert_eq!(get_value("unaffected failures"), 0.0);
}
