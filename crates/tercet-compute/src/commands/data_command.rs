//! Executes a data command within the limits on an event loop's time and on the memory of replies.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::{Duration, Instant};

use tercet_commands::{
    BlockRequest, CommandError, CommandResult, CommandSpec, MAX_INLINE_COST, Outcome,
    increase_spare_bytes,
};
use tercet_pipeline::{SlotScope, WaitReason};

use super::{Origin, ServerContext, make_coded_error};
use crate::client_memory::UNCHARGED_BYTES;
use crate::execution::{UNRESERVED_BYTES, make_unserved_error};
use crate::session::SessionState;
use crate::slot_store::SlotStore;

/// A reply that repeats nothing is at most this many times the size of its keys in memory.
const MAX_ENCODING_RATIO: usize = 4;
const MEMORY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

fn make_memory_error() -> CommandError {
    make_coded_error(
        "OOM no memory for the reply, because connections have filled --max-client-memory",
    )
}

impl ServerContext<'_> {
    /// Executes a command on the attached slot. A failed fetch rolls the execution back.
    pub(super) async fn execute_data_command(
        &mut self,
        spec: &'static CommandSpec,
        arguments: &[&[u8]],
    ) -> CommandResult<Option<Box<BlockRequest>>> {
        let mut measured_bytes = None;
        self.execution.spare_bytes = UNRESERVED_BYTES;
        loop {
            let cost =
                self.execution.estimate_cost(spec, arguments).max(measured_bytes.unwrap_or(0));
            self.execution.max_reply_bytes = match spec.has_short_reply(arguments) {
                true => usize::MAX,
                false => match self.reserve_reply(spec, cost, measured_bytes)? {
                    Some(max_bytes) => max_bytes,
                    None => {
                        Box::pin(self.wait_for_script_memory()).await?;
                        continue;
                    }
                },
            };
            self.reserve_working_memory(spec, arguments, cost).await?;
            let table_bytes = self.execution.get_locked_slot().table.memory_bytes();
            let outcome = if cost > MAX_INLINE_COST || self.execution.spare_bytes > UNRESERVED_BYTES
            {
                Box::pin(self.execution.offload_command(spec, arguments, &mut self.reply)).await?
            } else {
                self.execution.execute_command(spec, arguments, &mut self.reply)
            };
            self.release_working_memory(table_bytes);
            let block_request = match outcome {
                Outcome::Succeeded => None,
                Outcome::Failed => match self.execution.internal_error.take() {
                    Some(error) => return Err(*error),
                    None => None,
                },
                Outcome::WouldBlock(request) => Some(request),
                Outcome::NotResident => {
                    let result = Box::pin(self.execution.fetch_under_lock(spec, arguments)).await;
                    self.session.record_wait(WaitReason::Fetch);
                    result.inspect_err(|_: &CommandError| self.execution.roll_back())?;
                    continue;
                }
                Outcome::NeedsMemory => {
                    self.execution.spare_bytes = increase_spare_bytes(self.execution.spare_bytes);
                    continue;
                }
                Outcome::ReplyTooLarge { length } if spec.is_pure_read() => {
                    measured_bytes = Some(length);
                    continue;
                }
                Outcome::ReplyTooLarge { .. } if self.origin != Origin::Client => {
                    return Err(make_memory_error());
                }
                Outcome::ReplyTooLarge { length } => {
                    let message = format!(
                        "The command was executed, but its reply of {length} bytes exceeds --max-client-memory"
                    );
                    return Err(CommandError::UnknownOutcome(message.into()));
                }
            };
            self.session.track_keys(self.execution, spec, arguments);
            return Ok(block_request);
        }
    }

    /// Returns the length at which the reply is discarded. A read is then repeated with
    /// `measured_bytes`. A write cannot be repeated, so its `cost` is reserved. Returns `None` if a
    /// script must wait for memory.
    fn reserve_reply(
        &mut self,
        spec: &CommandSpec,
        cost: usize,
        measured_bytes: Option<usize>,
    ) -> CommandResult<Option<usize>> {
        let (memory, offset) = (&self.node.client_memory, self.reply.get_offset());
        let table_bytes = self.execution.measure_peak_table_bytes();
        let max_total_bytes = self.find_reply_limit(MAX_ENCODING_RATIO * table_bytes);
        let max_bytes = max_total_bytes.saturating_sub(offset);
        if let Some(length) = measured_bytes.filter(|&length| length > max_bytes) {
            let total_bytes = offset + length;
            let message = format!(
                "the reply has {total_bytes} bytes, but --max-client-memory limits it to {max_total_bytes}"
            );
            return Err(message.into());
        }
        // A repeated read may find other elements.
        let bytes = cost.saturating_add(measured_bytes.unwrap_or(0) / 8).min(max_bytes);
        let is_read = spec.is_pure_read();
        let (is_restartable, max_used_bytes) = match self.origin {
            Origin::Client
                if is_read || matches!(self.session.operation_scope, Some(SlotScope::One(_))) =>
            {
                (true, memory.get_threshold_bytes())
            }
            Origin::Transaction => (self.can_restart_transaction(), memory.limit_bytes),
            Origin::Client | Origin::Script => (false, memory.limit_bytes),
        };
        let is_guess = is_read && measured_bytes.is_none();
        let account = &self.session.memory_account;
        let is_reserved = match self.origin {
            Origin::Script => self.try_reserve_script_reply(bytes),
            _ if is_guess => account.try_reserve(offset + bytes, max_used_bytes),
            _ => account.poll_reservation(offset + bytes, max_used_bytes),
        };
        match (is_reserved, is_read) {
            (true, true) => Ok(Some((bytes + UNCHARGED_BYTES).min(max_bytes))),
            (true, false) => Ok(Some(max_bytes.max(UNCHARGED_BYTES))),
            (false, true) if is_guess => Ok(Some(UNCHARGED_BYTES.saturating_sub(offset))),
            (false, _) if self.origin == Origin::Script => Ok(None),
            // `cost` is an upper bound, so the reply may still fit.
            (false, false) if !is_restartable => Ok(Some(UNCHARGED_BYTES)),
            (false, _) => {
                self.session.awaited_reply_bytes = is_restartable.then_some(offset + bytes);
                Err(make_memory_error())
            }
        }
    }

    fn can_restart_transaction(&self) -> bool {
        self.execution.side_effects.irreversible_command.is_none()
            && (!self.execution.has_written() || self.execution.can_undo_writes())
    }

    /// The largest reply of a command whose data has at most `data_bytes`.
    pub(super) fn find_reply_limit(&self, data_bytes: usize) -> usize {
        self.node
            .client_memory
            .limit_bytes
            .max(data_bytes.min(self.node.config.max_operation_bytes))
    }

    fn try_reserve_script_reply(&mut self, bytes: usize) -> bool {
        self.execution.get_script_charge().reply_bytes = bytes;
        self.execution.try_raise_script_charge()
    }

    /// Waits until `bytes` are reserved for the reply of a command that has locked no slot itself.
    pub(super) async fn wait_for_reply_memory(&mut self, bytes: usize) -> CommandResult {
        let (total_bytes, memory) = (self.reply.get_offset() + bytes, &self.node.client_memory);
        match self.origin {
            Origin::Client => {
                self.session.wait_for_reservation(total_bytes, memory.get_threshold_bytes()).await
            }
            Origin::Transaction => {
                let account = &self.session.memory_account;
                if account.poll_reservation(total_bytes, memory.limit_bytes) {
                    return Ok(());
                }
                self.session.awaited_reply_bytes =
                    self.can_restart_transaction().then_some(total_bytes);
                self.abort_enclosing_execution();
                Err(make_memory_error())
            }
            Origin::Script => {
                self.execution.get_script_charge().reply_bytes = bytes;
                self.wait_for_script_memory().await
            }
        }
    }

    /// Waits until the running script's charge covers what it has asked for. A failure rolls the
    /// execution back.
    pub(super) async fn wait_for_script_memory(&mut self) -> CommandResult {
        let overcommit = &self.node.client_memory.scripts.overcommit;
        let memory = &self.node.ownership.residency.memory;
        let mut request = pin!(overcommit.acquire_permit(memory, self.session.arrival.monotonic));
        let start = Instant::now();
        while !self.execution.try_raise_script_charge() {
            if self.execution.get_script_charge().is_oversized {
                self.execution.roll_back();
                let max_bytes = self.node.client_memory.scripts.max_script_bytes;
                return Err(make_coded_error(format!(
                    "OOM the script needs more than the {max_bytes} bytes that --total-memory allows"
                )));
            }
            self.execution.prepare_suspension();
            // A release wakes nobody, so the script checks again.
            if let Ok(permit) = tokio::time::timeout(RETRY_INTERVAL, request.as_mut()).await {
                self.execution.get_script_charge().set_overcommit_permit(permit);
                break;
            }
            let error = match self.execution.get_slot() {
                Some(slot) if self.node.slots.is_change_pending(slot) => make_unserved_error(slot),
                _ if start.elapsed() > MEMORY_TIMEOUT => make_coded_error(
                    "OOM no memory for the script, because others have filled their share of \
                     --max-client-memory",
                ),
                _ => continue,
            };
            self.execution.roll_back();
            return Err(error);
        }
        Ok(())
    }
}

impl SessionState {
    /// Waits until `bytes` are reserved for a whole reply. The operation must not hold a slot's lock.
    pub async fn wait_for_reply_memory(&self, bytes: usize) -> CommandResult {
        // Incomplete replies of KEYS or SCAN can fill the threshold until the queue is empty.
        self.wait_for_reservation(bytes, self.node.client_memory.get_reclaimable_limit_bytes())
            .await
    }

    /// `raised_threshold_bytes` applies once a stalled connection has been closed during the wait.
    async fn wait_for_reservation(
        &self,
        bytes: usize,
        raised_threshold_bytes: usize,
    ) -> CommandResult {
        let memory = &self.node.client_memory;
        let initial_count = memory.reclaimed_connection_count.load(Relaxed);
        let mut reservation = poll_fn(|_| {
            let has_reclaimed = memory.reclaimed_connection_count.load(Relaxed) > initial_count;
            let max_used_bytes =
                if has_reclaimed { raised_threshold_bytes } else { memory.get_threshold_bytes() };
            let is_ready = self.client.is_killed()
                || self.memory_account.poll_reservation(bytes, max_used_bytes);
            if is_ready { Poll::Ready(()) } else { Poll::Pending }
        });
        let mut reclaimed_count = initial_count;
        while tokio::time::timeout(MEMORY_TIMEOUT, &mut reservation).await.is_err() {
            // At least every second permit goes to the oldest waiter, so the wait ends if
            // stalled connections are being closed.
            let new_count = memory.reclaimed_connection_count.load(Relaxed);
            if std::mem::replace(&mut reclaimed_count, new_count) == new_count {
                return Err(make_memory_error());
            }
            self.finish_wait(WaitReason::Memory)?;
        }
        self.finish_wait(WaitReason::Memory)
    }
}
