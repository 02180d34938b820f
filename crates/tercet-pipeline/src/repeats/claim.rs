//! Finds the writes in doubt of a claimed slot, from what its replicas know.

use std::collections::BTreeMap;

use tercet_log::message::{RequestDigest, StoredDoubt};
use tercet_log::{NodeId, QUORUM_SIZE, Slot, Time};

use super::SlotDoubts;
use super::doubts::make_wildcards;
use crate::reload::is_watch_digest;

/// The replicas' answers to the fences of one slot.
#[derive(Default)]
pub struct ClaimedRequests {
    /// With how often each occurs at the replica that has it most often.
    counts: BTreeMap<RequestDigest, usize>,
    stored_doubts: Vec<StoredDoubt>,
    complete_replicas: Vec<NodeId>,
}

impl ClaimedRequests {
    /// `requests` are sorted. `is_complete` says that they include all of the former owner's.
    pub fn add_answer(
        &mut self,
        replica: NodeId,
        requests: &[RequestDigest],
        doubts: &[StoredDoubt],
        is_complete: bool,
    ) {
        for run in requests.chunk_by(RequestDigest::eq) {
            let count = self.counts.entry(run[0]).or_default();
            *count = run.len().max(*count);
        }
        self.stored_doubts.extend(doubts);
        if is_complete && !self.complete_replicas.contains(&replica) {
            self.complete_replicas.push(replica);
        }
    }

    /// Restores the earlier `doubts` of `slot`, adds its watched keys, and returns the former owner's last writes. They are in
    /// doubt if it has failed. Each committed write has reached one replica of any quorum.
    pub fn finish_claim(
        self,
        slot: Slot,
        doubts: &mut SlotDoubts,
        now: Time,
    ) -> Vec<RequestDigest> {
        self.stored_doubts.into_iter().for_each(|stored| doubts.restore_doubt(stored, now));
        let wildcards = (self.complete_replicas.len() < QUORUM_SIZE).then(|| make_wildcards(slot));
        let requests = self
            .counts
            .into_iter()
            .flat_map(|(request, count)| std::iter::repeat_n(request, count));
        // A watch is lost in a handoff too.
        let (watches, writes): (Vec<_>, Vec<_>) = requests.partition(is_watch_digest);
        watches.into_iter().for_each(|watch| doubts.add_moved_watch(watch, now));
        writes.into_iter().chain(wildcards.into_iter().flatten()).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn make_request(byte: u8) -> RequestDigest {
        RequestDigest { slot: 0, value: [0x80 | byte; 8] }
    }

    #[test]
    fn replicas_answers_are_united() {
        let ([first, second, stored], mut doubts) =
            ([1, 2, 3].map(make_request), SlotDoubts::default());
        let stored_doubt =
            StoredDoubt { request: stored, count: 1, lifetime: Duration::from_secs(1) };
        let mut claim = ClaimedRequests::default();
        claim.add_answer(NodeId(1), &[first, first], &[stored_doubt], true);
        claim.add_answer(NodeId(2), &[first, second], &[], true);
        assert_eq!(claim.finish_claim(0, &mut doubts, Time(0)), [first, first, second]);
        assert_eq!(Vec::from_iter(doubts.list_doubts(Time(0))), [stored_doubt]);
    }

    #[test]
    fn all_writes_are_refused_briefly_without_a_quorum_of_complete_answers() {
        let (mut claim, mut doubts) = (ClaimedRequests::default(), SlotDoubts::default());
        for (replica, is_complete) in [(1, true), (1, true), (2, false)] {
            claim.add_answer(NodeId(replica), &[], &[], is_complete);
        }
        for request in claim.finish_claim(0, &mut doubts, Time(0)) {
            doubts.add_write(request, Time(0));
        }
        let refusals =
            [(false, 2), (false, 3), (true, 5), (true, 6)].map(|(is_transaction, seconds)| {
                doubts.refuses_write(
                    make_request(1),
                    is_transaction,
                    Time(0) + Duration::from_secs(seconds),
                )
            });
        assert_eq!(refusals, [true, false, true, false]);
    }
}
