//! Makes a claim prefer the quorum that lacks the records which this writer has withdrawn, or
//! which a replica may have stored after a pause that stopped its clock and their owner's.
//!
//! Any quorum is safe, so this only treats one replica's promises as lost for a while.

use std::time::Duration;

use super::slot::{Phase, get_position};
use super::{COMMIT_TIMEOUT, Writer};
use crate::message::Promise;
use crate::{Epoch, LogPosition, NodeId, Slot, Time};

/// A slow clock is only a suspicion, and the claim may need that replica because another is down.
const SLOW_CLOCK_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub(super) struct WithdrawnTail {
    last_commit: LogPosition,
    /// The first replica whose promise has shown the tail, and when.
    holder: Option<(NodeId, Time)>,
    timeout: Duration,
}

impl Writer {
    /// Keeps the next claim of `slot` from adopting the uncommitted records of `epoch`, if only one
    /// replica has them. Call it before [`Self::remove`].
    pub fn withdraw_tail(&mut self, slot: Slot, epoch: Epoch) {
        if let Some(writer) = self.slots.find(slot, epoch)
            && (1..writer.last_lsn).contains(&writer.commit_lsn)
        {
            let last_commit = LogPosition { epoch, lsn: writer.commit_lsn };
            let tail = WithdrawnTail { last_commit, holder: None, timeout: COMMIT_TIMEOUT };
            self.withdrawn_tails.insert(slot, tail);
        }
    }

    /// Reports whether the wall clock of `node` is behind those of the other storage nodes.
    pub fn set_clock_slow(&mut self, node: NodeId, is_clock_slow: bool) {
        self.links.get_mut(node).is_clock_slow = is_clock_slow;
    }

    /// False after the tail's timeout, because the other replicas may be unable to form a quorum.
    pub(super) fn should_ignore_promise(
        &mut self,
        node: NodeId,
        promise: &Promise,
        now: Time,
    ) -> bool {
        let (slot, position) = (promise.slot, get_position(promise));
        if self.links.get_mut(node).is_clock_slow
            && promise.commit_lsn < position.lsn
            && self
                .slots
                .find(slot, promise.epoch)
                .is_some_and(|writer| writer.phase == Phase::Fencing)
        {
            let last_commit = LogPosition { lsn: promise.commit_lsn, ..position };
            let tail = WithdrawnTail { last_commit, holder: None, timeout: SLOW_CLOCK_TIMEOUT };
            self.withdrawn_tails.entry(slot).or_insert(tail);
        }
        let Some(tail) = self.withdrawn_tails.get_mut(&slot) else { return false };
        if position.epoch != tail.last_commit.epoch || position.lsn <= tail.last_commit.lsn {
            return false;
        }
        let (holder, start_time) = *tail.holder.get_or_insert((node, now));
        let is_overdue = now >= start_time + tail.timeout;
        if holder == node
            && is_overdue
            && std::mem::replace(&mut self.tail_warning_time, now) != now
        {
            tracing::warn!(slot, %node, "the other replicas are late; a claim may adopt misdated records");
        }
        holder == node && !is_overdue
    }
}
