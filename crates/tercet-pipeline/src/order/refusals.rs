//! The errors that refuse the rest of a connection's current pipeline.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tercet_commands::{CommandError, CommandResult};
use tercet_log::{Slot, Time};

use super::SlotScope;

/// A multiplexed connection may never be idle, so a refusal ends this long after it was last sent.
const MAX_PIPELINE_DURATION: Duration = Duration::from_millis(500);

type Errors = BTreeMap<SlotScope, CommandError>;

#[derive(Default)]
pub struct Refusals {
    /// A command of the pipeline has waited for its whole timeout, so the others do not wait.
    pub has_timed_out: bool,
    /// The latest request was refused, and its client will send it to this node again.
    pub is_last_request_retried_here: bool,
    /// The reply to later messages, which could announce a write that was refused or lost.
    message_error: Option<Box<CommandError>>,
    pub has_refused_message: bool,
    /// A MOVED must be sent together with those for the rest of its pipeline.
    pub must_withhold_redirect: bool,
    errors: Errors,
    /// The keys of `errors` that have refused a request since their causes were last checked.
    repeated_scopes: BTreeSet<SlotScope>,
    expiring: Option<Box<ExpiringRefusals>>,
}

struct ExpiringRefusals {
    errors: Errors,
    message_error: Option<Box<CommandError>>,
    /// The length of the connection's output that includes `errors`.
    output_end: u64,
    send_time: Option<Time>,
}

impl Refusals {
    #[inline]
    pub fn is_active(&self) -> bool {
        !self.errors.is_empty() || self.message_error.is_some() || self.expiring.is_some()
    }

    #[inline]
    pub fn find_message_error(&self) -> Option<&CommandError> {
        let error = self.message_error.as_deref();
        let error = error.or_else(|| self.expiring.as_ref()?.message_error.as_deref());
        error.or_else(|| Some(self.find_error(SlotScope::All)?.1))
    }

    /// Whether a write got UNKNOWNOUTCOME.
    pub fn has_failed_write(&self) -> bool {
        self.find_message_error().is_some_and(|error| !error.is_retryable())
    }

    pub fn record_failed_write(&mut self) {
        // Applications search an error for that code.
        let text = "The message was not published, because an earlier write has an unknown outcome \
            (UNKNOWNOUTCOME)";
        self.message_error = Some(Box::new(text.into()));
    }

    /// Call if `error` is the reply to a write. Later messages get the same error, so that the
    /// client repeats them after the write, and on the same node.
    pub fn record_write_error(&mut self, error: &CommandError) {
        if error.is_retryable() && !self.has_failed_write() {
            self.message_error = Some(Box::new(error.clone()));
        }
    }

    /// Reverts [`Self::record_write_error`].
    pub fn remove_write_error(&mut self) {
        self.message_error.take_if(|error| error.is_retryable());
        if let Some(expiring) = &mut self.expiring {
            expiring.message_error.take_if(|error| error.is_retryable());
        }
    }

    /// Call when a write in `scope` has its reply, and any refusal of it has been recorded.
    #[inline]
    pub fn record_write_reply(&mut self, scope: SlotScope) {
        if self.is_active()
            && let Some((_, error)) = self.find_error(scope)
        {
            self.record_write_error(&error.clone());
        }
    }

    /// Call before a message is published. An error renews the refusal.
    #[inline]
    pub fn check_message(&mut self) -> CommandResult {
        let Some(error) = self.find_message_error().cloned() else { return Ok(()) };
        (self.message_error, self.has_refused_message) = (Some(Box::new(error.clone())), true);
        Err(error)
    }

    /// Call for a request that an error of this function refuses. That renews the refusal.
    #[inline]
    pub fn check_slot(&mut self, slot: Slot) -> CommandResult {
        if self.is_active() { self.repeat_error(slot) } else { Ok(()) }
    }

    #[cold]
    fn repeat_error(&mut self, slot: Slot) -> CommandResult {
        let Some((&scope, error)) = self.find_error(SlotScope::One(slot)) else { return Ok(()) };
        let error = error.clone();
        self.repeated_scopes.insert(scope);
        // The refusal of all slots must last as long as the one that has caused it.
        if let Some((_, error)) = self.find_error(SlotScope::All) {
            self.errors.insert(SlotScope::All, error.clone());
        }
        self.insert_error(scope, error.clone());
        Err(error)
    }

    fn insert_error(&mut self, scope: SlotScope, error: CommandError) {
        self.is_last_request_retried_here = !matches!(error, CommandError::Moved { .. });
        self.errors.insert(scope, error);
    }

    #[inline]
    pub fn contains(&self, scope: SlotScope) -> bool {
        self.is_active() && self.find_error(scope).is_some()
    }

    fn find_error(&self, scope: SlotScope) -> Option<(&SlotScope, &CommandError)> {
        let mut maps = std::iter::once(&self.errors)
            .chain(self.expiring.as_ref().map(|expiring| &expiring.errors));
        maps.find_map(|errors| {
            errors.get_key_value(&scope).or_else(|| errors.get_key_value(&SlotScope::All))
        })
    }

    /// Refuses the rest of the pipeline's commands in `scope`, if clients retry `error`.
    pub fn record_error(&mut self, scope: SlotScope, error: &CommandError) {
        if !error.is_retryable() || self.contains(scope) {
            return;
        }
        // `error` may name a slot, and MOVED would redirect the others.
        let error = match scope {
            SlotScope::One(_) => error.clone(),
            SlotScope::All => {
                CommandError::TryAgain("An earlier command of the pipeline was refused".into())
            }
        };
        self.insert_error(scope, error);
    }

    /// Reverts [`Self::record_error`] for an error that is not sent, and follows no other for `slot`.
    pub fn remove_error(&mut self, slot: Slot) {
        for scope in [SlotScope::One(slot), SlotScope::All] {
            self.errors.remove(&scope);
            self.repeated_scopes.remove(&scope);
        }
    }

    /// The errors that have refused a later request since the last call.
    pub fn take_repeated_errors(&mut self) -> Vec<(SlotScope, CommandError)> {
        let scopes = std::mem::take(&mut self.repeated_scopes).into_iter();
        scopes.map(|scope| (scope, self.errors[&scope].clone())).collect()
    }

    /// All input that arrived before `now` must have been dispatched, so that a slow command does not
    /// end its own pipeline. `sent_bytes` counts from the start of the connection.
    pub fn expire_errors(&mut self, sent_bytes: u64, unsent_bytes: u64, now: Time) {
        let expiring = self.expiring.get_or_insert_with(|| {
            let errors = std::mem::take(&mut self.errors);
            let output_end = sent_bytes + unsent_bytes;
            let message_error = self.message_error.take();
            Box::new(ExpiringRefusals { errors, message_error, output_end, send_time: None })
        });
        if sent_bytes >= expiring.output_end
            && now > *expiring.send_time.get_or_insert(now) + MAX_PIPELINE_DURATION
        {
            (self.expiring, self.has_timed_out) = (None, false);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_refused(refusals: &Refusals) -> [bool; 2] {
        [1, 2].map(|slot| refusals.contains(SlotScope::One(slot)))
    }

    #[test]
    fn each_refusal_expires_only_after_its_error_was_sent() {
        let time = |milliseconds| Time(0) + Duration::from_millis(milliseconds);
        let mut refusals = Refusals::default();
        refusals.record_error(SlotScope::One(1), &CommandError::NotResident);
        refusals.expire_errors(0, 100, time(0));
        refusals.expire_errors(50, 50, time(5000));
        refusals.expire_errors(100, 0, time(6000));
        for slot in [1, 2] {
            refusals.record_error(SlotScope::One(slot), &CommandError::NotResident);
        }
        assert_eq!(get_refused(&refusals), [true, true]);
        refusals.expire_errors(200, 0, time(6501));
        refusals.expire_errors(200, 0, time(6502));
        assert_eq!(get_refused(&refusals), [false, true]);
        refusals.expire_errors(200, 0, time(7003));
        assert!(!refusals.is_active());
    }

    #[test]
    fn refusal_of_all_slots_is_renewed_with_that_of_one() {
        let mut refusals = Refusals::default();
        for scope in [SlotScope::One(1), SlotScope::All] {
            refusals.record_error(scope, &CommandError::NotResident);
        }
        refusals.expire_errors(0, 0, Time(0));
        assert_eq!(refusals.check_slot(1), Err(CommandError::NotResident));
        refusals.expire_errors(0, 0, Time(0) + 2 * MAX_PIPELINE_DURATION);
        assert_eq!(get_refused(&refusals), [true, true]);
    }

    #[test]
    fn only_retryable_errors_refuse_and_a_redirect_stays_with_its_slot() {
        let mut refusals = Refusals::default();
        refusals.record_error(SlotScope::All, &CommandError::OutOfMemory);
        assert_eq!(get_refused(&refusals), [false, false]);
        let redirect = CommandError::Moved { slot: 1, host: "host".into(), port: 1 };
        refusals.record_error(SlotScope::One(1), &redirect);
        refusals.record_error(SlotScope::All, &redirect);
        assert_eq!(refusals.check_slot(1), Err(redirect));
        assert!(matches!(refusals.check_slot(2), Err(CommandError::TryAgain(_))));
    }
}
