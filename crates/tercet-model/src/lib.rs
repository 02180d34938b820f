//! Models of one slot's protocol, which stateright checks in every interleaving.
//!
//! [`LogModel`] covers fencing, tail recovery, disk rollback and replica change. [`LeaseModel`]
//! covers read leases. [`ConfirmationModel`] and [`HoldModel`] cover reads and writes after a clock
//! has stopped, and [`ReadIndexModel`] and [`LeaseTransferModel`] reads at a follower. They check the
//! rules, not the code, and share no code with the product. [`PromotionModel`] covers a failover
//! to a standby.
//!
//! A request and its durable effect on a replica are one step, which can happen at any time after
//! the sender is able to send it, any number of times, or never. That stands for delay,
//! duplication and loss. A crash or a pause is a node that takes no steps.

#![forbid(unsafe_code)]

mod confirmation;
mod controller;
mod hold;
mod lease;
mod lease_transfer;
mod log;
mod promotion;
mod read_index;
#[cfg(test)]
mod tests;

pub use confirmation::ConfirmationModel;
pub use hold::HoldModel;
pub use lease::LeaseModel;
pub use lease_transfer::LeaseTransferModel;
pub use log::LogModel;
pub use promotion::PromotionModel;
pub use read_index::ReadIndexModel;

/// Epochs count from 0, and each has its own owner.
type Epoch = u8;
type ReplicaIndex = u8;

const MAX_EPOCH_COUNT: usize = 4;
/// Three members and one learner.
const REPLICA_COUNT: usize = 4;
const QUORUM_SIZE: usize = 2;

/// A rule of the protocol. Removing any one of them must produce a counterexample.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// A replica rejects appends and renewals below its promised epoch (I3).
    RejectStaleEpoch,
    /// A claimant compares logs by the epoch of their last record before their length.
    CompareEpochs,
    /// That epoch is the one of a record, not of a history that the replica was only told.
    CompareRecords,
    /// A replica truncates its log where it diverges from the owner's (I4).
    TruncateDivergentTail,
    /// A replica counts for a commit only once it holds the owner's `EpochStart`.
    RequireEpochStart,
    /// The owner of a switching epoch counts only the two retained replicas.
    CountRetainedReplicas,
    /// A replica change completes only if its epoch is still the assigned one.
    CompareEpochOnCompletion,
    /// A restarted replica is unverified until it has caught up with an owner (I9).
    VerifyRestartedReplica,
    /// A restarted replica takes its promise from the controller (I9).
    RestorePromise,
    /// An owner forgets a replica's acknowledgements when it attaches it again.
    ResetAcknowledgements,
    /// A mark in memory exempts a restarted replica only if its log has all that the mark covers.
    CompareMark,
    /// The mark also covers the witness log.
    MarkWitnessLog,
    /// An unverified replica stores no mark.
    MarkOnlyVerifiedDisk,
    /// A process cannot use the mark of one that still runs.
    LockMark,
    /// A claimant ignores the processes that precede the boot in its topology.
    PublishBootCount,
    /// An owner learns a process's boot count before it attaches, and then ignores earlier ones.
    GreetWithBootCount,
    /// A witness's acknowledgement counts only with that of its partner.
    PairWitnessWithPartner,
    /// A witness's promise counts only with those of its partners.
    RequirePartnerPromise,
    /// Those promises must be verified.
    RequireVerifiedPartner,
    /// A witness that gets another partner still depends on the earlier one.
    RetainEarlierPartners,
    /// A hole covers only committed records, so a witness copies a claimant's adopted tail.
    WitnessAdoptedTail,
    /// A witness is released only after both its peers have acknowledged.
    ReleaseAfterBothPeers,
    /// It keeps its obligation if it has witnessed later records than they have acknowledged.
    ReleaseOnlyAcknowledgedRecords,
    /// A switching epoch has no witnesses.
    CompleteRetainedReplicas,
    /// A claimant waits for the lease barriers of its promises (I5).
    WaitForLeaseBarrier,
    /// A barrier covers the leases of all earlier epochs, not only the outgoing one.
    RetainEarlierLeases,
    /// A restarted replica assumes that a full lease is outstanding.
    AssumeLeaseAfterRestart,
    /// Every lease has that length: only the failure detector's timeout follows the jitter.
    FixLeaseDuration,
    /// A holder counts a lease from its request, not from the reply.
    CountLeaseFromRequest,
    /// A release ends the leases of one epoch only.
    ReleaseOneEpoch,
    /// A release notice cancels the lease barriers only if the adopted log ends in its epoch.
    CompareReleasedEpoch,
    /// A read waits for a confirmation, although the lease covers it (I6).
    ConfirmReads,
    /// Only a renewal that was sent after the read's arrival confirms it.
    RenewAfterArrival,
    /// The local replica's grant suffices only if that replica has another host.
    CompareHosts,
    /// The same time must also have passed on its clock as on the owner's.
    CompareClocks,
    /// The round trips must be short enough to show that.
    BoundAnswerDelay,
    /// That time counts from a reading that arrived before the quorum's renewal was sent.
    ReadBaselineBeforeRenewal,
    /// A replica reads no records of an owner that has been silent.
    HoldSilentOwner,
    /// Only the echo of a grant from after the silence ends that hold.
    EchoLaterGrant,
    /// An owner reports a jump of the replica's clock before that echo.
    ReportClockJump,
    /// A follower's read uses only a probe that was sent after its arrival (I13).
    ProbeAfterArrival,
    /// A probe needs a confirmation like a read, by the owner or by the follower.
    ConfirmProbes,
    /// A follower counts the owner's lease from a probe that arrived before the renewal was sent.
    CountLeaseFromEarlierProbe,
    /// A claimant answers no probe until the earlier leases have ended.
    ProbeServingOwner,
    /// The read index is what the owner knows to be committed, not what two replicas hold.
    ReportCommitPosition,
    /// The follower's table has reached the read index.
    ReachReadIndex,
    /// It has not passed it, even with committed records.
    StopAtReadIndex,
    /// Of the records that it pulls, a follower uses only those of the read index's epoch.
    PullFromIndexEpoch,
    /// A promotion accepts only a confirmation of its own ID.
    ComparePromotionId,
    /// An exporter confirms with a probe that it has sent after it saw the handover.
    ProbeAfterHandover,
    /// It reads the source's role before the standby's.
    ReadSourceFirst,
    /// It leaves the markers of a promotion that can still finish.
    RespectFence,
    /// So does an earlier promotion, whose own fence would let the exporters resume.
    RetainActiveFence,
    /// A promotion finishes only while the standby's role has its ID.
    SwapPromotedRole,
    /// A source that is handed over accepts writes only after that promotion is cancelled.
    AwaitCancellation,
    /// A repeated demotion does not end a handover.
    RetainHandover,
    /// An exporter demotes a source only for a standby that has followed it since its last promotion.
    ListCurrentStandbys,
}

/// The size of a model, and the rule that it lacks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Parameters {
    pub epoch_count: Epoch,
    /// Records besides `EpochStart`, over all epochs.
    pub write_count: u8,
    pub has_replica_change: bool,
    /// One replica may restart once. In the log model its disk is also rolled back.
    pub has_restart: bool,
    /// In the log model, that replica may restart again.
    pub has_second_restart: bool,
    /// In the log model, it starts from a copy of its disk while its previous process still runs.
    pub has_superseded_process: bool,
    /// Each claimant may defer one promise, and count it at any later step, even after a newer one.
    pub has_deferred_promise: bool,
    /// Acknowledgements by replicas that lack earlier records.
    pub witness_count: u8,
    pub removed_guard: Option<Guard>,
}

impl Parameters {
    fn has_guard(&self, guard: Guard) -> bool {
        self.removed_guard != Some(guard)
    }
}
