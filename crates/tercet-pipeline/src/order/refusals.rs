//! The causes that refuse the rest of a connection's current pipeline.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tercet_commands::{CommandResult, Refusal};
use tercet_log::{Slot, Time};

use super::SlotScope;

/// A multiplexed connection may never be idle, so a refusal ends this long after it was last sent.
const MAX_PIPELINE_DURATION: Duration = Duration::from_millis(500);

type Causes = BTreeMap<SlotScope, Refusal>;

/// An earlier write that later messages could announce.
#[derive(Clone)]
enum MissingWrite {
    Refused(Refusal),
    /// It got UNKNOWNOUTCOME.
    Failed,
}

#[derive(Default)]
pub struct Refusals {
    /// A command of the pipeline has waited for its whole timeout, so the others do not wait.
    pub has_timed_out: bool,
    /// The latest request was refused, and its client will send it to this node again.
    pub is_last_request_retried_here: bool,
    /// The next request that the refusal of this slot covers is the one that caused it.
    redispatched_slot: Option<Slot>,
    missing_write: Option<Box<MissingWrite>>,
    pub has_refused_message: bool,
    /// A MOVED must be sent together with those for the rest of its pipeline.
    pub must_withhold_redirect: bool,
    causes: Causes,
    /// The keys of `causes` that have refused a request since they were last checked.
    repeated_scopes: BTreeSet<SlotScope>,
    expiring: Option<Box<ExpiringRefusals>>,
}

struct ExpiringRefusals {
    causes: Causes,
    missing_write: Option<Box<MissingWrite>>,
    /// The length of the connection's output that includes the errors for `causes`.
    output_end: u64,
    send_time: Option<Time>,
}

impl Refusals {
    #[inline]
    pub fn is_active(&self) -> bool {
        !self.causes.is_empty() || self.missing_write.is_some() || self.expiring.is_some()
    }

    #[inline]
    fn find_missing_write(&self) -> Option<&MissingWrite> {
        let write = self.missing_write.as_deref();
        write.or_else(|| self.expiring.as_ref()?.missing_write.as_deref())
    }

    #[inline]
    pub fn refuses_messages(&self) -> bool {
        self.find_missing_write().is_some() || self.contains(SlotScope::All)
    }

    pub fn has_refused_write(&self) -> bool {
        matches!(self.find_missing_write(), Some(MissingWrite::Refused(_)))
    }

    /// Whether a write got UNKNOWNOUTCOME.
    pub fn has_failed_write(&self) -> bool {
        matches!(self.find_missing_write(), Some(MissingWrite::Failed))
    }

    pub fn record_failed_write(&mut self) {
        self.missing_write = Some(Box::new(MissingWrite::Failed));
    }

    /// Later messages get the same error as the write, so that the client repeats them after it, and on
    /// the same node.
    pub fn record_refused_write(&mut self, cause: &Refusal) {
        if !self.has_failed_write() {
            self.missing_write = Some(Box::new(MissingWrite::Refused(cause.clone())));
        }
    }

    /// Reverts [`Self::record_refused_write`].
    pub fn remove_refused_write(&mut self) {
        let is_refused = |write: &mut Box<_>| matches!(**write, MissingWrite::Refused(_));
        self.missing_write.take_if(is_refused);
        if let Some(expiring) = &mut self.expiring {
            expiring.missing_write.take_if(is_refused);
        }
    }

    /// Call when a write in `scope` has its reply, and any refusal of it has been recorded.
    #[inline]
    pub fn record_write_reply(&mut self, scope: SlotScope) {
        if self.is_active()
            && let Some((_, cause)) = self.find_cause(scope)
        {
            self.record_refused_write(&cause.clone());
        }
    }

    /// Call before a message is published. An error renews the refusal.
    #[inline]
    pub fn check_message(&mut self) -> CommandResult {
        let find_refusal =
            || Some(MissingWrite::Refused(self.find_cause(SlotScope::All)?.1.clone()));
        let Some(write) = self.find_missing_write().cloned().or_else(find_refusal) else {
            return Ok(());
        };
        (self.missing_write, self.has_refused_message) = (Some(Box::new(write.clone())), true);
        self.is_last_request_retried_here =
            matches!(&write, MissingWrite::Refused(cause) if !cause.is_redirect());
        // Applications search an error for that code.
        let text = "The message was not published, because an earlier write has an unknown outcome \
            (UNKNOWNOUTCOME)";
        Err(match write {
            MissingWrite::Refused(cause) => cause.into(),
            MissingWrite::Failed => text.into(),
        })
    }

    /// Call for a request that an error of this function refuses. That renews the refusal.
    #[inline]
    pub fn check_slot(&mut self, slot: Slot) -> Result<(), Refusal> {
        if self.is_active() { self.repeat_refusal(slot) } else { Ok(()) }
    }

    #[cold]
    fn repeat_refusal(&mut self, slot: Slot) -> Result<(), Refusal> {
        let Some((&scope, cause)) = self.find_cause(SlotScope::One(slot)) else { return Ok(()) };
        let cause = cause.clone();
        if self.redispatched_slot.take() == Some(slot) {
            return Err(cause);
        }
        self.repeated_scopes.insert(scope);
        // The refusal of all slots must last as long as the one that has caused it.
        if let Some((_, cause)) = self.find_cause(SlotScope::All) {
            self.causes.insert(SlotScope::All, cause.clone());
        }
        self.insert_cause(scope, cause.clone());
        Err(cause)
    }

    fn insert_cause(&mut self, scope: SlotScope, cause: Refusal) {
        self.is_last_request_retried_here = !cause.is_redirect();
        self.causes.insert(scope, cause);
    }

    #[inline]
    pub fn contains(&self, scope: SlotScope) -> bool {
        self.is_active() && self.find_cause(scope).is_some()
    }

    /// The redirect that the later requests for `slot` get.
    pub fn find_redirect(&self, slot: Slot) -> Option<Refusal> {
        let (_, cause) = self.find_cause(SlotScope::One(slot))?;
        cause.is_redirect().then(|| cause.clone())
    }

    fn find_cause(&self, scope: SlotScope) -> Option<(&SlotScope, &Refusal)> {
        let mut maps = std::iter::once(&self.causes)
            .chain(self.expiring.as_ref().map(|expiring| &expiring.causes));
        maps.find_map(|causes| {
            causes.get_key_value(&scope).or_else(|| causes.get_key_value(&SlotScope::All))
        })
    }

    /// Refuses the rest of the pipeline's commands in `scope`.
    pub fn record_refusal(&mut self, scope: SlotScope, cause: &Refusal) {
        match scope {
            _ if self.contains(scope) => {}
            SlotScope::One(_) => self.insert_cause(scope, cause.clone()),
            // `cause` may name a slot, and MOVED would redirect the others.
            SlotScope::All => self.insert_cause(scope, Refusal::EarlierRequest),
        }
    }

    /// Lets the error for the latest request, which has just refused `slot`, go out before the gap. The
    /// refusal lasts as long as otherwise, so a retry before the gap is refused again, and that reply waits.
    pub fn release_error(&mut self, slot: Slot, is_dispatched_again: bool) {
        if !self.contains(SlotScope::All) {
            self.is_last_request_retried_here = false;
            self.redispatched_slot = is_dispatched_again.then_some(slot);
        }
    }

    /// Refuses all commands of a pipeline that has not started, for a `cause` that names no slot.
    pub fn refuse_all_slots(&mut self, cause: Refusal) {
        self.insert_cause(SlotScope::All, cause);
    }

    /// Reverts [`Self::record_refusal`] for one that is not sent, and follows no other for `slot`.
    pub fn remove_refusal(&mut self, slot: Slot) {
        for scope in [SlotScope::One(slot), SlotScope::All] {
            self.causes.remove(&scope);
            self.repeated_scopes.remove(&scope);
        }
    }

    /// The causes that have refused a later request since the last call.
    pub fn take_repeated_causes(&mut self) -> Vec<(SlotScope, Refusal)> {
        let scopes = std::mem::take(&mut self.repeated_scopes).into_iter();
        scopes.map(|scope| (scope, self.causes[&scope].clone())).collect()
    }

    /// All input that arrived before `now` must have been dispatched, so that a slow command does not
    /// end its own pipeline. `sent_bytes` counts from the start of the connection.
    pub fn expire_refusals(&mut self, sent_bytes: u64, unsent_bytes: u64, now: Time) {
        let expiring = self.expiring.get_or_insert_with(|| {
            let causes = std::mem::take(&mut self.causes);
            let output_end = sent_bytes + unsent_bytes;
            let missing_write = self.missing_write.take();
            Box::new(ExpiringRefusals { causes, missing_write, output_end, send_time: None })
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
        refusals.record_refusal(SlotScope::One(1), &Refusal::NotResident);
        refusals.expire_refusals(0, 100, time(0));
        refusals.expire_refusals(50, 50, time(5000));
        refusals.expire_refusals(100, 0, time(6000));
        for slot in [1, 2] {
            refusals.record_refusal(SlotScope::One(slot), &Refusal::NotResident);
        }
        assert_eq!(get_refused(&refusals), [true, true]);
        refusals.expire_refusals(200, 0, time(6501));
        refusals.expire_refusals(200, 0, time(6502));
        assert_eq!(get_refused(&refusals), [false, true]);
        refusals.expire_refusals(200, 0, time(7003));
        assert!(!refusals.is_active());
    }

    #[test]
    fn refusal_of_all_slots_is_renewed_with_that_of_one() {
        let mut refusals = Refusals::default();
        for scope in [SlotScope::One(1), SlotScope::All] {
            refusals.record_refusal(scope, &Refusal::NotResident);
        }
        refusals.expire_refusals(0, 0, Time(0));
        assert_eq!(refusals.check_slot(1), Err(Refusal::NotResident));
        refusals.expire_refusals(0, 0, Time(0) + 2 * MAX_PIPELINE_DURATION);
        assert_eq!(get_refused(&refusals), [true, true]);
    }

    #[test]
    fn released_error_awaits_no_gap_unless_it_is_repeated_or_covers_all_slots() {
        for (scope, is_dispatched_again, check_count, is_withheld) in [
            (SlotScope::One(1), false, 0, false),
            (SlotScope::One(1), false, 1, true),
            (SlotScope::One(1), true, 1, false),
            (SlotScope::One(1), true, 2, true),
            (SlotScope::All, true, 1, true),
        ] {
            let mut refusals = Refusals::default();
            refusals.record_refusal(scope, &Refusal::NotResident);
            refusals.release_error(1, is_dispatched_again);
            (0..check_count).for_each(|_| assert!(refusals.check_slot(1).is_err()));
            assert_eq!(refusals.is_last_request_retried_here, is_withheld);
            assert_eq!(refusals.take_repeated_causes().is_empty(), !is_withheld);
        }
    }

    #[test]
    fn redirect_stays_with_its_slot() {
        let mut refusals = Refusals::default();
        let redirect = Refusal::Moved { slot: 1, host: "host".into(), port: 1 };
        refusals.record_refusal(SlotScope::One(1), &redirect);
        refusals.record_refusal(SlotScope::All, &redirect);
        assert_eq!(refusals.check_slot(1), Err(redirect));
        assert_eq!(refusals.check_slot(2), Err(Refusal::EarlierRequest));
    }
}
