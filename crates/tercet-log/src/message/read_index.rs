//! The messages with which a follower asks an owner how far its slots are committed (I13).
//!
//! They cross zones thousands of times a second, so they hold differences, mostly one byte each. The
//! owner answers each probe of a connection once, in order. Since cluster version 6.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{LogPosition, SLOT_COUNT, Slot};

/// What a read at the owner would have seen of a slot, at some time after a probe arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadIndex {
    /// The last record that the owner knew to be committed.
    pub position: LogPosition,
    /// Its time for expiry.
    pub time_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexProbe {
    /// The differences between consecutive slots, starting from 0.
    slot_gaps: Vec<u16>,
    /// The sender's monotonic clock in whole milliseconds, less that of the connection's previous probe.
    pub time_step_ms: u64,
    /// The sender accepts an answer with `lease_age_ms`.
    pub can_check_clock: bool,
}

impl IndexProbe {
    /// `slots` are in ascending order.
    pub fn new(slots: &[Slot], time_step_ms: u64, can_check_clock: bool) -> Self {
        let previous_slots = [0].iter().chain(slots);
        let gaps = slots.iter().zip(previous_slots).map(|(slot, previous)| slot - previous);
        Self { slot_gaps: gaps.collect(), time_step_ms, can_check_clock }
    }

    pub fn decode_slots(&self) -> Result<Vec<Slot>, InvalidIndexMessage> {
        let mut slot: Slot = 0;
        let add_gap = |&gap| {
            slot = slot.saturating_add(gap);
            let is_valid = usize::from(slot).max(self.slot_gaps.len() - 1) < SLOT_COUNT;
            is_valid.then_some(slot).ok_or(InvalidIndexMessage)
        };
        self.slot_gaps.iter().map(add_gap).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexAnswer {
    /// From the time of the connection's previous answer.
    time_difference_ms: i64,
    /// For each slot of the probe. 0 stands for the next of `exceptions`. Otherwise the index has the
    /// answer's time and the slot's previous epoch, and its LSN has grown by this value less 1.
    lsn_steps: Vec<u64>,
    /// `None` if the sender cannot answer a read of the slot now.
    exceptions: Vec<Option<ReadIndex>>,
    /// Identifies the owner's users, functions and settings. `None` repeats the previous value.
    metadata_revision: Option<u64>,
    /// Set if the owner has not waited for a confirmation. The slots' leases were renewed after it had
    /// received a probe that was sent this long before the answered one.
    pub lease_age_ms: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a probe names an invalid slot, or an answer does not match its probe")]
pub struct InvalidIndexMessage;

/// The last values that one connection has carried. Each end has a copy.
#[derive(Clone, Debug, Default)]
pub struct IndexCodec {
    positions: BTreeMap<Slot, LogPosition>,
    time_ms: u64,
    metadata_revision: u64,
}

impl IndexCodec {
    /// That of the last answer.
    pub fn get_metadata_revision(&self) -> u64 {
        self.metadata_revision
    }

    pub fn encode_answer(
        &mut self,
        indexes: &[(Slot, Option<ReadIndex>)],
        metadata_revision: u64,
        lease_age_ms: Option<u8>,
    ) -> IndexAnswer {
        let previous_revision = std::mem::replace(&mut self.metadata_revision, metadata_revision);
        let metadata_revision =
            (metadata_revision != previous_revision).then_some(metadata_revision);
        let first_time_ms = indexes.iter().find_map(|(_, index)| Some(index.as_ref()?.time_ms));
        let time_ms = first_time_ms.unwrap_or(self.time_ms);
        let time_difference_ms = time_ms.wrapping_sub(self.time_ms).cast_signed();
        self.time_ms = time_ms;
        let mut exceptions = Vec::new();
        let encode_index = |&(slot, index): &(Slot, Option<ReadIndex>)| {
            let step = index.and_then(|ReadIndex { position, time_ms: slot_time_ms }| {
                let previous = self.positions.insert(slot, position)?;
                (previous.epoch == position.epoch && slot_time_ms == time_ms).then_some(())?;
                position.lsn.checked_sub(previous.lsn)?.checked_add(1)
            });
            exceptions.extend(step.is_none().then_some(index));
            step.unwrap_or(0)
        };
        let lsn_steps = indexes.iter().map(encode_index).collect();
        IndexAnswer { time_difference_ms, lsn_steps, exceptions, metadata_revision, lease_age_ms }
    }

    /// `slots` are those of the probe. After an error the connection must be closed.
    pub fn decode_answer(
        &mut self,
        slots: &[Slot],
        answer: IndexAnswer,
    ) -> Result<Vec<Option<ReadIndex>>, InvalidIndexMessage> {
        if answer.lsn_steps.len() != slots.len() {
            return Err(InvalidIndexMessage);
        }
        self.time_ms = self.time_ms.wrapping_add_signed(answer.time_difference_ms);
        self.metadata_revision = answer.metadata_revision.unwrap_or(self.metadata_revision);
        let mut exceptions = answer.exceptions.into_iter();
        let decode_index = |(&slot, step): (&Slot, u64)| {
            let Some(increment) = step.checked_sub(1) else {
                let index = exceptions.next()?;
                self.positions.extend(index.map(|index| (slot, index.position)));
                return Some(index);
            };
            let position = self.positions.get_mut(&slot)?;
            position.lsn = position.lsn.checked_add(increment)?;
            Some(Some(ReadIndex { position: *position, time_ms: self.time_ms }))
        };
        let indexes: Option<_> = slots.iter().zip(answer.lsn_steps).map(decode_index).collect();
        indexes.ok_or(InvalidIndexMessage)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::Epoch;

    #[test]
    fn indexes_round_trip() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let (mut encoder, mut decoder) = (IndexCodec::default(), IndexCodec::default());
        let (mut step_count, mut exception_count) = (0, 0);
        for _ in 0..2000 {
            let slots = Vec::from_iter([0, 1, 300, 16_383].into_iter().filter(|_| random.random()));
            assert_eq!(IndexProbe::new(&slots, 0, false).decode_slots().as_ref(), Ok(&slots));
            let mut choose = |values: [u64; 4]| values[random.random_range(0..4)];
            let generate_index = |&slot| {
                let epoch = Epoch(choose([1, 1, 1, 2]) as u32);
                let position = LogPosition { epoch, lsn: choose([0, 5, 900, u64::MAX]) };
                let index = ReadIndex { position, time_ms: choose([0, 7, 7, u64::MAX]) };
                (slot, (choose([0, 1, 1, 1]) == 1).then_some(index))
            };
            let indexes = Vec::from_iter(slots.iter().map(generate_index));
            let revision = choose([0, 1, 1, 1]);
            let answer = encoder.encode_answer(&indexes, revision, None);
            exception_count += answer.exceptions.len();
            step_count += answer.lsn_steps.len() - answer.exceptions.len();
            let expected = indexes.iter().map(|&(_, index)| index).collect();
            assert_eq!(decoder.decode_answer(&slots, answer), Ok(expected));
            assert_eq!(decoder.get_metadata_revision(), revision);
        }
        assert!(step_count.min(exception_count) > 500, "{step_count} and {exception_count}");
    }

    #[test]
    fn rejects_invalid_messages() {
        for slot_gaps in [vec![16_384], vec![16_000, u16::MAX], vec![0; SLOT_COUNT + 1]] {
            let probe = IndexProbe { slot_gaps, ..IndexProbe::new(&[], 0, false) };
            assert_eq!(probe.decode_slots(), Err(InvalidIndexMessage));
        }
        for lsn_steps in [vec![], vec![0], vec![1], vec![0, 0]] {
            let answer =
                IndexAnswer { lsn_steps, ..IndexCodec::default().encode_answer(&[], 0, None) };
            assert_eq!(IndexCodec::default().decode_answer(&[3], answer), Err(InvalidIndexMessage));
        }
    }
}
