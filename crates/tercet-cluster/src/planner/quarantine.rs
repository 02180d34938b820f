//! Ends each slot's quarantine, and later forgets it.

use std::time::Duration;

use tercet_log::Slot;

use super::Round;
use super::distribution::Tolerance;
use super::timers::ConditionTimers;
use crate::quarantine::{QUARANTINE_KEY, Quarantine, encode_quarantines};

/// Outlasts the retries of libraries, and keeps a single crash within the 10 s of P5.
const MIN_DURATION: Duration = Duration::from_secs(8);
const DURATION_FACTOR: u32 = 4;
/// Also for how long a quarantine is remembered after its end.
const MAX_DURATION: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct QuarantinePlanner {
    timers: ConditionTimers<(Slot, Quarantine)>,
}

impl QuarantinePlanner {
    pub fn plan_commands(&mut self, round: &mut Round) {
        let mut quarantines = round.topology.read_quarantines();
        quarantines.retain(|&slot, quarantine| {
            let age = self.timers.observe_key((slot, *quarantine), round.now);
            let factor = DURATION_FACTOR.saturating_pow(quarantine.count.saturating_sub(1));
            let was_active = quarantine.is_active;
            quarantine.is_active &= age < MAX_DURATION.min(MIN_DURATION.saturating_mul(factor));
            (was_active || age < MAX_DURATION) && round.tolerance != Tolerance::Strict
        });
        self.timers.finish_round(round.now);
        round.set_metadata(QUARANTINE_KEY.to_owned(), encode_quarantines(&quarantines));
    }
}
