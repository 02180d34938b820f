//! Marks a test as expected to fail while docs/known-issues.md lists its bug.

use std::fmt::Debug;

/// Ends the test of an open bug. `outcome` is `Err` with the bug's own symptom, so a failed set-up
/// must panic before this call. Panics once the bug is gone, so that the test becomes a regular one.
#[track_caller]
pub fn expect_known_failure(outcome: Result<(), String>) {
    let symptom = outcome
        .expect_err("the known issue is gone: assert the result, update docs/known-issues.md");
    println!("expected failure: {symptom}");
}

/// Inclusive upper bounds for a quantity whose known excess depends on timing.
#[derive(Clone, Copy, Debug)]
pub struct KnownLimits<T> {
    /// What the product should meet, and the open bug can exceed.
    pub target: T,
    /// What the product meets despite the bug, on a loaded machine too.
    pub hard_limit: T,
}

impl<T: PartialOrd + Debug> KnownLimits<T> {
    /// Ends the test of an open bug that does not show in every run. Panics if `value`, which
    /// `description` names, exceeds the hard limit.
    #[track_caller]
    pub fn check_value(&self, description: &str, value: T) {
        let Self { target, hard_limit } = self;
        assert!(value <= *hard_limit, "{description} is {value:?}, above the limit {hard_limit:?}");
        if value <= *target {
            println!("the known issue did not show in this run: {description} is {value:?}");
        } else {
            println!("expected failure: {description} is {value:?}, above the target {target:?}");
        }
    }
}
