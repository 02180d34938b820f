//! Sends the [digests of clients' writes](crate::message::RequestReport) to their slots' replicas.

use std::mem;

use super::Writer;
use crate::NodeId;
use crate::message::{
    RETAINED_ROUND_COUNT, RequestDigest, RequestReport, StoredDoubt, WriterMessage,
};

/// For a replica that does not read. Writes that change nothing add no lag that would disconnect it.
const MAX_UNSENT_COUNT: usize = 1 << 20;

/// The state of one link.
#[derive(Clone, Debug, Default)]
pub(super) struct UnsentReport {
    requests: Vec<RequestDigest>,
    doubts: Vec<StoredDoubt>,
    /// The report is sent even if it is empty.
    is_due: bool,
    /// The first round whose report displaces all digests so far.
    empty_round: u64,
    /// The same for those that the replica may lack.
    complete_round: u64,
}

impl UnsentReport {
    /// Call if the replica may lack any of the digests so far.
    pub fn record_loss(&mut self) {
        let round = self.empty_round;
        *self = Self { is_due: true, empty_round: round, complete_round: round, ..Self::default() };
    }
}

impl Writer {
    /// Call before the records of `requests` are sent. It is fastest if they are sorted by slot.
    pub fn report_requests(&mut self, requests: &[RequestDigest]) {
        let find_set = |request: &RequestDigest| {
            self.slots.get(request.slot).map(|writer| writer.replica_set_index)
        };
        for run in requests.chunk_by(|left, right| find_set(left) == find_set(right)) {
            for replica in self.slots.get(run[0].slot).iter().flat_map(|writer| &writer.replicas) {
                let link = self.links.get_mut(replica.node);
                link.report.empty_round = self.request_round + RETAINED_ROUND_COUNT;
                if self.request_round > 0
                    && link.outbox.is_some()
                    && link.report.requests.len() < MAX_UNSENT_COUNT
                {
                    link.report.requests.extend_from_slice(run);
                } else {
                    link.report.record_loss();
                }
            }
        }
    }

    /// [`Self::report_requests`] for digests of one slot that no record follows.
    pub fn send_requests(&mut self, requests: &[RequestDigest]) {
        self.report_requests(requests);
        let writer = requests.first().and_then(|request| self.slots.get(request.slot));
        for replica in writer.iter().flat_map(|writer| &writer.replicas) {
            self.links.schedule_link(replica.node);
        }
    }

    /// They are sent with the next message, or at the start of the next round.
    pub fn store_doubts(&mut self, doubts: &[StoredDoubt]) {
        for doubt in doubts.iter().filter(|_| self.request_round > 0) {
            for replica in
                self.slots.get(doubt.request.slot).iter().flat_map(|writer| &writer.replicas)
            {
                let link = self.links.get_mut(replica.node);
                if link.outbox.is_some() && link.report.doubts.len() < MAX_UNSENT_COUNT {
                    link.report.doubts.push(*doubt);
                }
            }
        }
    }

    /// Nothing is reported before the first call. `undelivered` are the requests that must stay.
    pub fn start_request_round(&mut self, undelivered: &[RequestDigest]) {
        self.request_round += 1;
        self.report_requests(undelivered);
        for node in Vec::from_iter(self.links.by_node.keys().copied()) {
            let report = &mut self.links.get_mut(node).report;
            report.is_due |= self.request_round <= report.empty_round || !report.doubts.is_empty();
            if report.is_due {
                self.links.schedule_link(node);
            }
        }
    }

    /// Call with each [`Self::poll_message`], and send the result first.
    pub fn take_request_report(&mut self, node: NodeId) -> Option<WriterMessage> {
        let (round, link) = (self.request_round, self.links.get_mut(node));
        let report = &mut link.report;
        let is_empty = report.requests.is_empty() && report.doubts.is_empty();
        if round == 0 || link.outbox.is_none() || (!mem::take(&mut report.is_due) && is_empty) {
            return None;
        }
        Some(WriterMessage::ReportRequests(RequestReport {
            round,
            is_complete: round >= report.complete_round,
            requests: mem::take(&mut report.requests),
            doubts: mem::take(&mut report.doubts),
        }))
    }
}
