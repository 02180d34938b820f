//! Ends a round at one time in all slots.

use std::collections::BTreeMap;

use tercet_archive::LogRecord;
use tercet_log::{Lsn, Slot};

/// Leaves each slot's records from the first one after `time_ms` on to the next round. Otherwise a
/// slot that is read late could have a write, and another lack one that was acknowledged before it.
pub struct Cut {
    /// The cluster's time before the round starts.
    pub time_ms: u64,
    /// [`Round::end_lsns`](crate::Round::end_lsns) of the previous round. No record up to them is left
    /// out, so a wrong clock delays a record by one round at most.
    pub min_lsns: BTreeMap<Slot, Lsn>,
}

impl Cut {
    pub(crate) fn excludes(&self, record: &LogRecord) -> bool {
        record.is_write_after(self.time_ms)
            && Some(&record.position.lsn) > self.min_lsns.get(&record.slot)
    }
}

#[cfg(test)]
mod tests {
    use tercet_archive::Position;

    use super::*;

    #[test]
    fn only_a_late_write_that_the_previous_round_lacked_is_excluded() {
        let cut = Cut { time_ms: 100, min_lsns: [(0, 5)].into() };
        let excludes = |lsn, timestamp_ms, effects: &'static str| {
            let position = Position { lsn, epoch: None };
            cut.excludes(&LogRecord { slot: 0, position, timestamp_ms, effects: effects.into() })
        };
        assert!(excludes(6, 101, "write"));
        assert!(!excludes(6, 100, "write") && !excludes(5, 101, "write") && !excludes(6, 101, ""));
    }
}
