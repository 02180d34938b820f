//! The promises under faults: real processes, recorded load and a checked history.
//! `tercet-chaos list` prints the schedule of each scenario.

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
    kill_all,
    pause_compute,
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
