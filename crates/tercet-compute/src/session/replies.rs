//! A connection's output: encoded replies, released in order as the records they depend on commit.

use std::collections::VecDeque;
use std::ops::{Deref, Range};
use std::sync::{Arc, Weak};
use std::task::Poll;

use tercet_log::Time;
use tercet_pipeline::{FailurePass, Outcome, PendingReplies, PendingRequest, WithheldOutput};
use tercet_prefetch::PrefetchQueue;
use tercet_resp::{Protocol, ReplyWriter};

use super::host::is_target_down;
use crate::client_memory::UNCHARGED_BYTES;
use crate::clients::Client;
use crate::clients::ReportTicket;
use crate::commit_dependency::CommitDependency;
use crate::pubsub::Publication;
use crate::replication::read_time;
use crate::statistics::{RequestPhase, Total};
use crate::worker::{MAX_POOLED_BUFFER_BYTES, Worker};

/// Ready replies of at least this size do not wait for the rest of their batch.
const MAX_COALESCED_BYTES: usize = 32 << 10;
/// A batch ends at this size, so that its replies are sent while they are in the cache.
const MAX_BATCH_BYTES: usize = 128 << 10;
const MAX_PREFETCHED_BYTES: usize = 1 << 10;
const MIN_COMPACTION_BYTES: usize = 16 << 10;
/// Up to this many sent bytes stay in the buffer, to save moving the rest of a large reply.
const MAX_RETAINED_SENT_BYTES: usize = 2 << 20;
/// More output than this is never copied or moved, which would block the event loop.
const MAX_COPIED_BYTES: usize = 2 << 20;
/// Bounds the share of the node's uncommitted records that one connection has.
const MAX_PENDING_COUNT: usize = 4096;
const RETAINED_PENDING_CAPACITY: usize = 16;

struct PendingReply {
    range: Range<usize>,
    /// The offset of the first reply of the same batch.
    batch_offset: usize,
    dependency: CommitDependency,
    request: PendingRequest,
}

pub(super) struct ReplyQueue<W: Deref<Target = Worker> = &'static Worker> {
    pub worker: W,
    /// Borrowed from the worker's pool while there is output.
    buffer: Vec<u8>,
    sent_length: usize,
    batch_offset: usize,
    pending: VecDeque<PendingReply>,
    /// A large reply that replaces `buffer` once that has been sent.
    deferred: Option<Box<(Vec<u8>, Option<CommitDependency>)>>,
    /// False on the bulk loop, where a copy delays no other connection.
    pub may_defer_replies: bool,
    pub withheld_output: WithheldOutput,
    /// Messages that a reply must not overtake, and the length of the unsent output before that reply.
    awaited_publication: Option<(Weak<Publication>, usize)>,
    /// Reports of redirects, each with the length of the unsent output before its replies, and its deadline.
    awaited_reports: VecDeque<(Weak<ReportTicket>, usize, Time)>,
    /// Replies from this sequence number on wait only for a confirmation.
    commit_sequence_end: u64,
    /// The replies whose durations have not been recorded.
    pub reply_count: u64,
    pub order: PendingReplies,
}

impl ReplyQueue {
    pub fn new(worker: &'static Worker) -> Self {
        Self {
            worker,
            buffer: Vec::new(),
            sent_length: 0,
            batch_offset: 0,
            pending: VecDeque::new(),
            deferred: None,
            may_defer_replies: true,
            withheld_output: WithheldOutput::Nothing,
            awaited_publication: None,
            awaited_reports: VecDeque::new(),
            commit_sequence_end: 0,
            reply_count: 0,
            order: PendingReplies::default(),
        }
    }

    /// The replies written from now on are sent together, in one system call.
    #[inline]
    pub fn start_batch(&mut self) {
        self.batch_offset = self.buffer.len();
    }

    #[inline]
    pub fn is_batch_full(&self) -> bool {
        self.buffer.len() - self.batch_offset >= MAX_BATCH_BYTES
    }

    #[inline]
    pub fn get_writer(&mut self, protocol: Protocol) -> ReplyWriter<'_> {
        if self.buffer.capacity() == 0 {
            self.buffer = self.worker.take_buffer();
        }
        ReplyWriter::new(&mut self.buffer, protocol)
    }

    #[inline]
    pub fn get_offset(&self) -> usize {
        self.buffer.len()
    }

    pub fn append_buffer(&mut self, mut encoded: Vec<u8>) {
        let unused_bytes = encoded.capacity() - encoded.len();
        let is_oversized =
            unused_bytes > MAX_POOLED_BUFFER_BYTES && encoded.len() < MAX_POOLED_BUFFER_BYTES;
        if self.buffer.is_empty() && !is_oversized {
            std::mem::swap(&mut self.buffer, &mut encoded);
        } else {
            self.buffer.extend_from_slice(&encoded);
        }
        self.worker.recycle_buffer(encoded);
    }

    /// Returns all output, of which nothing may be sent or pending.
    pub fn take_buffer(mut self) -> Vec<u8> {
        assert!(self.sent_length == 0 && self.pending.is_empty() && self.deferred.is_none());
        std::mem::take(&mut self.buffer)
    }

    /// Holds the next reply until the messages of `publication` are published or dropped.
    pub fn await_publication(&mut self, publication: &Arc<Publication>) {
        self.awaited_publication = Some((Arc::downgrade(publication), self.get_unsent_length()));
    }

    /// Holds the output behind `earlier_length` unsent bytes until `ticket` is dropped, or until `deadline`.
    pub fn await_reports(
        &mut self,
        ticket: &Arc<ReportTicket>,
        earlier_length: usize,
        deadline: Time,
    ) {
        self.awaited_reports.push_back((Arc::downgrade(ticket), earlier_length, deadline));
    }

    /// Adds the reply of an operation.
    pub fn append_reply(
        &mut self,
        mut encoded: Vec<u8>,
        dependency: Option<CommitDependency>,
        is_suppressed: bool,
    ) {
        assert!(self.deferred.is_none(), "a command started behind a deferred reply");
        if is_suppressed {
            self.worker.recycle_buffer(std::mem::take(&mut encoded));
        } else if encoded.len() > MAX_COPIED_BYTES && self.may_defer_replies && !self.is_empty() {
            self.deferred = Some(Box::new((encoded, dependency)));
            return;
        }
        let offset = self.get_offset();
        self.append_buffer(encoded);
        self.finish_reply(offset, dependency, false);
    }

    /// Ends the reply that starts at `offset`.
    #[inline]
    pub fn finish_reply(
        &mut self,
        offset: usize,
        dependency: Option<CommitDependency>,
        is_suppressed: bool,
    ) {
        self.reply_count += 1;
        if is_suppressed {
            self.buffer.truncate(offset);
        }
        if let Some(dependency) = dependency {
            let is_delayed = !dependency.is_write && dependency.lsn > 0;
            self.worker.statistics.add(Total::DelayedReads, is_delayed.into());
            let range = offset..self.buffer.len();
            let request = self.order.add_reply(dependency.log.slot(), dependency.is_write);
            if is_delayed || dependency.is_write {
                self.commit_sequence_end = request.sequence_number + 1;
            }
            let batch_offset = self.batch_offset;
            self.pending.push_back(PendingReply { range, batch_offset, dependency, request });
        }
    }

    /// The first prefetch step for [`Self::poll_commits`] and the send that follows it.
    #[inline]
    pub fn queue_replies(&self, queue: &mut PrefetchQueue) {
        if let (replies @ [_, ..], _) = self.pending.as_slices() {
            queue.push_value(&replies[..replies.len().min(RETAINED_PENDING_CAPACITY)]);
            let length = (self.buffer.len() - self.sent_length).min(MAX_PREFETCHED_BYTES);
            queue.push_value(&self.buffer[self.sent_length..][..length]);
        }
    }

    /// The second prefetch step.
    #[inline]
    pub fn queue_logs(&self, queue: &mut PrefetchQueue) {
        let next_replies = self.pending.iter().take(RETAINED_PENDING_CAPACITY);
        next_replies.for_each(|reply| reply.dependency.log.queue_for_write(queue));
    }

    /// Releases the replies whose records have committed, and registers `client`'s waker for the next.
    #[inline]
    pub fn release_replies(&mut self, client: &Client) {
        self.awaited_publication.take_if(|(publication, _)| publication.strong_count() == 0);
        while (self.awaited_reports)
            .pop_front_if(|(ticket, _, deadline)| {
                ticket.strong_count() == 0 || read_time() >= *deadline
            })
            .is_some()
        {}
        self.poll_commits(client);
        if self.is_buffer_sent() {
            self.consume_output(0);
            if let Some(deferred) = self.deferred.take() {
                self.append_reply(deferred.0, deferred.1, false);
                self.poll_commits(client);
            }
        }
    }

    #[inline]
    fn poll_commits(&mut self, client: &Client) {
        if self
            .pending
            .front()
            .is_none_or(|reply| reply.dependency.poll_commit(&client.waker).is_pending())
        {
            return;
        }
        let (slots, mut prefetcher) =
            (&self.worker.node.slots, self.worker.prefetcher.borrow_mut());
        while let Some(PendingReply { dependency, request, .. }) = self.pending.front() {
            match dependency.poll_commit(&client.waker) {
                Poll::Ready(Ok(())) => {
                    if dependency.is_write {
                        prefetcher.add_committed_slot(slots, dependency.log.slot());
                    }
                    self.order.remove_reply(*request);
                    self.pending.pop_front();
                }
                Poll::Ready(Err(_)) => self.replace_failed_replies(client),
                Poll::Pending => break,
            }
        }
    }

    /// Replaces every reply whose commit cannot be confirmed with an error, in one pass.
    #[cold]
    fn replace_failed_replies(&mut self, client: &Client) {
        let old_buffer = std::mem::take(&mut self.buffer);
        let mut copied_length = std::mem::take(&mut self.sent_length);
        self.batch_offset = 0;
        let (mut pass, profile) = (FailurePass::default(), client.get_profile());
        for reply in std::mem::take(&mut self.pending) {
            let PendingReply { ref range, ref dependency, request, .. } = reply;
            self.buffer.extend_from_slice(&old_buffer[copied_length..range.start]);
            copied_length = range.end;
            let offset = self.buffer.len();
            let failure = match dependency.poll_commit(&client.waker) {
                Poll::Ready(Err(error)) => {
                    Some(dependency.describe_failure(self.worker.node, error))
                }
                _ => None,
            };
            let is_target_down = |error: &_| is_target_down(self.worker.node, error);
            match self.order.replace_reply(&mut pass, profile, request, failure, is_target_down) {
                Some(_) if range.is_empty() => {}
                Some(error) => {
                    error.write_to(&mut self.get_writer(Protocol::Resp2));
                    self.worker.statistics.record_error(&self.buffer[offset..]);
                    client.add_outcome(&Outcome::from_error(&error), &mut self.buffer, offset);
                }
                None => {
                    self.buffer.extend_from_slice(&old_buffer[range.clone()]);
                    let range = offset..self.buffer.len();
                    self.pending.push_back(PendingReply { range, batch_offset: offset, ..reply });
                }
            }
        }
        self.buffer.extend_from_slice(&old_buffer[copied_length..]);
    }

    /// The bytes that may be sent now.
    #[inline]
    pub fn get_output(&self) -> &[u8] {
        let end = match self.pending.front() {
            None => self.buffer.len(),
            Some(reply) if self.is_coalescing() => reply.batch_offset,
            Some(reply) => reply.range.start,
        };
        let end = match self.withheld_output {
            WithheldOutput::Nothing => end,
            WithheldOutput::LastByte => end.min(self.buffer.len().saturating_sub(1)),
            WithheldOutput::Everything => 0,
        };
        let end = (self.awaited_publication.as_ref())
            .map_or(end, |(_, length)| end.min(self.sent_length + length));
        let end = (self.awaited_reports.front())
            .map_or(end, |(_, length, _)| end.min(self.sent_length + length));
        &self.buffer[self.sent_length..end.max(self.sent_length)]
    }

    /// Whether the next send is expected to complete every reply, if none is withheld.
    pub fn is_output_complete(&self) -> bool {
        self.awaited_publication.is_none()
            && self.awaited_reports.is_empty()
            && self.pending.is_empty()
            && self.get_unsent_length() < MAX_COALESCED_BYTES
    }

    /// Whether ready replies are waiting for the rest of their batch.
    #[inline]
    pub fn is_coalescing(&self) -> bool {
        self.pending.front().is_some_and(|reply| {
            reply.batch_offset >= self.sent_length
                && (1..MAX_COALESCED_BYTES).contains(&(reply.range.start - reply.batch_offset))
        })
    }

    pub fn stop_coalescing(&mut self) {
        if let Some(reply) = self.pending.front_mut() {
            reply.batch_offset = reply.range.start;
        }
    }

    #[inline]
    pub fn consume_output(&mut self, length: usize) {
        self.sent_length += length;
        if let Some((_, preceding_length)) = &mut self.awaited_publication {
            *preceding_length -= length;
        }
        for (_, preceding_length, _) in &mut self.awaited_reports {
            *preceding_length = preceding_length.saturating_sub(length);
        }
        if self.is_buffer_sent() {
            (self.sent_length, self.batch_offset) = (0, 0);
            self.worker.recycle_buffer(std::mem::take(&mut self.buffer));
            self.pending.shrink_to(RETAINED_PENDING_CAPACITY);
        } else if self.sent_length >= self.get_compaction_threshold() {
            self.remove_sent_bytes();
        }
    }

    #[inline]
    fn is_buffer_sent(&self) -> bool {
        self.pending.is_empty() && self.sent_length == self.buffer.len()
    }

    /// Whether the deferred reply waits only for [`Self::release_replies`].
    #[inline]
    pub fn is_deferred_reply_next(&self) -> bool {
        self.deferred.is_some() && self.is_buffer_sent()
    }

    #[inline]
    fn get_compaction_threshold(&self) -> usize {
        let unsent_length = self.get_unsent_length();
        if unsent_length > MAX_COPIED_BYTES {
            return usize::MAX;
        }
        (16 * unsent_length).clamp(MIN_COMPACTION_BYTES, MAX_RETAINED_SENT_BYTES).max(unsent_length)
    }

    fn remove_sent_bytes(&mut self) {
        let length = std::mem::take(&mut self.sent_length);
        // Only the length is charged to the connection, so a large buffer must not stay.
        if length > MAX_POOLED_BUFFER_BYTES {
            let unsent_bytes = self.buffer[length..].to_vec();
            self.worker.recycle_buffer(std::mem::replace(&mut self.buffer, unsent_bytes));
        } else {
            self.buffer.drain(..length);
        }
        self.batch_offset = self.batch_offset.saturating_sub(length);
        for reply in &mut self.pending {
            reply.range = reply.range.start - length..reply.range.end - length;
            reply.batch_offset = reply.batch_offset.saturating_sub(length);
        }
    }

    #[inline]
    pub fn get_unsent_length(&self) -> usize {
        self.get_held_length() - self.sent_length
    }

    #[inline]
    pub fn get_held_length(&self) -> usize {
        self.buffer.len() + self.deferred.as_ref().map_or(0, |deferred| deferred.0.len())
    }

    #[inline]
    pub fn is_memory_constrained(&self) -> bool {
        self.worker.node.client_memory.is_constrained()
    }

    #[inline]
    pub fn has_pending_commits(&self) -> bool {
        !self.pending.is_empty()
    }

    #[inline]
    pub fn count_pending_commits(&self) -> usize {
        self.pending.len()
    }

    /// Whether a pending reply may reveal a write that has not committed.
    #[inline]
    pub fn has_uncommitted_replies(&self) -> bool {
        self.pending
            .front()
            .is_some_and(|reply| reply.request.sequence_number < self.commit_sequence_end)
    }

    #[inline]
    pub fn get_last_pending_number(&self) -> Option<u64> {
        self.pending.back().map(|reply| reply.request.sequence_number)
    }

    /// What the reply with `sequence_number` waits for now, unless it has been released.
    #[inline]
    pub fn find_phase(&self, sequence_number: u64) -> Option<RequestPhase> {
        let PendingReply { dependency, request, .. } = self.pending.front()?;
        let is_committed = dependency.lsn <= dependency.log.commit_lsn();
        let phase = if is_committed { RequestPhase::Confirmation } else { RequestPhase::Commit };
        (request.sequence_number <= sequence_number).then_some(phase)
    }

    pub fn list_pending_writes(&self) -> Vec<CommitDependency> {
        let dependencies = self.pending.iter().map(|reply| &reply.dependency);
        dependencies.filter(|dependency| dependency.is_write).cloned().collect()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty() && self.get_unsent_length() == 0
    }

    #[inline]
    pub fn is_buffer_full(&self) -> bool {
        let unsent_length = self.buffer.len() - self.sent_length;
        // The sent part of a long buffer is held too, until the rest is short enough to move.
        let length =
            if unsent_length > MAX_COPIED_BYTES { self.buffer.len() } else { unsent_length };
        length as u64 > self.worker.node.config.max_reply_buffer.as_u64()
            || self.deferred.is_some()
            || (length > UNCHARGED_BYTES && self.is_memory_constrained())
    }

    /// Whether further commands must wait.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.pending.len() >= MAX_PENDING_COUNT || self.is_buffer_full()
    }
}

impl<W: Deref<Target = Worker>> Drop for ReplyQueue<W> {
    fn drop(&mut self) {
        self.worker.recycle_buffer(std::mem::take(&mut self.buffer));
        if let Some(deferred) = self.deferred.take() {
            self.worker.recycle_buffer(deferred.0);
        }
    }
}
