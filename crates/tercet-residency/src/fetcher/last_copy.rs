//! Compares what may be a key's last copy with a lagging replica, before a fetch accepts it.
//!
//! The lagging replica answers at its own LSN. If that value is another, the key may have changed since, so
//! the first replica answers at the same LSN. Only a difference there fails the fetch: a comparison that is
//! refused or late shows nothing, and must not make the last copy unavailable.

use bytes::Bytes;
use tercet_log::message::{ReadItem, ReadOperation, ReadRequest};
use tercet_log::{Lsn, NodeId, Time};

use super::{
    Attempt, FetchError, Fetched, Fetcher, FetcherOutput, Request, SILENCE_THRESHOLD, is_same_value,
};

pub(super) struct Comparison {
    request_id: u64,
    pub deadline: Time,
    /// Present once the first replica has been asked again.
    lagging_answer: Option<(Vec<Bytes>, Lsn)>,
}

impl<T> Fetcher<T> {
    /// The fetch has exactly one answer.
    pub(super) fn start_comparison(&mut self, now: Time, fetch_id: u64) {
        match self.fetches[&fetch_id].lagging_position {
            Some((node, lsn)) if lsn > 0 => self.send_comparison(now, fetch_id, node, lsn, None),
            _ => self.accept_last_copy(fetch_id),
        }
    }

    fn send_comparison(
        &mut self,
        now: Time,
        fetch_id: u64,
        storage_node: NodeId,
        lsn: Lsn,
        lagging_answer: Option<(Vec<Bytes>, Lsn)>,
    ) {
        let fetch = self.fetches.get_mut(&fetch_id).expect("the fetch is not complete");
        let (class, mut operation) = (fetch.class, fetch.operation.clone());
        let link = self.links.get_mut(&storage_node);
        let (Some(link), ReadOperation::Fetch { target, .. }) =
            (link.filter(|link| link.is_usable(now, class, SILENCE_THRESHOLD)), &mut operation)
        else {
            return self.accept_last_copy(fetch_id);
        };
        target.min_lsn = lsn;
        self.last_id += 1;
        let (request_id, deadline) = (self.last_id, now + SILENCE_THRESHOLD);
        fetch.comparison = Some(Comparison { request_id, deadline, lagging_answer });
        link.requests
            .insert(request_id, Request { fetch_id, class, send_time: now, chunks: vec![] });
        let request = ReadRequest { request_id, storage_node, class, operation };
        self.outputs.push_back(FetcherOutput::Send(request));
    }

    pub(super) fn is_comparison(&self, fetch_id: u64, request_id: u64) -> bool {
        let comparison = self.fetches.get(&fetch_id).and_then(|fetch| fetch.comparison.as_ref());
        comparison.is_some_and(|comparison| comparison.request_id == request_id)
    }

    /// `last_item` ends the response to `request`.
    pub(super) fn finish_comparison(&mut self, now: Time, request: Request, last_item: ReadItem) {
        let Request { fetch_id, chunks, .. } = request;
        let ReadItem::SnapshotEnd { lsn, .. } = last_item else {
            return self.accept_last_copy(fetch_id);
        };
        let fetch = self.fetches.get_mut(&fetch_id).expect("the fetch is not complete");
        let differs_from = |other: &[Bytes]| !is_same_value(&fetch.operation, other, &chunks);
        match fetch.comparison.take().and_then(|comparison| comparison.lagging_answer) {
            None if differs_from(&fetch.answers[0].0) => {
                let index = fetch.attempts.iter().position(|&attempt| attempt == Attempt::Answered);
                let node = fetch.replicas[index.expect("a replica has answered")];
                self.send_comparison(now, fetch_id, node, lsn, Some((chunks, lsn)));
            }
            Some((other, other_lsn)) if other_lsn == lsn && differs_from(&other) => {
                self.complete_fetch(fetch_id, Err(FetchError::Unavailable));
            }
            _ => self.accept_last_copy(fetch_id),
        }
    }

    pub(super) fn accept_last_copy(&mut self, fetch_id: u64) {
        let fetch = self.fetches.get_mut(&fetch_id).expect("the fetch is not complete");
        let (chunks, lsn) = fetch.answers.swap_remove(0);
        self.complete_fetch(fetch_id, Ok(Fetched::Effects { chunks, lsn }));
    }
}
