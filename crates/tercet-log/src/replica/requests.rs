//! Keeps the owners' [reports of requests](crate::message::RequestReport) for the next claims.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::message::{
    FencedRequests, MAX_RETRY_DELAY, RETAINED_ROUND_COUNT, RequestDigest, RequestReport,
    StoredDoubt,
};
use crate::{Epoch, Incarnation, SLOT_COUNT, SlotRange, Time};

const PURGE_INTERVAL: Duration = Duration::from_secs(60);

/// Only its owner's later rounds displace a round, so those of a failed owner stay.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct OwnerRounds {
    rounds: VecDeque<(u64, Vec<RequestDigest>)>,
    is_complete: bool,
    contact_time: Time,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct ReportedRequests {
    owners: BTreeMap<Incarnation, OwnerRounds>,
    /// With the count and the deadline.
    doubts: BTreeMap<RequestDigest, (u32, Time)>,
    purge_time: Time,
}

impl ReportedRequests {
    pub fn handle_report(&mut self, owner: Incarnation, mut report: RequestReport, now: Time) {
        let state = self.owners.entry(owner).or_default();
        (state.is_complete, state.contact_time) = (report.is_complete, now);
        match state.rounds.back_mut() {
            Some((round, requests)) if *round >= report.round => {
                requests.append(&mut report.requests)
            }
            _ => state.rounds.push_back((report.round, report.requests)),
        }
        state.rounds.retain(|entry| report.round.saturating_sub(entry.0) < RETAINED_ROUND_COUNT);
        for StoredDoubt { request, count, lifetime } in report.doubts {
            match count {
                0 => self.doubts.remove(&request),
                _ => self.doubts.insert(request, (count, now + lifetime.min(MAX_RETRY_DELAY))),
            };
        }
    }

    pub fn remove_expired(&mut self, is_connected: impl Fn(Incarnation) -> bool, now: Time) {
        if now < self.purge_time {
            return;
        }
        self.purge_time = now + PURGE_INTERVAL;
        self.doubts.retain(|_, &mut (_, deadline)| now < deadline);
        self.owners.retain(|&owner, state| {
            state.contact_time = if is_connected(owner) { now } else { state.contact_time };
            now < state.contact_time + MAX_RETRY_DELAY
        });
    }

    pub fn collect_requests(&self, slots: Vec<(SlotRange, Epoch)>, now: Time) -> FencedRequests {
        let mut is_fenced = vec![false; SLOT_COUNT];
        slots
            .iter()
            .flat_map(|entry| entry.0.iter())
            .for_each(|slot| is_fenced[usize::from(slot)] = true);
        let is_selected =
            |request: &RequestDigest| is_fenced.get(usize::from(request.slot)) == Some(&true);
        let rounds = self.owners.values().flat_map(|state| &state.rounds);
        let complete_owners = self.owners.iter().filter(|entry| entry.1.is_complete);
        let doubts =
            self.doubts.iter().filter(|&(request, doubt)| is_selected(request) && now < doubt.1);
        let doubts = doubts.map(|(&request, &(count, deadline))| StoredDoubt {
            request,
            count,
            lifetime: deadline.duration_since(now),
        });
        FencedRequests {
            slots,
            complete_owners: complete_owners.map(|entry| *entry.0).collect(),
            requests: rounds.flat_map(|round| &round.1).copied().filter(is_selected).collect(),
            doubts: doubts.collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWNER: Incarnation = Incarnation(1);

    fn make_request(slot: u16, value: u64) -> RequestDigest {
        RequestDigest { slot, value: value.to_le_bytes() }
    }

    fn collect_first_slot(reported: &ReportedRequests, now: Time) -> FencedRequests {
        reported.collect_requests(vec![(SlotRange { first: 0, last: 0 }, Epoch(2))], now)
    }

    #[test]
    fn last_rounds_of_an_owner_stay_until_no_retry_can_come() {
        let mut reported = ReportedRequests::default();
        for round in 1..=6 {
            let requests = vec![make_request(0, round), make_request(1, round)];
            let report = RequestReport { round, is_complete: true, requests, doubts: Vec::new() };
            reported.handle_report(OWNER, report, Time(0));
        }
        reported.handle_report(
            Incarnation(2),
            RequestReport { round: 99, ..Default::default() },
            Time(0),
        );
        let deadline = Time(0) + MAX_RETRY_DELAY;
        reported.remove_expired(|owner| owner == OWNER, deadline);
        let fenced = collect_first_slot(&reported, deadline);
        assert_eq!(fenced.requests, [3, 4, 5, 6].map(|round| make_request(0, round)));
        assert_eq!(fenced.complete_owners, [OWNER]);
        reported.remove_expired(|_| false, deadline + MAX_RETRY_DELAY);
        assert!(reported.owners.is_empty());
    }

    #[test]
    fn doubts_are_replaced_and_expire() {
        let (mut reported, lifetime) = (ReportedRequests::default(), Duration::from_secs(2));
        let make_doubt =
            |(value, count)| StoredDoubt { request: make_request(0, value), count, lifetime };
        let doubts = [(1, 5), (2, 1), (1, 4), (2, 0)].map(make_doubt).into();
        reported.handle_report(OWNER, RequestReport { doubts, ..Default::default() }, Time(0));
        assert_eq!(collect_first_slot(&reported, Time(0)).doubts, [make_doubt((1, 4))]);
        assert_eq!(collect_first_slot(&reported, Time(0) + lifetime).doubts, []);
    }
}
