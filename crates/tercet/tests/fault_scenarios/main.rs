//! The promises under faults: real processes, recorded load and a checked history.
//! `tercet-chaos list` prints the schedule of each scenario.

mod down_forwarder;
mod evacuation;
mod isolation;
mod latency;
mod memory_limit;
mod replica_reads;

use tercet_bench::experiment::{Experiment, System};
use tercet_chaos::history::Outcome;
use tercet_chaos::record::RecordConfig;
use tercet_chaos::runner::{RunResult, run_scenario};
use tercet_chaos::scenario::Scenario;

fn run_passing_scenario(name: &str) -> RunResult {
    let config = RecordConfig { max_rate: 10_000, ..RecordConfig::default() };
    let result = run_scenario(&Scenario::find(name).unwrap(), &config, None).unwrap();
    println!("{result}");
    assert!(result.has_passed());
    result
}

/// Defines a test for each scenario, whose name has hyphens in place of the underscores.
macro_rules! define_scenario_tests {
    ($($(#[$attribute:meta])* $name:ident,)*) => {$(
        #[test]
        $(#[$attribute])*
        fn $name() {
            run_passing_scenario(&stringify!($name).replace('_', "-"));
        }
    )*};
}

define_scenario_tests! {
    kill_compute,
    kill_storage,
    kill_leader,
    kill_zone,
    pause_compute,
    kill_all,
    pause_storage_quorum,
    pause_zone,
    repeated_takeover,
    restart_during_zone_loss,
    controllers_down,
    rolling_restart,
    partition_compute,
    partition_zone,
    partition_zone_pair,
    restart_during_storage_partition,
    leader_without_storage,
    leader_without_compute,
    leader_without_reports,
    partition_all_zones,
    one_way_compute,
    one_way_zone,
    slow_zone,
    reset_connections,
    wipe_storage,
    rollback_storage,
    rollback_without_witness,
    rollback_before_mark_record,
    truncate_storage,
    rebuild_in_partition,
    corrupt_storage,
    wipe_controller,
    rollback_controller,
    corrupt_controller,
    #[ignore = "requires root"]
    stall_disk,
    #[ignore = "requires root"]
    stall_disk_in_partition,
    #[ignore = "requires root"]
    stall_disk_with_partitioned_leader,
    #[ignore = "requires root"]
    fill_disk_in_partition,
    #[ignore = "requires root"]
    restart_during_stall_and_partition,
    #[ignore = "requires root"]
    restart_during_disk_stall,
    #[ignore = "requires root"]
    stall_two_disks,
    #[ignore = "requires root"]
    fill_disk,
    #[ignore = "requires root"]
    fill_all_disks,
    #[ignore = "requires root"]
    fail_disk,
    #[ignore = "requires root"]
    power_loss,
    #[ignore = "requires root"]
    power_loss_after_copy,
}

/// P6. The checker rejects any acknowledged write; this also requires errors instead of silence.
#[test]
fn writes_are_refused_with_two_zones_down() {
    let result = run_passing_scenario("kill-two-zones");
    let quorum_loss = &result.check_config.quorum_losses[0];
    let refusal_times = (result.history.operations.iter())
        .filter(|operation| {
            operation.is_write() && operation.outcome == Outcome::Refused("CLUSTERDOWN".to_owned())
        })
        .map(|operation| operation.return_time);
    let first_refusal_time = refusal_times
        .filter(|time| quorum_loss.contains(time))
        .min()
        .expect("no write was refused");
    println!("first refusal after {} ms", (first_refusal_time - quorum_loss.start) / 1000);
    assert!(first_refusal_time - quorum_loss.start < 10_000_000);
}

/// P3: storage itself refuses a deposed owner.
#[test]
fn storage_rejects_the_appends_of_a_paused_owner() {
    assert!(run_passing_scenario("late-appends").rejected_append_count > 0);
}

/// P5, under the `game` workload.
#[test]
fn takeover_fails_no_operation_on_other_slots() {
    check_other_slots("--duration 4s --fault kill:compute-0@1s");
}

/// The slots are unserved for longer than the timeout, so other slots cannot pass by waiting.
#[test]
fn delayed_takeover_fails_no_operation_on_other_slots() {
    check_other_slots("--duration 7s --fault kill:controller@900ms+3s --fault kill:compute-0@1s");
}

fn check_other_slots(fault_flags: &str) {
    let flags = format!(
        "--compute-nodes 3 --storage-nodes 3 --players 5000 --leaderboard-members 5000 --rate 2000 \
         --threads 1 --connections 60 --no-busy-poll --timeout 2s --warmup 0s {fault_flags}"
    );
    let report = Experiment::parse_flags(&flags).unwrap().run(System::Tercet).unwrap().remove(0);
    println!("{}", report.format_details());
    assert_eq!(report.summary.wrong_answer_count, 0);
    assert!(report.max_unavailability_seconds < 10.0);
    assert!(report.unaffected_outcomes.success_count > 0);
    assert!(report.unaffected_outcomes.failure_counts.is_empty());
}
