//! The append connection: fences, attachments, records and commit LSNs.

use tercet_prefetch::Lookahead;

use super::slot::Stream;
use super::{ConnectionId, Replica};
use crate::durable::{LogState, LogWrite};
use crate::message::{
    Attachment, Hello, Promise, Rejection, RejectionReason, ReplicaMessage, SlotProgress, Trust,
    WriterMessage,
};
use crate::{
    Epoch, Incarnation, LogPosition, Lsn, NodeId, Record, RecordError, SLOT_COUNT, Slot, SlotRange,
    Time,
};

/// A reason to close a connection.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    #[error("Hello must be the first message of a connection, and only the first")]
    UnexpectedMessage,
    #[error("the connection is for storage node {expected}, but this is node {actual}")]
    WrongNode { expected: NodeId, actual: NodeId },
    #[error("the attachment of slot {slot} has an invalid history or next_lsn")]
    InvalidAttachment { slot: Slot },
    #[error("a message names {slot_count} slots, more than the {SLOT_COUNT} that exist")]
    TooManySlots { slot_count: usize },
    #[error("the fragments of slot {slot} do not form exactly one record")]
    InvalidFragments { slot: Slot },
    #[error("record {position:?} does not continue the stream of slot {slot}")]
    InvalidStream { slot: Slot, position: LogPosition },
    #[error("the headers, payloads and checksum of a PackedAppend do not match")]
    InvalidPackedRecords,
    #[error("a copy of this node's disk has been started after this process")]
    Superseded,
    #[error(transparent)]
    InvalidRecord(#[from] RecordError),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct AppendConnection {
    pub incarnation: Incarnation,
    pub reports_requests: bool,
    pub queued_promises: Vec<Promise>,
    pub in_flight_promises: Vec<Promise>,
    pub acknowledgements: Vec<SlotProgress>,
    pub rejections: Vec<Rejection>,
    /// The size of the records in all `Append` messages.
    pub received_bytes: u64,
    /// Its value at the start of the batch in flight, and in the last acknowledgement.
    pub in_flight_bytes: u64,
    pub acknowledged_bytes: u64,
}

/// Yields each slot of `ranges`. The limit keeps a short message from causing unbounded work.
pub(super) fn expand_ranges(
    ranges: &[(SlotRange, Epoch)],
) -> Result<impl Iterator<Item = (Slot, Epoch)>, ProtocolError> {
    let slot_count = ranges.iter().map(|(range, _)| range.slot_count()).sum();
    // A slot can appear under its old and its new epoch.
    if slot_count > 4 * SLOT_COUNT {
        return Err(ProtocolError::TooManySlots { slot_count });
    }
    Ok(ranges.iter().flat_map(|&(range, epoch)| range.iter().map(move |slot| (slot, epoch))))
}

impl Replica {
    /// After an error the driver closes the connection and calls [`Self::handle_disconnect`]. It
    /// unpacks records itself, and assembles fragments for [`Self::handle_large_record`].
    pub fn handle_message(
        &mut self,
        connection: ConnectionId,
        message: WriterMessage,
        now: Time,
    ) -> Result<(), ProtocolError> {
        let is_hello = matches!(message, WriterMessage::Hello(_));
        if is_hello == self.connections.contains_key(&connection) {
            return Err(ProtocolError::UnexpectedMessage);
        }
        match message {
            WriterMessage::Hello(hello) => self.open_connection(connection, &hello)?,
            WriterMessage::Fence(ranges) => {
                for (slot, epoch) in expand_ranges(&ranges)? {
                    self.handle_fence(connection, slot, epoch, now);
                }
                if self.get_connection(connection).reports_requests {
                    let requests = Box::new(self.requests.collect_requests(ranges, now));
                    self.messages.push_back((connection, ReplicaMessage::Requests(requests)));
                }
            }
            WriterMessage::ReportRequests(report) => {
                self.get_connection(connection).reports_requests = true;
                self.requests.handle_report(self.connections[&connection].incarnation, report, now);
                let is_connected =
                    |owner| self.connections.values().any(|other| other.incarnation == owner);
                self.requests.remove_expired(is_connected, now);
            }
            WriterMessage::Attach(attachments) => {
                let slots = Vec::from_iter(attachments.iter().map(|attachment| attachment.slot));
                for attachment in attachments {
                    self.handle_attachment(connection, attachment, now)?;
                }
                self.report_obligations(connection, slots);
            }
            WriterMessage::Append { records, commits } => {
                self.get_connection(connection).received_bytes += records.0.len() as u64;
                let record_slots = records.peek_records().map(|(progress, _)| progress.slot);
                let mut lookahead =
                    Lookahead::new(record_slots.chain(commits.iter().map(|commit| commit.slot)));
                for record in records.clone().decode() {
                    lookahead.prefetch_next(|slot| self.slots.prefetch_slot(slot));
                    self.handle_record(connection, record?)?;
                }
                for &commit in &commits {
                    lookahead.prefetch_next(|slot| self.slots.prefetch_slot(slot));
                    self.handle_commit(connection, commit);
                }
            }
            WriterMessage::Fragment(_)
            | WriterMessage::CancelFragments(_)
            | WriterMessage::PackedAppend { .. } => {
                return Err(ProtocolError::UnexpectedMessage);
            }
            WriterMessage::Witness(requests) => {
                for request in requests {
                    if self.check_stream(connection, request.slot, request.epoch) == Ok(true) {
                        self.handle_witness_request(request);
                    }
                }
            }
            WriterMessage::ReleaseWitness(releases) => {
                for &release in &releases {
                    if self.check_stream(connection, release.slot, release.epoch) == Ok(true) {
                        self.handle_witness_release(release);
                    }
                }
                self.report_obligations(connection, releases.iter().map(|release| release.slot));
            }
            WriterMessage::PruneHistory(ranges) => {
                for (slot, epoch) in expand_ranges(&ranges)? {
                    self.prune_history(slot, epoch);
                }
            }
            WriterMessage::Relay { recipient, notice } => {
                let connections = self.connections.iter();
                for (&id, _) in connections.filter(|(_, other)| other.incarnation == recipient) {
                    self.messages.push_back((id, ReplicaMessage::Relayed(notice)));
                }
            }
        }
        Ok(())
    }

    /// `connection` may have been closed while the record was assembled.
    pub fn handle_large_record(
        &mut self,
        connection: ConnectionId,
        record: Record,
    ) -> Result<(), ProtocolError> {
        if self.connections.contains_key(&connection) {
            self.handle_record(connection, record)?;
            // The owner stops counting the record against its limit once it is acknowledged.
            self.announce_record_limit();
        }
        Ok(())
    }

    /// Drops a large record for which the disk has no room. Its owner sends it again.
    pub fn refuse_large_record(&mut self, connection: ConnectionId, slot: Slot) {
        let stream = self.slots.get(slot).and_then(|state| state.stream.as_ref());
        if stream.is_some_and(|stream| stream.connection == connection) {
            self.detach_slot(slot, RejectionReason::Unavailable);
        }
    }

    pub fn handle_disconnect(&mut self, connection: ConnectionId) {
        if !self.connections.contains_key(&connection) {
            return;
        }
        let attached_slots: Vec<Slot> = (self.slots.iter())
            .filter(|state| state.stream.as_ref().is_some_and(|s| s.connection == connection))
            .map(|state| state.slot)
            .collect();
        for slot in attached_slots {
            self.detach_slot(slot, RejectionReason::Unavailable);
        }
        self.connections.remove(&connection);
    }

    fn open_connection(&mut self, id: ConnectionId, hello: &Hello) -> Result<(), ProtocolError> {
        self.handle_hello(hello)?;
        let incarnation = hello.incarnation;
        self.connections.insert(id, AppendConnection { incarnation, ..Default::default() });
        self.report_disk_space(id);
        Ok(())
    }

    fn get_connection(&mut self, id: ConnectionId) -> &mut AppendConnection {
        self.connections.get_mut(&id).expect("the connection is open")
    }

    fn reject_request(
        &mut self,
        id: ConnectionId,
        slot: Slot,
        epoch: Epoch,
        reason: RejectionReason,
    ) {
        let rejection = Rejection { slot, epoch, reason };
        let rejections = &mut self.get_connection(id).rejections;
        if rejections.last() != Some(&rejection) {
            rejections.push(rejection);
        }
    }

    /// Ends the slot's stream, if it has one, and tells its owner.
    pub(super) fn detach_slot(&mut self, slot: Slot, reason: RejectionReason) {
        if let Some(stream) = self.remove_stream(slot) {
            self.reject_request(stream.connection, slot, stream.start.epoch, reason);
        }
    }

    fn remove_stream(&mut self, slot: Slot) -> Option<Stream> {
        let state = self.slots.get_mut(slot)?;
        let stream = state.stream.take()?;
        if state.get_obligation().is_some() {
            self.catch_up.schedule_slot(state);
        }
        self.held_bytes -= stream.held_records.byte_count();
        Some(stream)
    }

    /// Raises the promise of a hosted slot to `epoch`, unless it is already as high.
    pub(super) fn raise_promise(&mut self, slot: Slot, epoch: Epoch, incarnation: Incarnation) {
        let state = self.slots.get_mut(slot).expect("the slot is hosted");
        if epoch > state.log.promised_epoch {
            self.lease_groups.invalidate_holder(state.log.promised_incarnation);
            state.queue_write(LogWrite::Fence { slot, epoch, incarnation }, &mut self.queue);
            self.counters.fences += 1;
            self.detach_slot(slot, RejectionReason::StaleEpoch { promised_epoch: epoch });
        }
    }

    /// Returns whether `epoch` is now promised to the sender. If not, the sender is told.
    fn fence_slot(&mut self, connection: ConnectionId, slot: Slot, epoch: Epoch) -> bool {
        let incarnation = self.get_connection(connection).incarnation;
        let state = self.slots.get_member(slot).ok_or(RejectionReason::Unavailable);
        let result = state.and_then(|state| state.check_epoch(epoch, incarnation));
        match result {
            Ok(()) => self.raise_promise(slot, epoch, incarnation),
            Err(reason) => {
                self.counters.rejected_fences += u64::from(reason != RejectionReason::Unavailable);
                self.reject_request(connection, slot, epoch, reason);
            }
        }
        result.is_ok()
    }

    fn handle_fence(&mut self, connection: ConnectionId, slot: Slot, epoch: Epoch, now: Time) {
        if !self.fence_slot(connection, slot, epoch) {
            return;
        }
        let state = self.slots.get(slot).expect("a fenced slot is hosted");
        let trust = self.get_voting_trust(state, now);
        // A stale log is still a valid one, and with two damaged zones it can be the best.
        let LogState { mut history, mut last_lsn, commit_lsn, .. } = state.log.clone();
        let obligation = state.get_obligation().filter(|_| trust != Trust::Stale);
        let mut partners =
            obligation.map(|obligation| obligation.partners.clone()).unwrap_or_default();
        // With the witnessed records the promise needs no partner's. It has them only then, because a
        // claim that adopts them waits for a pass over the witness log.
        if let Some(obligation) = obligation
            && partners.iter().any(|partner| self.down_nodes.contains(partner))
        {
            (history, last_lsn, partners) =
                (obligation.history.clone(), obligation.last_lsn, Vec::new());
            history.truncate(last_lsn);
        }
        let lease_barrier =
            self.lease_groups.get_barrier(&state.leases, state.log.promised_incarnation, now);
        let promise =
            Promise { slot, epoch, history, last_lsn, commit_lsn, partners, lease_barrier, trust };
        self.get_connection(connection).queued_promises.push(promise);
    }

    fn handle_attachment(
        &mut self,
        connection: ConnectionId,
        attachment: Attachment,
        now: Time,
    ) -> Result<(), ProtocolError> {
        self.check_not_superseded()?;
        let start = find_epoch_start(&attachment)?;
        let Attachment { slot, history, next_lsn } = attachment;
        if !self.fence_slot(connection, slot, start.epoch) {
            return Ok(());
        }
        // This may be a delayed message of an old connection, so the other one must be told to
        // attach again.
        if let Some(previous) = self.remove_stream(slot)
            && previous.connection != connection
        {
            self.reject_request(
                previous.connection,
                slot,
                start.epoch,
                RejectionReason::Unavailable,
            );
        }

        let state = self.slots.get_mut(slot).expect("a fenced slot is hosted");
        let common_lsn = state.log.history.find_common_prefix(state.log.last_lsn, &history);
        let commit_lsn = state.log.commit_lsn;
        if commit_lsn > common_lsn && history.find_epoch(commit_lsn).is_some() {
            // The sender lacks committed records, so a later owner has deposed it, or an operator
            // has accepted their loss. Only a stale replica is known not to be needed for them.
            if state.trust == Trust::Stale {
                tracing::warn!(slot, commit_lsn, common_lsn, "discarding a conflicting stale log");
                self.discard_log(slot, now);
            }
            self.reject_request(connection, slot, start.epoch, RejectionReason::Unavailable);
            return Ok(());
        }
        self.counters.truncated_records +=
            state.truncate_log(common_lsn.max(commit_lsn), &mut self.queue);
        state.stream = Some(Stream {
            connection,
            start,
            history,
            next_lsn,
            min_acknowledged_lsn: start.lsn.max(next_lsn - 1),
            is_claim: next_lsn == start.lsn,
            is_fence_queued: true,
            commit_lsn: 0,
            held_records: Default::default(),
            attach_time: now,
            witness_session: None,
        });
        state.mark_changed(&mut self.queue);
        if state.count_missing_records() > 0 {
            self.catch_up.schedule_slot(state);
        }
        Ok(())
    }

    /// Returns whether the slot is attached on `connection` in `epoch`. If the epoch is fenced,
    /// it tells the sender and returns the reason.
    fn check_stream(
        &mut self,
        connection: ConnectionId,
        slot: Slot,
        epoch: Epoch,
    ) -> Result<bool, RejectionReason> {
        let Some(state) = self.slots.get(slot) else { return Ok(false) };
        if let Some(stream) = &state.stream
            && (stream.connection, stream.start.epoch) == (connection, epoch)
        {
            return Ok(true);
        }
        let result = state.check_epoch(epoch, self.connections[&connection].incarnation);
        result.inspect_err(|&reason| self.reject_request(connection, slot, epoch, reason))?;
        Ok(false)
    }

    fn handle_record(
        &mut self,
        connection: ConnectionId,
        record: Record,
    ) -> Result<(), ProtocolError> {
        let header = *record.header();
        let is_attached = self.check_stream(connection, header.slot, header.epoch);
        self.counters.rejected_appends += u64::from(is_attached.is_err());
        if is_attached == Ok(true) && !self.accept_record(record)? {
            self.detach_slot(header.slot, RejectionReason::Unavailable);
        }
        Ok(())
    }

    /// Appends, holds or skips a record of an attached slot. Returns false if it is dropped.
    fn accept_record(&mut self, record: Record) -> Result<bool, ProtocolError> {
        let (header, length) = (*record.header(), record.as_bytes().len());
        let state = self.slots.get_mut(header.slot).expect("an attached slot is hosted");
        let stream = state.stream.as_ref().expect("the slot is attached");
        if header.lsn < stream.next_lsn {
            return Ok(true);
        }
        if header.lsn > stream.next_lsn || !stream.contains(&record) {
            return Err(ProtocolError::InvalidStream {
                slot: header.slot,
                position: record.position(),
            });
        }
        // A record behind a gap takes no space, and keeps the slot attached for its catch-up.
        let is_receiving_snapshot = state.is_receiving_snapshot;
        let is_appended = header.lsn == state.log.last_lsn + 1 && !is_receiving_snapshot;
        if is_appended && !self.space.admit_record(&record, Some(stream)) {
            return Ok(false);
        }
        let stream = state.stream.as_mut().expect("the slot is attached");
        if !is_appended
            && stream.witness_session.is_some()
            && !self.space.admit_witnessed_record(&record)
        {
            stream.witness_session = None;
        }
        stream.next_lsn += 1;
        self.counters.streamed_records += 1;
        self.counters.streamed_bytes += length as u64;

        if is_appended {
            state.append_record(record, &mut self.queue);
        } else if header.lsn > state.log.last_lsn {
            // Holding it would copy it, while leases wait for this replica's lock.
            if length > self.limits.max_held_bytes / 16 {
                if stream.is_sending_tail() && !is_receiving_snapshot {
                    let attach_time = stream.attach_time;
                    self.request_own_snapshot(header.slot, attach_time);
                }
                self.catch_up.record_gap_growth(length);
                return Ok(false);
            }
            stream.held_records.push_record(&record);
            self.held_bytes += length;
            // Detaching the slot instead would void the rest of a copy in progress.
            if !is_receiving_snapshot && self.held_bytes > self.limits.max_held_bytes / 16 {
                self.held_bytes -= self.catch_up.extend_gap(stream);
            }
            state.witness_record(&record, &mut self.queue);
            // Slots that wait for their turn must leave memory for those being transferred, whose
            // peers may fold these records before the transfer ends.
            // Commits wait for a witness, so it has a share that they cannot take.
            let quarter_count = match is_receiving_snapshot {
                true => 4,
                false if state.get_witness_session().is_some() => 5,
                false => 1,
            };
            return Ok(self.held_bytes <= self.limits.max_held_bytes / 4 * quarter_count);
        }
        Ok(true)
    }

    fn handle_commit(&mut self, connection: ConnectionId, commit: SlotProgress) {
        if self.check_stream(connection, commit.slot, commit.epoch) == Ok(true) {
            let state = self.slots.get_mut(commit.slot).expect("an attached slot is hosted");
            let stream = state.stream.as_mut().expect("the slot is attached");
            stream.commit_lsn = stream.commit_lsn.max(commit.lsn);
            // The slot may get no further record that would discard these.
            if self.held_bytes > self.limits.max_held_bytes / 16 && !state.is_receiving_snapshot {
                self.held_bytes -= self.catch_up.extend_gap(stream);
            }
            state.advance_commit(commit.lsn, &mut self.queue);
        }
    }

    fn prune_history(&mut self, slot: Slot, epoch: Epoch) {
        let Some(state) = self.slots.get_member(slot) else { return };
        let mut later_starts = state.log.history.entries().iter().skip(1);
        if let Some(&start) = later_starts.find(|start| start.epoch == epoch) {
            state.advance_commit(start.lsn, &mut self.queue);
            state.queue_write(LogWrite::PruneHistory { slot, epoch }, &mut self.queue);
        }
    }
}

/// Validates `attachment` and returns the position of its owner's `EpochStart`.
fn find_epoch_start(attachment: &Attachment) -> Result<LogPosition, ProtocolError> {
    let Attachment { slot, history, next_lsn } = attachment;
    let last_start = history.entries().iter().try_fold(LogPosition::default(), |last, &start| {
        (start.epoch > last.epoch && start.lsn > last.lsn).then_some(start)
    });
    last_start
        .filter(|start| start.lsn > 0 && (start.lsn..Lsn::MAX / 2).contains(next_lsn))
        .ok_or(ProtocolError::InvalidAttachment { slot: *slot })
}
