use tercet_sim::{DEFAULT_FAULT_DURATION, run_seed, run_seeds};

#[test]
fn two_thousand_seeds_keep_invariants_and_exercise_every_mechanism() {
    let thread_count = std::thread::available_parallelism().unwrap().get();
    let summary = run_seeds(0..2000, DEFAULT_FAULT_DURATION, thread_count, |_| {});
    assert_eq!(summary.failures, []);
    for (name, value) in summary.statistics.list_counters() {
        assert!(value > 0, "no seed has any {name}");
    }
}

#[test]
fn seed_determines_run() {
    for seed in 0..10 {
        assert_eq!(run_seed(seed, DEFAULT_FAULT_DURATION), run_seed(seed, DEFAULT_FAULT_DURATION));
    }
}
