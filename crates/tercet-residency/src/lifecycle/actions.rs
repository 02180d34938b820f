//! What a [`super::Lifecycle`] asks its driver to do.

use std::collections::BTreeSet;

use tercet_cluster::{ClientCommand, ReplicaSet};
use tercet_data::SlotTable;
use tercet_log::message::{HandoffNotice, NoticeKind};
use tercet_log::writer::{Claim, OutgoingNotice};
use tercet_log::{Epoch, Incarnation, NodeId, Slot, SlotRange};

use crate::Load;

/// A change that needs the slot's lock, which a script may hold for long. The driver executes one
/// slot's operations in order, without delaying other slots, and reports each completion.
pub enum TableOperation {
    /// Gives the slot the log of its last claim, and this table or else the one that it has.
    /// Completed by `handle_operation_done`.
    Install(Option<Box<SlotTable>>),
    /// Executes commands from now on. Completed by `handle_operation_done`.
    Serve,
    /// Takes the table from the front end. Completed by `handle_removed`.
    Remove,
}

/// In the order of execution.
#[derive(Default)]
pub struct Actions {
    /// End these epochs and release their leases at once.
    pub releases: Vec<(SlotRange, Epoch)>,
    pub operations: Vec<(Slot, TableOperation)>,
    /// After the slots' operations: hold new commands, wait for commits, release, then call
    /// `handle_drained`.
    pub drains: Vec<(SlotRange, Epoch)>,
    /// Claim these slots, and call `handle_recovered` and `handle_ready` for each.
    pub claims: Vec<Claim>,
    /// If a replica change has completed: all slots in which every replica now votes.
    pub promotions: Vec<(SlotRange, Epoch)>,
    /// These slots have started to serve.
    pub served_slots: Vec<(SlotRange, Epoch)>,
    pub notices: Vec<OutgoingNotice>,
    pub commands: Vec<ClientCommand>,
    /// Run these, and call `handle_outcome` for each.
    pub loads: Vec<Load>,
    /// Too large to deallocate on a thread that others wait for (I12).
    pub garbage: Vec<Box<dyn Send>>,
}

/// A claim's epoch, replicas, learner and released epoch.
type ClaimParameters = (Epoch, ReplicaSet, Option<NodeId>, Option<Epoch>);
/// A notice's epoch, kind, relaying replicas and recipient.
type NoticeParameters = (Epoch, NoticeKind, ReplicaSet, Incarnation);

/// Actions by slot, before they are merged into ranges.
#[derive(Default)]
pub(super) struct PendingActions {
    pub releases: BTreeSet<(Slot, Epoch)>,
    pub operations: Vec<(Slot, TableOperation)>,
    pub drains: Vec<(Slot, Epoch)>,
    pub claims: Vec<(Slot, ClaimParameters)>,
    pub has_promotion: bool,
    pub notices: Vec<(Slot, NoticeParameters)>,
    pub serving_reports: BTreeSet<(Slot, Epoch)>,
    pub release_reports: BTreeSet<(Slot, Epoch)>,
    pub epoch_requests: BTreeSet<(Slot, Epoch)>,
}

impl From<PendingActions> for Actions {
    fn from(pending: PendingActions) -> Self {
        let build_claim = |(slots, (epoch, replicas, learner, released_epoch))| Claim {
            slots,
            epoch,
            replicas,
            learner,
            released_epoch,
        };
        let build_notice = |(slots, (epoch, kind, replicas, recipient))| OutgoingNotice {
            replicas,
            recipient,
            notice: HandoffNotice { slots, epoch, kind },
        };
        let build_command = |ranges: Vec<_>, variant: fn(_) -> ClientCommand| {
            (!ranges.is_empty()).then(|| variant(ranges))
        };
        let served_slots = SlotRange::coalesce(pending.serving_reports);
        let commands = [
            build_command(served_slots.clone(), ClientCommand::Serving),
            build_command(SlotRange::coalesce(pending.release_reports), ClientCommand::Released),
            build_command(SlotRange::coalesce(pending.epoch_requests), ClientCommand::RequestEpoch),
        ];
        Self {
            releases: SlotRange::coalesce(pending.releases),
            operations: pending.operations,
            drains: SlotRange::coalesce(pending.drains),
            claims: SlotRange::coalesce(pending.claims).into_iter().map(build_claim).collect(),
            served_slots,
            notices: SlotRange::coalesce(pending.notices).into_iter().map(build_notice).collect(),
            commands: commands.into_iter().flatten().collect(),
            ..Self::default()
        }
    }
}
