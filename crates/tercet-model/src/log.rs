//! Fencing, tail recovery, disk rollback, replica change and witnesses.

use std::{fmt, mem};

use stateright::{Model, Property};

use crate::controller::{Controller, ControllerAction};
use crate::{Epoch, Guard, MAX_EPOCH_COUNT, Parameters, QUORUM_SIZE, REPLICA_COUNT, ReplicaIndex};

const MAX_LOG_LENGTH: usize = 7;

/// The epoch of each record. With its index, that identifies the record.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Log {
    epochs: [Epoch; MAX_LOG_LENGTH],
    length: u8,
}

impl Log {
    fn as_slice(&self) -> &[Epoch] {
        &self.epochs[..self.length as usize]
    }

    fn get_last_epoch(&self) -> Option<Epoch> {
        self.as_slice().last().copied()
    }

    fn push(&mut self, epoch: Epoch) {
        self.epochs[self.length as usize] = epoch;
        self.length += 1;
    }

    fn truncate(&mut self, length: u8) {
        self.epochs[length as usize..].fill(0);
        self.length = length;
    }

    fn count_common_records(&self, other: &Self) -> u8 {
        let pairs = self.as_slice().iter().zip(other.as_slice());
        pairs.take_while(|(left, right)| left == right).count() as u8
    }
}

impl fmt::Debug for Log {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_slice().fmt(formatter)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    promised_epoch: Epoch,
    log: Log,
    /// The last epoch whose history the replica received.
    attached_epoch: Option<Epoch>,
    is_unverified: bool,
    /// Unverified, and known to have lost data. Its promises name no partners.
    is_stale: bool,
    /// The log length at which an unverified, attached replica has caught up.
    verification_length: u8,
    /// The log that the replica has acknowledged as a witness, until its own log covers it.
    obligation: Log,
    /// A bit for each replica with which those acknowledgements count.
    partners: u8,
    /// The witness log: by index, the epoch of each record in it.
    witnessed_epochs: [Option<Epoch>; MAX_LOG_LENGTH],
    first_witnessed_index: Option<u8>,
}

impl Replica {
    fn has_record(&self, index: usize, epoch: Epoch) -> bool {
        self.log.as_slice().get(index) == Some(&epoch)
            || self.witnessed_epochs[index] == Some(epoch)
    }

    fn clear_obligation(&mut self) {
        (self.obligation, self.partners, self.witnessed_epochs, self.first_witnessed_index) =
            Default::default();
    }

    /// An obligation ends when the log is no longer a proper prefix of it.
    fn settle_obligation(&mut self) {
        let length = self.log.length;
        if length >= self.obligation.length
            || self.log.count_common_records(&self.obligation) < length
        {
            self.clear_obligation();
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Promise {
    is_unverified: bool,
    partners: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    Counted,
    /// A witness promises its obligation as its log, and names no partner.
    CountedWithObligation,
    Lost,
    Deferred,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Owner {
    Fencing {
        best_log: Log,
        best_position: (Option<Epoch>, u8),
        promises: [Option<Promise>; REPLICA_COUNT],
        /// The state in which a replica made a promise that is not counted yet.
        deferred_promise: Option<(ReplicaIndex, Replica)>,
    },
    Writing(Writer),
}

impl Default for Owner {
    fn default() -> Self {
        Self::Fencing {
            best_log: Log::default(),
            best_position: (None, 0),
            promises: [None; REPLICA_COUNT],
            deferred_promise: None,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Writer {
    log: Log,
    /// The length of the log up to and including `EpochStart`.
    start_length: u8,
    committed_length: u8,
    acknowledged_lengths: [u8; REPLICA_COUNT],
    /// The partner and the length of each witness's last acknowledgement.
    witnessed_lengths: [(ReplicaIndex, u8); REPLICA_COUNT],
    /// For each replica, the most that both its peers have ever acknowledged at the same time. A
    /// release with that length can arrive at any later step.
    released_lengths: [u8; REPLICA_COUNT],
}

/// The process of the restarted replica that still runs on the original disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct SupersededProcess {
    replica: Replica,
    /// By epoch, whether the owner's connection leads to this process.
    is_connected: [bool; MAX_EPOCH_COUNT],
    /// By epoch, whether the owner knows of the later boot.
    is_ignored: [bool; MAX_EPOCH_COUNT],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    controller: Controller,
    owners: [Owner; MAX_EPOCH_COUNT],
    replicas: [Replica; REPLICA_COUNT],
    write_count: u8,
    witness_count: u8,
    restarted_replica: ReplicaIndex,
    restart_count: u8,
    superseded_process: Option<SupersededProcess>,
}

impl State {
    /// Swaps the restarted replica's two processes, if the owner of `epoch` uses the superseded one.
    fn swap_processes(&mut self, epoch: Option<Epoch>) {
        if let Some(process) = &mut self.superseded_process
            && epoch.is_some_and(|epoch| process.is_connected[epoch as usize])
        {
            mem::swap(&mut process.replica, &mut self.replicas[self.restarted_replica as usize]);
        }
    }

    fn get_writer(&self, epoch: Epoch) -> Option<&Writer> {
        match &self.owners[epoch as usize] {
            Owner::Writing(writer) => Some(writer),
            Owner::Fencing { .. } => None,
        }
    }

    /// The longest log that an owner up to `last_epoch` has committed.
    fn find_committed_log(&self, last_epoch: Epoch) -> Log {
        let writers = (0..=last_epoch).filter_map(|epoch| self.get_writer(epoch));
        let writer =
            writers.max_by_key(|writer| writer.committed_length).copied().unwrap_or_default();
        let mut log = writer.log;
        log.truncate(writer.committed_length);
        log
    }

    fn is_serving(&self, epoch: Epoch) -> bool {
        self.get_writer(epoch).is_some_and(|writer| writer.committed_length >= writer.start_length)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Controller(ControllerAction),
    Fence {
        epoch: Epoch,
        replica: ReplicaIndex,
        delivery: Delivery,
    },
    CountDeferredPromise(Epoch),
    AdoptLog(Epoch),
    WriteRecord(Epoch),
    Attach(Epoch, ReplicaIndex),
    /// The replica gets its next record, from the owner or from a peer.
    AppendRecord(Epoch, ReplicaIndex),
    /// The replica acknowledges the owner's whole log, of which it stores only the uncommitted part.
    Witness {
        epoch: Epoch,
        replica: ReplicaIndex,
        partner: ReplicaIndex,
    },
    ReleaseWitness(Epoch, ReplicaIndex),
    /// Without an owner, the replica appends the next record of its obligation.
    FillHole(ReplicaIndex),
    Restart(Restart),
    /// The owner connects to the restarted replica's other process.
    SwitchProcess(Epoch),
}

impl Action {
    /// The epoch of the owner that sends this request to a replica.
    fn get_sender(self) -> Option<Epoch> {
        match self {
            Self::Fence { epoch, .. }
            | Self::Witness { epoch, .. }
            | Self::Attach(epoch, _)
            | Self::AppendRecord(epoch, _)
            | Self::ReleaseWitness(epoch, _) => Some(epoch),
            _ => None,
        }
    }
}

/// The disk is rolled back to `length` records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Restart {
    replica: ReplicaIndex,
    length: u8,
    keeps_obligation: bool,
    evidence: Evidence,
}

/// What a restarted replica learns from outside its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Evidence {
    None,
    MatchingMark,
    DataLoss,
}

pub struct LogModel(pub Parameters);

impl LogModel {
    fn accept_epoch(&self, replica: &mut Replica, epoch: Epoch) -> Option<()> {
        let is_accepted =
            epoch >= replica.promised_epoch || !self.0.has_guard(Guard::RejectStaleEpoch);
        replica.promised_epoch = replica.promised_epoch.max(epoch);
        is_accepted.then_some(())
    }

    fn get_position(&self, replica: &Replica) -> (Option<Epoch>, u8) {
        let epoch = match self.0.removed_guard {
            Some(Guard::CompareEpochs) => None,
            Some(Guard::CompareRecords) => replica.attached_epoch,
            _ => replica.log.get_last_epoch(),
        };
        (epoch, replica.log.length)
    }

    /// Applies `update` to a replica that accepts `epoch`, then delivers its acknowledgement.
    /// Committing as early as possible is the worst case for safety.
    fn update_replica(
        &self,
        state: &mut State,
        epoch: Epoch,
        index: ReplicaIndex,
        update: impl FnOnce(&mut Writer, &mut Replica) -> Option<()>,
    ) -> Option<()> {
        let Owner::Writing(writer) = &mut state.owners[epoch as usize] else { return None };
        let replica = &mut state.replicas[index as usize];
        self.accept_epoch(replica, epoch)?;
        update(writer, replica)?;
        replica.settle_obligation();
        let lacks_start =
            replica.log.length < writer.start_length && self.0.has_guard(Guard::RequireEpochStart);
        if lacks_start || replica.log.length < replica.verification_length {
            return Some(());
        }
        (replica.is_unverified, replica.is_stale, replica.verification_length) = Default::default();
        writer.acknowledged_lengths[index as usize] = replica.log.length.min(writer.log.length);
        self.advance_commit(writer, state.controller.get_voters(&self.0, epoch));
        Some(())
    }

    fn advance_commit(&self, writer: &mut Writer, voters: &[ReplicaIndex]) {
        let mut lengths = [0; REPLICA_COUNT];
        for &voter in voters {
            lengths[voter as usize] = writer.acknowledged_lengths[voter as usize];
            let (partner, length) = writer.witnessed_lengths[voter as usize];
            let partner_length = writer.acknowledged_lengths[partner as usize];
            writer.committed_length = writer.committed_length.max(length.min(partner_length));
            if !self.0.has_guard(Guard::PairWitnessWithPartner) {
                lengths[voter as usize] = lengths[voter as usize].max(length);
            }
        }
        if self.0.witness_count > 0 && voters.len() > QUORUM_SIZE {
            for &voter in voters {
                let peers = voters.iter().filter(|&&peer| peer != voter);
                let peer_lengths = peers.map(|&peer| writer.acknowledged_lengths[peer as usize]);
                let length = match self.0.has_guard(Guard::ReleaseAfterBothPeers) {
                    true => peer_lengths.min(),
                    false => peer_lengths.max(),
                };
                let released_length = &mut writer.released_lengths[voter as usize];
                *released_length = length.unwrap_or(0).max(*released_length);
            }
        }
        lengths.sort_unstable();
        writer.committed_length = writer.committed_length.max(lengths[REPLICA_COUNT - QUORUM_SIZE]);
    }

    fn acknowledge_as_witness(
        &self,
        state: &mut State,
        epoch: Epoch,
        index: ReplicaIndex,
        partner: ReplicaIndex,
    ) -> Option<()> {
        // The largest hole that any knowledge of commits allows.
        let committed_length = state.find_committed_log(epoch).length;
        let Owner::Writing(writer) = &mut state.owners[epoch as usize] else { return None };
        let replica = &mut state.replicas[index as usize];
        self.accept_epoch(replica, epoch)?;
        let is_lagging = replica.log.length < writer.log.length;
        (replica.attached_epoch == Some(epoch) && is_lagging && !replica.is_stale).then_some(())?;
        let hole_end = match self.0.has_guard(Guard::WitnessAdoptedTail) {
            true => committed_length,
            false => committed_length.max(writer.start_length - 1),
        };
        let first_index = hole_end.max(replica.log.length);
        let earlier_index = replica.first_witnessed_index.unwrap_or(first_index);
        // The witness log already has these, unless they were committed.
        let skipped = earlier_index..replica.obligation.count_common_records(&writer.log);
        for index in (first_index..writer.log.length).filter(|index| !skipped.contains(index)) {
            replica.witnessed_epochs[index as usize] = Some(writer.log.epochs[index as usize]);
        }
        replica.first_witnessed_index = Some(first_index.min(earlier_index));
        replica.obligation = writer.log;
        replica.partners *= u8::from(self.0.has_guard(Guard::RetainEarlierPartners));
        replica.partners |= 1 << partner;
        writer.witnessed_lengths[index as usize] = (partner, writer.log.length);
        self.advance_commit(writer, state.controller.get_voters(&self.0, epoch));
        Some(())
    }

    fn count_promise(&self, owner: &mut Owner, index: ReplicaIndex, replica: &Replica) {
        let Owner::Fencing { best_log, best_position, promises, .. } = owner else { return };
        let partners = if replica.is_stale { 0 } else { replica.partners };
        promises[index as usize] = Some(Promise { is_unverified: replica.is_unverified, partners });
        if self.get_position(replica) > *best_position {
            (*best_log, *best_position) = (replica.log, self.get_position(replica));
        }
    }

    fn get_max_restart_count(&self) -> u8 {
        u8::from(self.0.has_restart) + u8::from(self.0.has_second_restart)
    }

    fn restart_replica(&self, state: &mut State, restart: Restart) -> Option<()> {
        let Restart { replica: index, length, keeps_obligation, evidence } = restart;
        let (old, last_epoch) = (state.replicas[index as usize], state.controller.last_epoch);
        let is_copy = self.0.has_superseded_process && state.restart_count == 0;
        let mismatches = [
            (Guard::CompareMark, length < old.log.length),
            (Guard::MarkWitnessLog, !keeps_obligation),
            (Guard::MarkOnlyVerifiedDisk, old.is_unverified),
            (Guard::LockMark, is_copy),
        ];
        let has_mark = evidence == Evidence::MatchingMark;
        if has_mark && mismatches.iter().any(|&(guard, differs)| differs && self.0.has_guard(guard))
        {
            return None;
        }
        let replica = &mut state.replicas[index as usize];
        *replica = Replica {
            log: old.log,
            attached_epoch: None,
            verification_length: 0,
            promised_epoch: if self.0.has_guard(Guard::RestorePromise) { last_epoch } else { 0 },
            is_unverified: !has_mark && self.0.has_guard(Guard::VerifyRestartedReplica),
            is_stale: evidence == Evidence::DataLoss,
            ..if keeps_obligation { old } else { Replica::default() }
        };
        replica.log.truncate(length);
        if is_copy {
            let is_ignored = std::array::from_fn(|epoch| {
                epoch > last_epoch.into() && self.0.has_guard(Guard::PublishBootCount)
            });
            let is_connected = is_ignored.map(|is_ignored| !is_ignored);
            state.superseded_process =
                Some(SupersededProcess { replica: old, is_connected, is_ignored });
        }
        (state.restarted_replica, state.restart_count) = (index, state.restart_count + 1);
        Some(())
    }

    fn switch_process(&self, state: &mut State, epoch: Epoch) -> Option<()> {
        let (process, index) =
            (state.superseded_process.as_mut()?, state.restarted_replica as usize);
        (!process.is_ignored[epoch as usize]).then_some(())?;
        process.is_connected[epoch as usize] ^= true;
        process.is_ignored[epoch as usize] = self.0.has_guard(Guard::GreetWithBootCount);
        for replica in [&mut process.replica, &mut state.replicas[index]] {
            replica.attached_epoch.take_if(|attached_epoch| *attached_epoch == epoch);
        }
        if let Owner::Writing(writer) = &mut state.owners[epoch as usize] {
            (writer.acknowledged_lengths[index], writer.witnessed_lengths[index]) =
                Default::default();
        }
        Some(())
    }

    /// Returns the `is_unverified` of each promise that counts.
    fn list_counted_promises(&self, promises: &[Option<Promise>; REPLICA_COUNT]) -> Vec<bool> {
        let is_covered = |promise: &&Promise| {
            let mut partners =
                (0..REPLICA_COUNT).filter(|index| promise.partners & 1 << index != 0);
            partners.all(|partner| match promises[partner] {
                None => !self.0.has_guard(Guard::RequirePartnerPromise),
                Some(other) => {
                    !other.is_unverified || !self.0.has_guard(Guard::RequireVerifiedPartner)
                }
            })
        };
        promises.iter().flatten().filter(is_covered).map(|promise| promise.is_unverified).collect()
    }
}

impl Model for LogModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let controller_actions =
            state.controller.list_actions(&self.0, |epoch| state.is_serving(epoch));
        actions.extend(controller_actions.into_iter().map(Action::Controller));
        for epoch in 0..=state.controller.last_epoch {
            actions.extend([Action::AdoptLog(epoch), Action::WriteRecord(epoch)]);
            actions.extend([Action::CountDeferredPromise(epoch), Action::SwitchProcess(epoch)]);
            let voters = state.controller.get_voters(&self.0, epoch);
            let allows_witnesses = state.witness_count < self.0.witness_count
                && (voters.len() > QUORUM_SIZE
                    || !self.0.has_guard(Guard::CompleteRetainedReplicas));
            for &replica in voters {
                let partners =
                    voters.iter().filter(|&&partner| allows_witnesses && partner != replica);
                actions.extend(partners.map(|&partner| Action::Witness {
                    epoch,
                    replica,
                    partner,
                }));
                actions.push(Action::ReleaseWitness(epoch, replica));
                match state.get_writer(epoch) {
                    None => actions.extend(
                        [
                            Delivery::Counted,
                            Delivery::CountedWithObligation,
                            Delivery::Lost,
                            Delivery::Deferred,
                        ]
                        .map(|delivery| Action::Fence {
                            epoch,
                            replica,
                            delivery,
                        }),
                    ),
                    Some(_) => actions.extend([
                        Action::Attach(epoch, replica),
                        Action::AppendRecord(epoch, replica),
                    ]),
                }
            }
        }
        actions.extend(state.controller.get_members().iter().copied().map(Action::FillHole));
        let can_restart = |&&replica: &&ReplicaIndex| {
            state.restart_count < self.get_max_restart_count()
                && (state.restart_count == 0 || replica == state.restarted_replica)
        };
        for &replica in state.controller.get_members().iter().filter(can_restart) {
            let Replica { log, partners, .. } = state.replicas[replica as usize];
            // Without an obligation, a stale replica can do only what an unverified one can.
            let data_loss = (partners != 0).then_some(Evidence::DataLoss);
            for evidence in [Evidence::None, Evidence::MatchingMark].into_iter().chain(data_loss) {
                for length in 0..=log.length {
                    actions.extend([false, true].map(|keeps_obligation| {
                        Action::Restart(Restart { replica, length, keeps_obligation, evidence })
                    }));
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        next.swap_processes(action.get_sender());
        match action {
            Action::Controller(action) => next.controller.apply_action(action),
            Action::Fence { epoch, replica: index, delivery } => {
                let replica = &mut next.replicas[index as usize];
                self.accept_epoch(replica, epoch)?;
                match (delivery, &mut next.owners[epoch as usize]) {
                    (Delivery::Counted, owner) => self.count_promise(owner, index, replica),
                    (Delivery::CountedWithObligation, owner) => {
                        (replica.partners != 0 && !replica.is_stale).then_some(())?;
                        let promised = Replica { log: replica.obligation, partners: 0, ..*replica };
                        self.count_promise(owner, index, &promised);
                    }
                    (Delivery::Deferred, Owner::Fencing { deferred_promise, .. })
                        if self.0.has_deferred_promise =>
                    {
                        deferred_promise.get_or_insert((index, *replica));
                    }
                    (Delivery::Deferred, _) => return None,
                    (Delivery::Lost, _) => {}
                }
            }
            Action::CountDeferredPromise(epoch) => {
                let owner = &mut next.owners[epoch as usize];
                let Owner::Fencing { deferred_promise, .. } = owner else { return None };
                let (index, replica) = deferred_promise.take()?;
                self.count_promise(owner, index, &replica);
            }
            Action::AdoptLog(epoch) => {
                let owner = &mut next.owners[epoch as usize];
                let Owner::Fencing { best_log: mut log, promises, .. } = *owner else {
                    return None;
                };
                let promises = self.list_counted_promises(&promises);
                let verified_count =
                    promises.iter().filter(|&&is_unverified| !is_unverified).count();
                if verified_count < QUORUM_SIZE && promises.len() <= QUORUM_SIZE {
                    return None;
                }
                log.push(epoch);
                *owner =
                    Owner::Writing(Writer { log, start_length: log.length, ..Writer::default() });
            }
            Action::WriteRecord(epoch) => match &mut next.owners[epoch as usize] {
                Owner::Writing(writer)
                    if state.is_serving(epoch) && state.write_count < self.0.write_count =>
                {
                    writer.log.push(epoch);
                    next.write_count += 1;
                }
                _ => return None,
            },
            Action::Attach(epoch, index) => {
                self.update_replica(&mut next, epoch, index, |writer, replica| {
                    replica.attached_epoch = Some(epoch);
                    if self.0.has_guard(Guard::TruncateDivergentTail) {
                        replica.log.truncate(replica.log.count_common_records(&writer.log));
                    }
                    if self.0.has_guard(Guard::ResetAcknowledgements) {
                        writer.acknowledged_lengths[index as usize] = 0;
                        writer.witnessed_lengths[index as usize] = (0, 0);
                    }
                    if replica.is_unverified {
                        replica.verification_length =
                            writer.start_length.max(writer.committed_length);
                    }
                    Some(())
                })?
            }
            Action::AppendRecord(epoch, index) => {
                self.update_replica(&mut next, epoch, index, |writer, replica| {
                    replica.log.push(*writer.log.as_slice().get(replica.log.length as usize)?);
                    (replica.attached_epoch == Some(epoch)).then_some(())
                })?
            }
            Action::Witness { epoch, replica, partner } => {
                self.acknowledge_as_witness(&mut next, epoch, replica, partner)?;
                next.witness_count += 1;
            }
            Action::ReleaseWitness(epoch, index) => {
                let length = state.get_writer(epoch)?.released_lengths[index as usize];
                let replica = &mut next.replicas[index as usize];
                let is_covered = replica.obligation.get_last_epoch()? < epoch
                    || replica.obligation.length <= length
                    || !self.0.has_guard(Guard::ReleaseOnlyAcknowledgedRecords);
                let is_attached =
                    replica.attached_epoch == Some(epoch) && replica.promised_epoch == epoch;
                (length > 0 && is_attached && is_covered).then_some(())?;
                replica.clear_obligation();
            }
            Action::FillHole(replica) => {
                let replica = &mut next.replicas[replica as usize];
                replica.log.push(*replica.obligation.as_slice().get(replica.log.length as usize)?);
                replica.attached_epoch = None;
                replica.settle_obligation();
            }
            Action::Restart(restart) => self.restart_replica(&mut next, restart)?,
            Action::SwitchProcess(epoch) => self.switch_process(&mut next, epoch)?,
        }
        next.swap_processes(action.get_sender());
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // This is P1, and P3 for a commit that happens after the later claim.
            Property::always("later owners hold every committed record", |_, state: &State| {
                let list_writers = |first| {
                    (first..=state.controller.last_epoch)
                        .filter_map(|epoch| Some((epoch, state.get_writer(epoch)?)))
                };
                list_writers(0).all(|(epoch, earlier)| {
                    list_writers(epoch + 1).all(|(_, later)| {
                        earlier.log.count_common_records(&later.log) >= earlier.committed_length
                    })
                })
            }),
            Property::always("no log mixes two histories", |_, state: &State| {
                state.replicas.iter().all(|Replica { log, .. }| {
                    let writer = log.get_last_epoch().and_then(|epoch| state.get_writer(epoch));
                    writer.is_none_or(|writer| log.count_common_records(&writer.log) == log.length)
                })
            }),
            // With one replica lost, the other two can therefore fill their holes.
            Property::always("two members hold each committed record", |_, state: &State| {
                let log = state.find_committed_log(state.controller.last_epoch);
                let members = state.controller.get_members();
                log.as_slice().iter().enumerate().all(|(index, &epoch)| {
                    let has_record = |&&member: &&ReplicaIndex| {
                        state.replicas[member as usize].has_record(index, epoch)
                    };
                    members.iter().filter(has_record).count()
                        >= QUORUM_SIZE - usize::from(state.restart_count > 0)
                })
            }),
            Property::sometimes(
                "the last owner serves after every fault",
                |model: &Self, state: &State| {
                    state.is_serving(model.0.epoch_count - 1)
                        && state.write_count == model.0.write_count
                        && state.restart_count == model.get_max_restart_count()
                        && state.controller.is_change_complete == model.0.has_replica_change
                },
            ),
        ]
    }
}
