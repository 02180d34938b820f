//! Reports the writes that get MOVED, and refuses those that [were overtaken](tercet_pipeline::SlotWrites).

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tercet_commands::{CommandError, CommandResult, CommandSpec, Refusal};
use tercet_log::message::RequestDigest;
use tercet_log::{Slot, Time};
use tercet_pipeline::{
    KeyedWrite, REDIRECT_REPORT_TIMEOUT, RequestHasher, Writer, make_overtaken_error,
    must_redirect_to_primary,
};

use super::host::make_self_redirect;
use super::retry_window::are_repeatable_scripts;
use super::{Session, SessionState};
use crate::clients::ReportTicket;
use crate::owned_command::OwnedCommand;
use crate::replication::read_time;
use crate::slots::Access;

fn is_write(spec: &CommandSpec) -> bool {
    Access::from_command(spec) != Access::Read
}

impl SessionState {
    #[inline]
    fn find_writer(&self) -> Option<Writer> {
        let client = &self.client;
        self.pipeline.find_writer(client.get_profile(), client.id, client.endpoints.remote.ip())
    }

    /// Call under the slot's lock. Returns false if the write must become an operation, to be refused.
    #[inline]
    pub(super) fn try_order_write(
        &self,
        slot: Slot,
        spec: &CommandSpec,
        arguments: &[&[u8]],
        now: Time,
    ) -> bool {
        if let Some(mut writes) = self.node.ownership.recoveries.recent_writes.lock_slot(slot, now)
            && let Some(writer) = self.find_writer()
        {
            let write = KeyedWrite::new(slot, spec, arguments);
            if writes.is_overtaken(writer, &write, now) {
                return false;
            }
            writes.record_write(writer, &write, now);
        }
        true
    }

    /// The same for the `commands` of an operation, with the result of its `admission`.
    pub fn order_writes<T>(
        &self,
        slot: Slot,
        commands: &[&[OwnedCommand]],
        admission: CommandResult<T>,
    ) -> CommandResult<T> {
        let (recent_writes, now) = (&self.node.ownership.recoveries.recent_writes, read_time());
        let is_recorded = recent_writes.lock_slot(slot, now).is_some();
        let is_final = matches!(admission, Ok(_) | Err(CommandError::UnknownOutcome(_)));
        let Some(writer) = self.find_writer().filter(|_| is_recorded && is_final) else {
            return admission;
        };
        let keyed_writes = (commands.iter().copied().flatten())
            .filter(|command| is_write(command.spec))
            .map(|command| KeyedWrite::new(slot, command.spec, &command.get_arguments()));
        // Hashing a large command must not delay the reports for the slot.
        let keyed_writes = Vec::from_iter(keyed_writes);
        let Some(mut writes) = recent_writes.lock_slot(slot, now) else { return admission };
        if admission.is_err()
            || (keyed_writes.iter().any(|write| writes.is_overtaken(writer, write, now))
                && !are_repeatable_scripts(commands))
        {
            keyed_writes.iter().for_each(|write| writes.record_refusal(write));
            return admission.and(Err(make_overtaken_error()));
        }
        keyed_writes.iter().for_each(|write| writes.record_write(writer, write, now));
        admission
    }

    /// Call for a request on a replica's port.
    #[cold]
    pub(super) fn check_replica_write(&mut self, spec: &CommandSpec, slot: Slot) -> CommandResult {
        match is_write(spec) && must_redirect_to_primary(&self.borrow_pipeline().1, slot) {
            true => Err(self.refuse_slot(slot, make_self_redirect(self.node, slot).into())),
            false => Ok(()),
        }
    }

    /// The digest that the target of a MOVED for this command must get, if any.
    pub(super) fn find_reported_digest(
        &self,
        slot: Slot,
        spec: &CommandSpec,
        arguments: &[&[u8]],
    ) -> Option<RequestDigest> {
        (self.pipeline.reports_redirects(self.client.get_profile()) && is_write(spec))
            .then(|| RequestHasher::hash_command(slot, spec, arguments))
    }

    /// Call if a command gets `error`. The library then also repeats the queued ones of an open transaction.
    #[cold]
    pub(super) fn report_redirect(
        &mut self,
        error: &CommandError,
        spec: &CommandSpec,
        arguments: &[&[u8]],
    ) {
        let Some(&Refusal::Moved { slot, .. }) = error.get_refusal() else { return };
        if let Some(transaction) = self.transaction.take_if(|transaction| !transaction.has_error) {
            self.report_redirected_commands(error, &transaction.commands);
            self.transaction = Some(transaction);
        }
        self.report_digests(error, self.find_reported_digest(slot, spec, arguments).as_slice());
    }

    /// Call if a transaction with `commands` gets `error`.
    pub(super) fn report_redirected_commands(
        &mut self,
        error: &CommandError,
        commands: &[OwnedCommand],
    ) {
        if let Some(&Refusal::Moved { slot, .. }) = error.get_refusal() {
            self.report_digests(error, &self.list_reported_digests(slot, commands));
        }
    }

    pub(super) fn list_reported_digests(
        &self,
        slot: Slot,
        commands: &[OwnedCommand],
    ) -> Vec<RequestDigest> {
        let find_digest = |command: &OwnedCommand| {
            self.find_reported_digest(slot, command.spec, &command.get_arguments())
        };
        commands.iter().filter_map(find_digest).collect()
    }

    pub(super) fn report_digests(&mut self, error: &CommandError, requests: &[RequestDigest]) {
        let Some(Refusal::Moved { host, port, .. }) = error.get_refusal() else { return };
        let (client, now) = (&self.client, read_time());
        // An incarnation is random.
        let connection_id = self.node.ownership.incarnation.0.wrapping_add(client.id);
        let get_ticket = || {
            client.has_report_ticket.store(true, Relaxed);
            let create_ticket = || Arc::new(ReportTicket(client.waker.clone()));
            client.report_ticket.lock().get_or_insert_with(create_ticket).clone()
        };
        for &request in requests {
            let mut report = self.pipeline.make_redirect_report(
                client.get_profile(),
                request,
                connection_id,
                now,
            );
            if let Some(writes) =
                self.node.ownership.recoveries.recent_writes.lock_slot(request.slot, now)
            {
                writes.add_first_position(&mut report, now);
            }
            self.node.send_redirect_report((host, *port), report, get_ticket);
        }
    }
}

impl Session {
    /// Call at the end of a turn, before which `earlier_length` bytes were unsent. A retry must not reach its
    /// target before its report.
    #[inline]
    pub(super) fn withhold_reported_redirects(&mut self, earlier_length: usize) {
        if self.client.has_report_ticket.load(Relaxed) {
            self.client.has_report_ticket.store(false, Relaxed);
            if let Some(ticket) = self.client.report_ticket.lock().take() {
                let deadline = read_time() + REDIRECT_REPORT_TIMEOUT;
                self.replies.await_reports(&ticket, earlier_length, deadline);
                self.client.wake_after(REDIRECT_REPORT_TIMEOUT);
            }
        }
    }
}
