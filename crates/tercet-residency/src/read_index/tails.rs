//! The pulled records of the slots that are both read and written often.
//!
//! A record reaches the replica in the follower's zone about a round trip before a read index names it.
//! So these slots are pulled while their probes are in flight, and their records wait here, uncommitted.

use std::collections::BTreeMap;
use std::time::Duration;

use tercet_log::{LogPosition, Lsn, Record, Slot, Time};

/// A tail that has supplied no record for this long is dropped. The log's stream suffices for its slot.
const IDLE_TIMEOUT: Duration = Duration::from_millis(20);

struct Tail {
    /// Of the last read index.
    position: LogPosition,
    /// All are of that epoch.
    records: BTreeMap<Lsn, Record>,
    deadline: Time,
}

#[derive(Default)]
pub(super) struct Tails(BTreeMap<Slot, Tail>);

impl Tails {
    /// Starts to accept the records of the owner that has committed `position`.
    pub fn open_tail(&mut self, now: Time, slot: Slot, position: LogPosition) {
        let deadline = now + IDLE_TIMEOUT;
        let tail = self.0.entry(slot);
        tail.or_insert(Tail { position, records: BTreeMap::new(), deadline }).deadline = deadline;
    }

    pub fn add_record(&mut self, record: Record) {
        let header = record.header();
        if let Some(tail) = self.0.get_mut(&header.slot)
            && header.epoch == tail.position.epoch
        {
            tail.records.insert(header.lsn, record);
        }
    }

    /// The records that the owner of `position` has written up to there, so they are committed (I4).
    pub fn take_records(&mut self, now: Time, slot: Slot, position: LogPosition) -> Vec<Record> {
        let Some(tail) = self.0.get_mut(&slot) else { return Vec::new() };
        if std::mem::replace(&mut tail.position, position).epoch != position.epoch {
            tail.records.clear();
        }
        let records = tail.records.extract_if(..=position.lsn, |_, _| true);
        let records = Vec::from_iter(records.map(|(_, record)| record));
        if !records.is_empty() {
            tail.deadline = now + IDLE_TIMEOUT;
        }
        records
    }

    /// For each slot, its last read index and the first LSN to pull.
    pub fn iter_starts(&self) -> impl Iterator<Item = (Slot, LogPosition, Lsn)> {
        self.0.iter().map(|(&slot, Tail { position, records, .. })| {
            let last_lsn = records.keys().next_back().copied().unwrap_or(0);
            (slot, *position, last_lsn.max(position.lsn) + 1)
        })
    }

    pub fn drop_idle_tails(&mut self, now: Time) {
        self.0.retain(|_, tail| now < tail.deadline);
    }

    /// When all tails will be idle.
    pub fn find_last_deadline(&self) -> Option<Time> {
        self.0.values().map(|tail| tail.deadline).max()
    }
}

#[cfg(test)]
mod tests {
    use tercet_log::{Epoch, RecordHeader, RecordKind};

    use super::*;

    fn make_position(epoch: u32, lsn: Lsn) -> LogPosition {
        LogPosition { epoch: Epoch(epoch), lsn }
    }

    fn add_records(tails: &mut Tails, epoch: u32, lsns: std::ops::RangeInclusive<Lsn>) {
        for lsn in lsns {
            let (epoch, kind) = (Epoch(epoch), RecordKind::Effects);
            let header = RecordHeader { slot: 0, epoch, lsn, kind, timestamp_ms: 0 };
            tails.add_record(Record::new(header, &[]));
        }
    }

    fn take_lsns(tails: &mut Tails, position: LogPosition) -> Vec<Lsn> {
        tails.take_records(Time(0), 0, position).iter().map(|record| record.header().lsn).collect()
    }

    #[test]
    fn index_gets_no_uncommitted_record_of_another_epoch() {
        let mut tails = Tails::default();
        tails.open_tail(Time(0), 0, make_position(1, 1));
        add_records(&mut tails, 1, 1..=4);
        assert_eq!(take_lsns(&mut tails, make_position(1, 2)), [1, 2]);
        assert_eq!(tails.iter_starts().next(), Some((0, make_position(1, 2), 5)));

        // The next owner has adopted LSN 2, and a pull from before its claim is answered late.
        assert!(take_lsns(&mut tails, make_position(2, 3)).is_empty());
        add_records(&mut tails, 2, 3..=4);
        add_records(&mut tails, 1, 5..=5);
        assert_eq!(take_lsns(&mut tails, make_position(2, 5)), [3, 4]);

        tails.drop_idle_tails(Time(0) + IDLE_TIMEOUT);
        assert_eq!(tails.find_last_deadline(), None);
    }
}
