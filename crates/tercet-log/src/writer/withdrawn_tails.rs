//! Makes a claim prefer the quorum that lacks the records which this writer has withdrawn.
//!
//! Any quorum is safe, so this only treats one replica's promises as lost for a while.

use super::slot::get_position;
use super::{COMMIT_TIMEOUT, Writer};
use crate::message::Promise;
use crate::{Epoch, LogPosition, NodeId, Slot, Time};

#[derive(Clone, Debug)]
pub(super) struct WithdrawnTail {
    last_commit: LogPosition,
    /// The first replica whose promise has shown the tail, and when.
    holder: Option<(NodeId, Time)>,
}

impl Writer {
    /// Keeps the next claim of `slot` from adopting the uncommitted records of `epoch`, if only one
    /// replica has them. Call it before [`Self::remove`].
    pub fn withdraw_tail(&mut self, slot: Slot, epoch: Epoch) {
        if let Some(writer) = self.slots.find(slot, epoch)
            && (1..writer.last_lsn).contains(&writer.commit_lsn)
        {
            let last_commit = LogPosition { epoch, lsn: writer.commit_lsn };
            self.withdrawn_tails.insert(slot, WithdrawnTail { last_commit, holder: None });
        }
    }

    /// False after [`COMMIT_TIMEOUT`], because the other replicas may be unable to form a quorum.
    pub(super) fn should_ignore_promise(
        &mut self,
        node: NodeId,
        promise: &Promise,
        now: Time,
    ) -> bool {
        let Some(tail) = self.withdrawn_tails.get_mut(&promise.slot) else { return false };
        let position = get_position(promise);
        if position.epoch != tail.last_commit.epoch || position.lsn <= tail.last_commit.lsn {
            return false;
        }
        let (holder, start_time) = *tail.holder.get_or_insert((node, now));
        holder == node && now < start_time + COMMIT_TIMEOUT
    }
}
