//! Where a command waits for its slot, and how it is refused if the wait is too long.
//!
//! Replies are ordered, so a parked command delays every later one on its connection. Waits are
//! therefore short, and the commands of one pipeline share one timeout.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use tercet_cluster::Placement;
use tercet_commands::{CommandError, CommandResult};
use tercet_log::{Slot, Time};
use tercet_residency::FetchError;

use super::disconnection::may_any_overwrite;
use super::{SessionState, SlotScope};
use crate::clients::Client;
use crate::execution::{MissingKeys, make_unserved_error};
use crate::map_reload::find_fallback_redirect;
use crate::node::MemoryState;
use crate::node::Node;
use crate::owned_command::OwnedCommand;
use crate::replication::{ClockReading, read_time};
use crate::slots::{Access, AdmissionError, LockedSlot};

/// Below the shortest default timeout of a client (250 ms).
pub(crate) const PARK_TIMEOUT: Duration = Duration::from_millis(150);
/// The time within which a slot that is taken over serves all its keys.
const LOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// Covers several lease renewals.
const LEASE_TIMEOUT: Duration = Duration::from_secs(1);
/// A slot that has been unserved for this long is not in a handoff, so its commands do not park.
const LONG_INTERRUPTION: Duration = Duration::from_secs(1);
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(1);
/// For waits that a wake-up ends, this only bounds how late a timeout is noticed.
const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(20);

impl SessionState {
    /// Waits until a command may execute on `slot`. If the caller `holds_other_slot`, the wait for
    /// the lock times out too, which resolves deadlocks.
    pub async fn acquire_slot(
        &mut self,
        slot: Slot,
        access: Access,
        commands: &[&[OwnedCommand]],
        holds_other_slot: bool,
    ) -> CommandResult<LockedSlot> {
        let node = self.node;
        self.refusals.check_slot(slot)?;
        while access != Access::Read && node.get_memory_state() == MemoryState::Evicting {
            wait_for_wakeup(RETRY_INTERVAL).await;
            self.check_connected_after_delay()?;
        }
        if access == Access::Insert {
            self.check_memory()?;
        }
        let mut start_time = None;
        loop {
            // Read before the redirect check, which then sees the end of any handoff that this misses.
            let is_planned = start_time.is_some() && is_change_planned(node, slot);
            let admission_error =
                match node.slots.try_admit(slot, access, self.arrival, &self.client.waker) {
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
            if matches!(admission_error, AdmissionError::NotServed { .. })
                && let Some(redirect) = node.find_redirect(slot)
            {
                return Err(self.refuse_slot(slot, redirect));
            }
            let now = read_time();
            let release_time = find_release_time(node, slot, now);
            start_time = start_time.map(|time: Time| time.max(release_time));
            let (timeout, interval) = match admission_error {
                AdmissionError::Locked if holds_other_slot => (Some(PARK_TIMEOUT), RETRY_INTERVAL),
                AdmissionError::Locked => {
                    node.slots.record_waiting_command(slot);
                    let threshold = self.metadata.settings.busy_reply_threshold;
                    let result = node.running_scripts.check_busy(Some(slot), threshold);
                    result.map_err(|error| self.refuse_slot(slot, error))?;
                    (None, TIMEOUT_CHECK_INTERVAL)
                }
                AdmissionError::Congested => (None, TIMEOUT_CHECK_INTERVAL),
                AdmissionError::NoLease => (Some(LEASE_TIMEOUT), TIMEOUT_CHECK_INTERVAL),
                AdmissionError::NotServed { since: Some(since) }
                    if now > since.max(release_time) + LONG_INTERRUPTION =>
                {
                    let was_served = since != Time(0);
                    let redirect = was_served.then(|| find_fallback_redirect(node, slot)).flatten();
                    let error = redirect.unwrap_or_else(|| self.make_takeover_error(slot));
                    return Err(self.refuse_slot(slot, error));
                }
                AdmissionError::NotServed { .. } if is_planned => {
                    (Some(LONG_INTERRUPTION), RETRY_INTERVAL)
                }
                AdmissionError::NotServed { .. } | AdmissionError::NoQuorum => {
                    (Some(PARK_TIMEOUT), RETRY_INTERVAL)
                }
                AdmissionError::Stalled => {
                    return Err(self.refuse_slot(slot, self.make_quorum_error(slot)));
                }
                AdmissionError::DiskFull => return Err(CommandError::DiskFull { slot }),
            };
            if let Some(timeout) = timeout
                && (self.refusals.has_timed_out || now >= *start_time.get_or_insert(now) + timeout)
            {
                self.refusals.has_timed_out = true;
                let error = match admission_error {
                    AdmissionError::NoLease | AdmissionError::NoQuorum => {
                        self.make_quorum_error(slot)
                    }
                    AdmissionError::NotServed { .. } => self.make_takeover_error(slot),
                    _ => make_unserved_error(slot),
                };
                return Err(self.refuse_slot(slot, error));
            }
            wait_for_wakeup(interval).await;
            match admission_error {
                AdmissionError::Locked | AdmissionError::NoLease | AdmissionError::Congested => {
                    self.check_connected_after_delay()?
                }
                _ => self.check_connected()?,
            }
        }
    }

    fn make_takeover_error(&self, slot: Slot) -> CommandError {
        self.record_outage(slot);
        match self.client.get_profile().scatters_retries {
            true => CommandError::ClusterDown { slot },
            false => make_unserved_error(slot),
        }
    }

    fn make_quorum_error(&self, slot: Slot) -> CommandError {
        self.record_outage(slot);
        let needs_redirect = self.client.get_profile().stays_after_cluster_down;
        let redirect = needs_redirect.then(|| find_fallback_redirect(self.node, slot)).flatten();
        redirect.unwrap_or(CommandError::ClusterDown { slot })
    }

    /// Whether a request that arrived at `arrival` should wait to learn which node serves `slot`.
    #[inline]
    pub(super) fn must_await_handoff(&self, slot: Slot, arrival: ClockReading) -> bool {
        !self.node.slots.is_served(slot)
            && is_change_planned(self.node, slot)
            && self.node.find_redirect(slot).is_none()
            && !self.refusals.has_timed_out
            && {
                let now = read_time();
                let release_time = find_release_time(self.node, slot, now);
                now < arrival.monotonic.max(release_time) + LONG_INTERRUPTION
            }
    }

    pub async fn fetch_keys(&mut self, slot: Slot, keys: MissingKeys) -> CommandResult {
        while self.must_repeat_fetch() {
            if keys.clone().fetch_all(self.node, slot).await.is_ok() {
                return self.conclude_fetch(slot, Ok(()));
            }
            tokio::time::sleep(TIMEOUT_CHECK_INTERVAL).await;
            self.check_connected_after_delay()?;
            self.refusals.has_timed_out |= read_time() >= self.start_time + LOAD_TIMEOUT;
        }
        let result = keys.fetch_all(self.node, slot).await;
        self.conclude_fetch(slot, result)
    }

    /// After TRYAGAIN, redis-rs repeats the executed commands of a pipeline, and ioredis reorders the
    /// others. So they wait for slow loads, except in a takeover, which must not delay other slots.
    pub(super) fn must_repeat_fetch(&self) -> bool {
        let (now, takeover_time) = (read_time(), self.node.continuity.takeover_time.load());
        self.client.get_profile().repeats_whole_pipelines()
            && !self.refusals.has_timed_out
            && now < self.start_time + LOAD_TIMEOUT
            && takeover_time.is_none_or(|time| now > time + LOAD_TIMEOUT)
    }

    pub(super) fn conclude_fetch(
        &mut self,
        slot: Slot,
        result: Result<(), FetchError>,
    ) -> CommandResult {
        if result.is_ok() {
            return self.check_connected_after_delay();
        }
        let error = self.node.find_redirect(slot).unwrap_or(CommandError::NotResident);
        Err(self.refuse_slot(slot, error))
    }

    /// After a short, routine wait, a half-closed connection still expects its replies.
    pub fn check_connected_after_delay(&self) -> CommandResult {
        if read_time() < self.start_time + PARK_TIMEOUT
            && !self.client.is_killed()
            && !self.client.are_requests_abandoned.load(Relaxed)
        {
            return Ok(());
        }
        self.check_connected()
    }

    /// A client that disconnects while its command waits may have sent it elsewhere, so neither
    /// that command nor any later one may execute.
    pub fn check_connected(&self) -> CommandResult {
        self.last_wait_time.set(read_time());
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

/// Whether `node` is giving up all its slots.
pub(super) fn is_leaving(node: &Node) -> bool {
    let topology = node.controller.get_topology();
    topology.compute_nodes.get(&node.ownership.node_id).is_some_and(|own| !own.is_active())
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
    CommandError::TryAgain("The connection closed before the command was executed".into())
}

/// Most clients pass TRYAGAIN to the application, so a slow planned change delays commands instead.
fn is_change_planned(node: &Node, slot: Slot) -> bool {
    node.controller.get_topology().slots.get(slot).is_some_and(Placement::is_change_planned)
}

/// The wait for a planned change counts from this time, since its release can wait for a large record.
fn find_release_time(node: &Node, slot: Slot, now: Time) -> Time {
    match !node.slots.is_served(slot) && is_change_planned(node, slot) {
        true => node.ownership.release_delays.get_last_time(now),
        false => Time(0),
    }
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
