//! Marks a test as expected to fail while the README lists its bug under "Known issues".

/// Ends the test of an open bug. `outcome` is `Err` with the bug's own symptom, so a failed set-up
/// must panic before this call. Panics once the bug is gone, so that the test becomes a regular one.
#[track_caller]
pub fn expect_known_failure(outcome: Result<(), String>) {
    assert!(outcome.is_err(), "the known issue is gone: assert the result, and update the README");
    allow_known_failure(outcome);
}

/// [`expect_known_failure`] for a bug that depends on timing, and so does not show in every run.
pub fn allow_known_failure(outcome: Result<(), String>) {
    match outcome {
        Ok(()) => println!("the known issue did not show in this run"),
        Err(symptom) => println!("expected failure: {symptom}"),
    }
}
