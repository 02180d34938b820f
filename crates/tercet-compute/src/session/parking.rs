//! Where a command waits for its slot, and how it is refused if the wait is too long.
//!
//! Replies are ordered, so a parked command delays every later one on its connection. Waits are
//! therefore short, and the commands of one pipeline share one timeout.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use tercet_commands::{CommandError, CommandResult};
use tercet_log::{Slot, Time};

use super::SessionState;
use crate::execution::{MissingKeys, make_no_quorum_error, make_unserved_error};
use crate::node::MemoryState;
use crate::replication::read_time;
use crate::slots::{Access, LockedSlot, Obstacle};

/// Covers a planned handoff, and is below the shortest default timeout of a client (250 ms).
const PARK_TIMEOUT: Duration = Duration::from_millis(150);
/// Covers several lease renewals.
const LEASE_TIMEOUT: Duration = Duration::from_secs(1);
/// A slot that has been unserved for this long is not in a handoff, so its commands do not park.
const LONG_INTERRUPTION: Duration = Duration::from_secs(1);
/// A multiplexed connection may never be idle, so its pipeline is taken to end after this long.
const MAX_PIPELINE_DURATION: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_millis(1);
/// For waits that a wake-up ends, this only bounds how late a timeout is noticed.
const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// The waits and refusals of a connection's current pipeline.
#[derive(Default)]
pub(super) struct Parking {
    /// When the first wait timed out or the first command was refused.
    start_time: Option<Time>,
    has_timed_out: bool,
    /// Clients retry a refused command after the rest of its pipeline. Executing that rest, once
    /// the slot is served, would reorder their writes.
    refusals: BTreeMap<Slot, CommandError>,
}

impl Parking {
    #[inline]
    pub fn is_active(&self) -> bool {
        self.start_time.is_some()
    }

    #[inline]
    pub fn check_refusal(&mut self, slot: Slot, now: Time) -> CommandResult {
        let Some(start_time) = self.start_time else { return Ok(()) };
        if now > start_time + MAX_PIPELINE_DURATION {
            *self = Self::default();
        }
        self.refusals.get(&slot).cloned().map_or(Ok(()), Err)
    }
}

impl SessionState {
    /// Refuses the rest of the pipeline's commands for `slot` with `error`, which it returns.
    pub fn refuse_slot(&mut self, slot: Slot, error: CommandError) -> CommandError {
        self.parking.start_time.get_or_insert_with(read_time);
        self.parking.refusals.insert(slot, error.clone());
        error
    }

    /// Waits until a command may execute on `slot`. If the caller `holds_other_slot`, the wait for
    /// the lock times out too, which resolves deadlocks.
    pub async fn acquire_slot(
        &mut self,
        slot: Slot,
        access: Access,
        holds_other_slot: bool,
    ) -> CommandResult<LockedSlot> {
        let node = self.node;
        if self.parking.is_active() {
            self.parking.check_refusal(slot, read_time())?;
        }
        while access != Access::Read && node.get_memory_state() == MemoryState::Evicting {
            wait_for_wakeup(RETRY_INTERVAL).await;
            self.check_connected_after_delay()?;
        }
        if access == Access::Insert {
            self.check_memory()?;
        }
        let mut start_time = None;
        loop {
            let obstacle =
                match node.slots.try_admit(slot, access, self.arrival, &self.client.waker) {
                    Ok(locked) => return Ok(locked),
                    Err(obstacle) => obstacle,
                };
            if matches!(obstacle, Obstacle::NotServed { .. })
                && let Some(redirect) = node.find_redirect(slot)
            {
                return Err(self.refuse_slot(slot, redirect));
            }
            let now = read_time();
            let (timeout, interval) = match obstacle {
                Obstacle::Locked if holds_other_slot => (Some(PARK_TIMEOUT), RETRY_INTERVAL),
                Obstacle::Locked => {
                    let threshold = self.metadata.settings.busy_reply_threshold;
                    let result = node.running_scripts.check_busy(slot, threshold);
                    result.map_err(|error| self.refuse_slot(slot, error))?;
                    (None, TIMEOUT_CHECK_INTERVAL)
                }
                Obstacle::Congested => (None, RETRY_INTERVAL),
                Obstacle::NoLease => (Some(LEASE_TIMEOUT), TIMEOUT_CHECK_INTERVAL),
                Obstacle::NotServed { since: Some(since) } if now > since + LONG_INTERRUPTION => {
                    return Err(self.refuse_slot(slot, make_unserved_error(slot)));
                }
                Obstacle::NotServed { .. } | Obstacle::NoQuorum => {
                    (Some(PARK_TIMEOUT), RETRY_INTERVAL)
                }
                Obstacle::Stalled => return Err(self.refuse_slot(slot, make_no_quorum_error(slot))),
                Obstacle::DiskFull => return Err(make_disk_full_error(slot)),
            };
            if let Some(timeout) = timeout
                && (self.parking.has_timed_out || now >= *start_time.get_or_insert(now) + timeout)
            {
                self.parking.has_timed_out = true;
                let error = match obstacle {
                    Obstacle::NoLease | Obstacle::NoQuorum => make_no_quorum_error(slot),
                    _ => make_unserved_error(slot),
                };
                return Err(self.refuse_slot(slot, error));
            }
            wait_for_wakeup(interval).await;
            match obstacle {
                Obstacle::Locked | Obstacle::NoLease => self.check_connected_after_delay()?,
                _ => self.check_connected()?,
            }
        }
    }

    pub async fn fetch_keys(&mut self, slot: Slot, keys: MissingKeys) -> CommandResult {
        keys.fetch_all(self.node, slot).await.map_err(|error| self.refuse_slot(slot, error))?;
        self.check_connected_after_delay()
    }

    /// After a short, routine wait, a half-closed connection still expects its replies.
    fn check_connected_after_delay(&self) -> CommandResult {
        if read_time() < self.arrival.monotonic + PARK_TIMEOUT {
            return Ok(());
        }
        self.check_connected()
    }

    /// Waits for the end of CLIENT PAUSE.
    pub async fn wait_while_paused(&self, is_write: bool) -> CommandResult {
        while self.node.pause.is_active(read_time(), is_write) {
            wait_for_wakeup(RETRY_INTERVAL * 5).await;
            self.check_connected()?;
        }
        Ok(())
    }

    /// A client that disconnects while its command waits may have sent it elsewhere, so neither
    /// that command nor any later one may execute.
    pub fn check_connected(&self) -> CommandResult {
        if self.client.is_input_closed() {
            self.client.request_close();
            let message = "TRYAGAIN The connection closed before the command was executed";
            return Err(CommandError::Coded(message.into()));
        }
        Ok(())
    }
}

pub(crate) fn make_disk_full_error(slot: Slot) -> CommandError {
    let message = format!("DISKFULL Storage for slot {slot} is full; only reads and deletes work");
    CommandError::Coded(message.into())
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
