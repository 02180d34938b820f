//! Acknowledging records behind a gap, so that a lagging replica can be part of a quorum.
//!
//! When only one replica of a slot acknowledges, the owner names it as the *partner* of a lagging
//! one, which becomes a *witness*: it writes the uncommitted records to a separate witness log, and
//! copies its gap as before. The gap holds only committed records, which two other logs have.
//!
//! A witness's acknowledgement commits a record only together with its partner's, so its promise
//! counts only together with its partners' promises. That [`Obligation`] ends once its own log has
//! all that it acknowledged, or both its peers have. While a partner is down, the witness instead
//! promises the obligation as its log, and its other peer copies the witnessed records.
//! `journal/log-witnesses.md` has the argument and the alternatives.

use std::collections::BTreeSet;

use super::slot::{SlotReplica, WriteQueue};
use super::{ConnectionId, DiskWrite, Replica};
use crate::durable::{Obligation, WitnessWrite};
use crate::message::{ReplicaMessage, SlotProgress, Trust, WitnessRequest};
use crate::{Lsn, NodeId, Record, Slot};

/// An owner's request to act as a witness. It ends with the stream or its gap.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct WitnessSession {
    pub partner: NodeId,
    commit_lsn: Lsn,
    /// A claimant's adopted records after `commit_lsn`, which the stream does not carry.
    adopted_records: Vec<Record>,
    /// The witness log has every uncommitted record of the stream.
    pub is_active: bool,
    needs_acknowledgement: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Witnesses {
    obligated_slots: BTreeSet<Slot>,
    has_log: bool,
    in_flight_acknowledgements: Vec<(ConnectionId, SlotProgress, NodeId)>,
}

impl SlotReplica {
    pub fn get_obligation(&self) -> Option<&Obligation> {
        self.obligation.as_deref().filter(|obligation| !obligation.is_fulfilled(&self.log))
    }

    pub fn get_witness_session(&self) -> Option<&WitnessSession> {
        self.stream.as_ref()?.witness_session.as_deref()
    }

    /// The last record that the witness log may omit.
    fn find_hole_end(&self) -> Option<Lsn> {
        let stream = self.stream.as_ref()?;
        Some(self.get_witness_session()?.commit_lsn.max(stream.commit_lsn).max(self.log.last_lsn))
    }

    /// The first adopted record that an inactive session must copy from its partner.
    pub fn find_missing_adopted_lsn(&self) -> Option<Lsn> {
        let session = self.get_witness_session().filter(|session| !session.is_active)?;
        let last_copied_lsn = session.adopted_records.last().map(|record| record.header().lsn);
        let stream = self.stream.as_ref()?;
        let mut lsn = self.find_hole_end()?.max(last_copied_lsn.unwrap_or(0)) + 1;
        // From its `first_lsn` on, an obligation's records are in the witness log or committed.
        if let Some(obligation) = self.get_obligation().filter(|earlier| earlier.first_lsn <= lsn) {
            lsn = lsn.max(
                obligation.history.find_common_prefix(obligation.last_lsn, &stream.history) + 1,
            );
        }
        (lsn < stream.get_first_held_lsn()).then_some(lsn)
    }

    /// Writes a held record to the witness log, if the slot has an active session.
    pub fn witness_record(&mut self, record: &Record, queue: &mut WriteQueue) {
        let session = self.stream.as_mut().and_then(|stream| stream.witness_session.as_mut());
        let Some(session) = session.filter(|session| session.is_active) else { return };
        session.needs_acknowledgement = true;
        self.obligation.as_mut().expect("an active session has an obligation").add_record(record);
        queue.writes.push(DiskWrite::Witness(WitnessWrite::Append(record.clone())));
        self.mark_changed(queue);
    }

    /// Ends the session once the log has caught up with the stream.
    pub fn end_needless_session(&mut self) {
        if let Some(stream) = &mut self.stream
            && stream.next_lsn <= self.log.last_lsn + 1
        {
            stream.witness_session = None;
        }
    }
}

impl Replica {
    /// Takes what the witness log held at the start. Call it before the first topology. With
    /// `accepts_data_loss` the obligations are dropped, since no peer may be left to fill their gaps.
    pub fn restore_obligations(
        &mut self,
        obligations: impl IntoIterator<Item = (Slot, Obligation)>,
        accepts_data_loss: bool,
    ) {
        for (slot, obligation) in obligations {
            self.witnesses.has_log = true;
            if let Some(state) = self.slots.get_mut(slot).filter(|_| !accepts_data_loss) {
                state.obligation = Some(Box::new(obligation));
                self.witnesses.obligated_slots.insert(slot);
                self.catch_up.schedule_slot(state);
            }
        }
    }

    /// The slot is attached in the request's epoch.
    pub(super) fn handle_witness_request(&mut self, request: WitnessRequest) {
        let WitnessRequest { slot, partner, commit_lsn, .. } = request;
        let state = self.slots.get_mut(slot).expect("an attached slot is hosted");
        let is_repeated =
            state.get_witness_session().is_some_and(|session| session.partner == partner);
        // A replica that has lost data may have been one of the two holders of its gap (I9).
        if is_repeated || state.trust == Trust::Stale || !state.peers.contains(&partner) {
            return;
        }
        let session = WitnessSession {
            partner,
            commit_lsn,
            adopted_records: Vec::new(),
            is_active: false,
            needs_acknowledgement: true,
        };
        state.stream.as_mut().expect("the slot is attached").witness_session = Some(session.into());
        state.end_needless_session();
        if state.find_missing_adopted_lsn().is_some() {
            self.catch_up.schedule_adopted_records(slot);
        } else {
            self.activate_session(slot);
        }
    }

    /// The slot is attached in the release's epoch. Both peers' logs have that epoch's start, so they
    /// have every record of an earlier epoch that can commit.
    pub(super) fn handle_witness_release(
        &mut self,
        SlotProgress { slot, epoch, lsn }: SlotProgress,
    ) {
        let state = self.slots.get_mut(slot).expect("an attached slot is hosted");
        state.stream.as_mut().expect("the slot is attached").witness_session = None;
        let is_released = |obligation: &mut Box<Obligation>| {
            obligation.history.last_epoch() < epoch || obligation.last_lsn <= lsn
        };
        self.counters.released_obligations +=
            u64::from(state.obligation.take_if(is_released).is_some());
        state.mark_changed(&mut self.queue);
    }

    /// Tells the owner on `connection` which of its `slots` have an obligation.
    pub(super) fn report_obligations(
        &mut self,
        connection: ConnectionId,
        slots: impl IntoIterator<Item = Slot>,
    ) {
        let find_obligated = |slot| {
            let state = self.slots.get(slot).filter(|state| state.get_obligation().is_some())?;
            let stream = state.stream.as_ref().filter(|stream| stream.connection == connection)?;
            Some((slot, stream.start.epoch))
        };
        let slots = Vec::from_iter(slots.into_iter().filter_map(find_obligated));
        if !slots.is_empty() {
            self.messages.push_back((connection, ReplicaMessage::Obligated(slots)));
        }
    }

    /// Takes those of one slot's `records` that its session lacks. Returns whether the session has
    /// advanced past records that follow them, because the witness log has those.
    pub(super) fn add_adopted_records(&mut self, records: &[Record]) -> bool {
        let slot = records[0].header().slot;
        let state = self.slots.get_mut(slot).expect("a requested slot is hosted");
        let previous_lsn = state.find_missing_adopted_lsn();
        for record in records {
            if state.find_missing_adopted_lsn() == Some(record.header().lsn)
                && let Some(stream) = state.stream.as_mut().filter(|stream| stream.contains(record))
                && let Some(session) = &mut stream.witness_session
            {
                session.adopted_records.push(record.clone());
            }
        }
        let missing_lsn = state.find_missing_adopted_lsn();
        missing_lsn != previous_lsn
            && missing_lsn != records.last().map(|last| last.header().lsn + 1)
    }

    /// Starts to acknowledge for an inactive session. One that lacks adopted records or disk space is
    /// dropped, and its owner asks again.
    pub(super) fn activate_session(&mut self, slot: Slot) {
        let is_disk_full = self.is_disk_full();
        let state = self.slots.get_mut(slot).expect("the slot is hosted");
        let (Some(hole_end), is_complete) =
            (state.find_hole_end(), state.find_missing_adopted_lsn().is_none())
        else {
            return;
        };
        let previous = state.get_obligation().cloned();
        let stream = state.stream.as_mut().expect("a session has a stream");
        stream.witness_session.take_if(|_| !is_complete);
        let Some(session) = stream.witness_session.as_mut().filter(|session| !session.is_active)
        else {
            return;
        };
        let (partner, adopted_records) =
            (session.partner, std::mem::take(&mut session.adopted_records));
        session.is_active = true;
        let records = adopted_records.into_iter().chain(stream.held_records.clone().into_records());
        let records = Vec::from_iter(records.filter(|record| record.header().lsn > hole_end));
        if is_disk_full && !records.iter().all(|record| self.space.reserve_space(record, || true)) {
            stream.witness_session = None;
            return;
        }
        let mut obligation = Obligation {
            partners: vec![partner],
            history: stream.history.clone(),
            first_lsn: hole_end + 1,
            last_lsn: stream.next_lsn - 1,
        };
        previous.inspect(|previous| obligation.include(previous));
        let appends = records.into_iter().map(WitnessWrite::Append);
        let writes =
            [WitnessWrite::Obligation(slot, obligation.clone())].into_iter().chain(appends);
        self.queue.writes.extend(writes.map(DiskWrite::Witness));
        state.obligation = Some(Box::new(obligation));
        state.mark_changed(&mut self.queue);
        self.witnesses.obligated_slots.insert(slot);
        self.witnesses.has_log = true;
        self.counters.witness_sessions += 1;
    }

    /// Makes the next batch drop the obligations of slots in which this node is no member.
    pub(super) fn review_obligations(&mut self) {
        for &slot in &self.witnesses.obligated_slots {
            self.slots.get_mut(slot).expect("the slot exists").mark_changed(&mut self.queue);
        }
    }

    /// Prepares the acknowledgements of the batch that is about to start, and ends fulfilled
    /// obligations. The witness log is removed after the writes that fulfil the last one.
    pub(super) fn prepare_witness_batch(&mut self) {
        let witnesses = &mut self.witnesses;
        if !witnesses.has_log {
            return;
        }
        for &slot in &self.queue.changed_slots {
            let state = self.slots.get_mut(slot).expect("a changed slot exists");
            state.end_needless_session();
            if state.get_obligation().is_none() || !state.is_member() {
                state.obligation = None;
                witnesses.obligated_slots.remove(&slot);
            } else if let Some(stream) = &mut state.stream
                && let Some(session) =
                    stream.witness_session.as_mut().filter(|session| session.is_active)
                && std::mem::take(&mut session.needs_acknowledgement)
            {
                let progress =
                    SlotProgress { slot, epoch: stream.start.epoch, lsn: stream.next_lsn - 1 };
                witnesses.in_flight_acknowledgements.push((
                    stream.connection,
                    progress,
                    session.partner,
                ));
            }
        }
        if witnesses.obligated_slots.is_empty() {
            witnesses.has_log = false;
            self.queue.writes.push(DiskWrite::Witness(WitnessWrite::Clear));
        }
    }

    pub(super) fn send_witness_acknowledgements(&mut self) {
        let acknowledgements = &mut self.witnesses.in_flight_acknowledgements;
        acknowledgements.sort_by_key(|&(connection, ..)| connection);
        for group in acknowledgements.chunk_by(|left, right| left.0 == right.0) {
            let slots = group.iter().map(|&(_, progress, partner)| (progress, partner)).collect();
            self.messages.push_back((group[0].0, ReplicaMessage::Witnessed(slots)));
        }
        acknowledgements.clear();
    }
}
