//! Where a command waits for its slot, and how it is refused if the wait is too long.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use tercet_commands::{CommandError, CommandResult, Refusal};
use tercet_log::Slot;
use tercet_pipeline::{
    RETRY_INTERVAL, SlotObstacle, SlotScope, SlotWait, TIMEOUT_CHECK_INTERVAL, WaitReason,
};
use tercet_residency::FetchError;

use super::SessionState;
use super::disconnection::may_any_overwrite;
use super::host::{find_obstacle, is_leaving};
use crate::clients::Client;
use crate::execution::MissingKeys;
use crate::node::MemoryState;
use crate::node::Node;
use crate::owned_command::OwnedCommand;
use crate::replication::{ClockReading, read_time};
use crate::residency::convert_fetch_error;
use crate::slots::{Access, AdmissionError, LockedSlot};

impl SessionState {
    /// Waits until a command may execute on `slot`. If the caller `holds_other_slot`, the wait for
    /// the lock bypasses the queue, and times out too, which resolves deadlocks.
    pub async fn acquire_slot(
        &mut self,
        slot: Slot,
        access: Access,
        commands: &[&[OwnedCommand]],
        holds_other_slot: bool,
    ) -> CommandResult<LockedSlot> {
        let node = self.node;
        self.pipeline.admit_slot(slot)?;
        while access != Access::Read && node.get_memory_state() == MemoryState::Evicting {
            wait_for_wakeup(RETRY_INTERVAL).await;
            self.finish_wait(WaitReason::Memory)?;
        }
        if access == Access::Insert {
            self.check_memory()?;
        }
        let (mut wait, mut ticket) = (SlotWait::default(), None);
        let is_urgent = self.must_complete_pipeline();
        loop {
            let (arrival, waker) = (self.arrival, &self.client.waker);
            let admission = match holds_other_slot {
                true => node.slots.try_admit(slot, access, arrival, waker),
                false => node.slots.try_admit_in_order(
                    slot,
                    access,
                    arrival,
                    waker,
                    &mut ticket,
                    is_urgent,
                ),
            };
            ticket.take_if(|_| !matches!(admission, Err(AdmissionError::Locked)));
            let admission_error =
                match admission.and_then(|locked| locked.pace_bulk_load(access, &self.client)) {
                    Ok(mut locked) => {
                        if access != Access::Read {
                            let arrival = self.arrival.monotonic;
                            self.check_retry_window(slot, arrival, commands)?;
                            self.admit_write(&mut locked, arrival, || {
                                may_any_overwrite(node, commands, arrival)
                            })?;
                        }
                        // All commands of a transaction or script are checked against one user.
                        if !holds_other_slot {
                            self.refresh_metadata();
                        }
                        return Ok(locked);
                    }
                    Err(admission_error) => admission_error,
                };
            let obstacle = find_obstacle(admission_error, holds_other_slot);
            let obstacle = obstacle.ok_or(CommandError::DiskFull { slot })?;
            if obstacle == (SlotObstacle::Locked { holds_other_slot: false }) {
                node.slots.record_waiting_command(slot);
                let threshold = self.metadata.settings.busy_reply_threshold;
                let result = node.running_scripts.check_busy(Some(slot), threshold);
                result.map_err(|error| self.refuse_slot(slot, error))?;
            }
            if obstacle == SlotObstacle::Congested {
                self.check_congested_wait()?;
            }
            let (pipeline, host) = self.borrow_pipeline();
            let (reason, interval) =
                pipeline.decide_wait(&host, &mut wait, slot, obstacle, read_time())?;
            let waiting_time = ticket.as_ref().map(|_| read_time().duration_since(self.start_time));
            wait_for_wakeup(
                waiting_time.map_or(interval, |time| lengthen_interval(interval, time)),
            )
            .await;
            // The oldest request executes first, so it is the one that must still be in time. A command
            // on several slots may have executed in part.
            let is_queue_long = self.operation_scope == Some(SlotScope::One(slot))
                && !commands.is_empty()
                && ticket.as_ref().is_some_and(|ticket| ticket.is_slot_overloaded(read_time()));
            if reason == WaitReason::Congestion || is_queue_long {
                self.report_congested_wait();
            }
            self.finish_wait(reason)?;
            if is_queue_long {
                self.check_congested_wait()?;
            }
        }
    }

    /// Whether a request that arrived at `arrival` should wait to learn which node serves `slot`.
    #[inline]
    pub(super) fn must_await_handoff(&mut self, slot: Slot, arrival: ClockReading) -> bool {
        !self.node.slots.is_served(slot) && {
            let (pipeline, host) = self.borrow_pipeline();
            pipeline.must_await_handoff(&host, slot, arrival.monotonic, read_time())
        }
    }

    pub async fn fetch_keys(&mut self, slot: Slot, keys: MissingKeys) -> CommandResult {
        while self.must_repeat_fetch() {
            let result = keys.clone().fetch_all(self.node, slot).await;
            if matches!(result, Ok(()) | Err(FetchError::OutOfMemory)) {
                return self.conclude_fetch(slot, result, false);
            }
            tokio::time::sleep(TIMEOUT_CHECK_INTERVAL).await;
            self.finish_wait(WaitReason::Fetch)?;
            self.pipeline.handle_failed_fetch(self.start_time, read_time());
        }
        let result = keys.fetch_all(self.node, slot).await;
        self.conclude_fetch(slot, result, false)
    }

    pub(super) fn must_repeat_fetch(&self) -> bool {
        let (profile, takeover_time) =
            (self.client.get_profile(), self.node.continuity.takeover_time.load());
        self.pipeline.must_repeat_fetch(profile, self.start_time, takeover_time, read_time())
    }

    pub(super) fn conclude_fetch(
        &mut self,
        slot: Slot,
        result: Result<(), FetchError>,
        is_dispatched_again: bool,
    ) -> CommandResult {
        let Err(cause) = result else { return self.finish_wait(WaitReason::Fetch) };
        let error = self.node.find_redirect(slot).unwrap_or_else(|| convert_fetch_error(cause));
        let error = self.refuse_slot(slot, error);
        if cause == FetchError::Overloaded && error.get_refusal() == Some(&Refusal::NotResident) {
            let profile = self.client.get_profile();
            self.pipeline.handle_refused_fetch(profile, slot, is_dispatched_again);
        }
        Err(error)
    }

    /// Call after each wait of an operation. A client that has disconnected meanwhile may have sent its
    /// command elsewhere, so neither that nor any later one may execute. The caller then takes the slot's
    /// lock, which checks the route, and checks the user under it.
    pub fn finish_wait(&self, reason: WaitReason) -> CommandResult {
        self.record_wait(reason);
        let now = read_time();
        if !reason.is_abandoned_on_hangup(now.duration_since(self.start_time))
            && !self.client.is_killed()
            && !self.client.are_requests_abandoned.load(Relaxed)
        {
            return Ok(());
        }
        self.last_wait_time.set(now);
        if !self.client.is_input_closed() {
            return Ok(());
        }
        abandon_requests(self.node, &self.client);
        self.check_unserved(self.operation_scope.filter(|_| !self.client.is_close_requested()))
    }

    /// An abandoned request may only go on waiting for its redirect.
    pub(super) fn check_unserved(&self, scope: Option<SlotScope>) -> CommandResult {
        match scope {
            Some(SlotScope::One(slot)) if !self.node.slots.is_served(slot) => Ok(()),
            _ => Err(make_disconnection_error()),
        }
    }
}

/// Whether `client` may have [half-closed](super::disconnection) because the node's slots have left.
pub(super) fn expects_redirects(node: &Node, client: &Client) -> bool {
    client.get_profile().half_closes_on_slot_loss && is_leaving(node)
}

/// Keeps every request of `client` that has not started from executing.
pub(super) fn abandon_requests(node: &Node, client: &Client) {
    if expects_redirects(node, client) {
        client.are_requests_abandoned.store(true, Relaxed);
    } else {
        client.request_close();
    }
}

pub(super) fn make_disconnection_error() -> CommandError {
    Refusal::Disconnected.into()
}

/// A ticket is woken for its turn, so its interval only bounds the delay of a refusal. Thousands of
/// waiters with a short one would take much of the time of the slot's commands.
fn lengthen_interval(interval: Duration, waiting_time: Duration) -> Duration {
    const MAX_INTERVAL: Duration = Duration::from_millis(200);
    interval.max((waiting_time / 4).min(MAX_INTERVAL))
}

/// Completes when the task is next woken, for any reason, or after `timeout`.
async fn wait_for_wakeup(timeout: Duration) {
    let mut timer = pin!(tokio::time::sleep(timeout));
    let mut was_polled = false;
    poll_fn(|context| match std::mem::replace(&mut was_polled, true) {
        true => Poll::Ready(()),
        false => timer.as_mut().poll(context),
    })
    .await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiter_for_a_lock_checks_seldom_once_it_has_waited_long() {
        let add_interval =
            |&time: &Duration| Some(time + lengthen_interval(TIMEOUT_CHECK_INTERVAL, time));
        let times = std::iter::successors(Some(Duration::ZERO), add_interval);
        let times = Vec::from_iter(times.take_while(|time| time.as_secs() < 2));
        assert_eq!(times[5], Duration::from_millis(100), "short timeouts need precise refusals");
        assert!(times.len() <= 25, "{} checks", times.len());
    }
}
