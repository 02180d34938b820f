//! Refuses the writes of a transaction that a library repeats one command at a time.
//!
//! After a lost connection, such a library sends MULTI to any node, on a pooled connection, and then each write
//! to its owner. There it would execute without the conditions of EXEC, and it has no transaction's digest.
//! So the node that gets a MULTI alone first tells all others, which also shows whether one has failed.

use std::time::Duration;

use tercet_commands::CommandError;
use tercet_log::Time;

use crate::SlotRecovery;
use crate::refusal::make_unretried_error;

/// The library notices a failure within this time, also if it has to wait for its timeouts.
const MAX_DETECTION_DELAY: Duration = Duration::from_secs(30);
/// It makes its last attempt of a write within this time.
const MAX_RETRY_DURATION: Duration = Duration::from_millis(5500);

/// When a node last learned of a MULTI that came alone, or `Time(0)`.
#[derive(Clone, Copy, Debug, Default)]
pub struct LoneMulti(pub Time);

impl LoneMulti {
    /// A MULTI is alone if no input follows it for this long. The library sends an ordinary transaction's
    /// MULTI in its own segment if a large command follows, but does not await the reply.
    pub const INPUT_TIMEOUT: Duration = Duration::from_millis(150);

    /// For a write outside a transaction.
    #[inline]
    pub fn refuses_write(self, get_recovery: impl FnOnce() -> SlotRecovery, arrival: Time) -> bool {
        self.0 != Time(0)
            && get_recovery().get_time().is_some_and(|time| {
                self.0 < time + MAX_DETECTION_DELAY
                    && time < self.0 + MAX_RETRY_DURATION
                    && arrival < self.0.max(time) + MAX_RETRY_DURATION
            })
    }

    /// The reply to this MULTI during a failure. Its transaction would queue other callers' commands.
    pub fn find_error(
        self,
        has_failed_peer: bool,
        takeover_time: Option<Time>,
    ) -> Option<CommandError> {
        let has_failure = has_failed_peer
            || takeover_time.is_some_and(|time| self.0 < time + MAX_DETECTION_DELAY);
        has_failure
            .then(|| make_unretried_error("a node has failed, and MULTI came without its commands"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_writes_soon_after_both_a_lone_multi_and_a_recovery_are_refused() {
        let make_time = |seconds| Time(0) + Duration::from_secs(seconds);
        let cases =
            [(100, 101, 106), (100, 101, 107), (110, 100, 115), (140, 100, 140), (100, 110, 110)];
        let refusals = cases.map(|(multi, takeover, arrival)| {
            let recovery =
                SlotRecovery { takeover_time: Some(make_time(takeover)), ..Default::default() };
            LoneMulti(make_time(multi)).refuses_write(|| recovery, make_time(arrival))
        });
        assert_eq!(refusals, [true, false, true, false, false]);
    }
}
