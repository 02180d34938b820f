//! Decides whether a request for a slot that has moved is forwarded to its owner, or redirected.

mod backlog;
mod handoff_hold;
mod host_redirects;
mod move_reports;
mod policy;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tercet_commands::{CommandError, CommandFlags, CommandSpec, Handler, Refusal, ServerCommand};
use tercet_log::{Slot, Time};

pub use self::backlog::BACKLOG_DURATION;
use self::backlog::Backlog;
pub use self::handoff_hold::Handoff;
pub(crate) use self::handoff_hold::{HANDOFF_HOLD_DURATION, HandoffHolds};
pub use self::host_redirects::HostRedirects;
use self::move_reports::SentReports;
pub use self::move_reports::{MIN_REPORT_INTERVAL, ReportedSlots};
pub use self::policy::Policy;
use crate::{ClientProfile, Host, PipelineState, SlotScope};

/// A slot can move again while its commands are in a tunnel.
pub const MAX_HOP_COUNT: u8 = 3;
/// A client has repeated a redirected command within this time.
const RETRY_DURATION: Duration = Duration::from_secs(1);
const REDIRECT_INTERVAL: Duration = Duration::from_secs(1);
/// The replies are withheld for each self-redirect, so one that has no effect is repeated less often.
const MAX_SELF_REDIRECT_INTERVAL: Duration = Duration::from_secs(32);
/// A tool has inspected the keys of a SCAN reply within this time.
const INSPECTION_DURATION: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// Execute the request here, or redirect it.
    Local,
    /// The slot's next owner is not known yet.
    HandoffPending,
    /// Once no reply is pending, ask [`PipelineState::decide_forwarding`]. An earlier reply could
    /// become a refusal, which must cover this request.
    Tunnel,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Forwarding {
    Forward,
    Redirect,
    /// Send a MOVED that names this node, unless the request may be the retry after one.
    RedirectToSelf,
}

/// The part of a [`ClientProfile`] that a slot's owner applies, and that a tunnel therefore carries.
#[derive(Clone, Copy, Debug)]
pub struct OwnerBehaviour {
    /// The library's longest, because only the owner knows whether a slot's failure was silent.
    pub retry_window: Duration,
    /// A request waits for a slow load of its key, instead of getting TRYAGAIN.
    pub awaits_loads: bool,
    pub repeats_writes: bool,
}

pub(crate) struct RouteState {
    /// The number of tunnels that the connection's requests have passed.
    hop_count: u8,
    pub backlog: Backlog,
    sent_reports: SentReports,
    /// Until its time, a request for one of these slots could overtake the retry of an earlier one.
    retry_deadlines: BTreeMap<Slot, Time>,
    /// The slots of redirected blocking commands, until the input behind those has been dispatched.
    /// Later requests get MOVED, because node-redis fails each pipeline that gets ASK.
    blocking_slots: BTreeSet<Slot>,
    /// Until then, [`Policy::ListedKeys`] may apply.
    inspection_deadline: Time,
    /// When the connection was last given a reason to reload its map, or began to need one.
    last_redirect_time: Time,
    last_forwarding_time: Time,
    /// The topology version at the last redirect inside a pipeline. ioredis 5 does not reload its map
    /// on one, so another would only fail more commands.
    overdue_redirect_version: Option<u64>,
    /// The topology version at the last self-redirect, and the time that the next one leaves for it.
    self_redirect_backoff: Option<(u64, Duration)>,
    /// A request of the current pipeline was forwarded, so a MOVED would leave it applied in part.
    pub is_pipeline_forwarded: bool,
    /// Only `is_pipeline_forwarded` has prevented a redirect.
    pub is_redirect_due: bool,
}

impl RouteState {
    pub fn new(connection_time: Time) -> Self {
        Self {
            hop_count: 0,
            backlog: Backlog::new(connection_time),
            sent_reports: SentReports::default(),
            retry_deadlines: BTreeMap::new(),
            blocking_slots: BTreeSet::new(),
            inspection_deadline: Time(0),
            last_redirect_time: Time(0),
            last_forwarding_time: Time(0),
            overdue_redirect_version: None,
            self_redirect_backoff: None,
            is_pipeline_forwarded: false,
            is_redirect_due: false,
        }
    }

    pub fn record_redirect(&mut self, slot: Slot, now: Time) {
        if now > self.last_redirect_time + RETRY_DURATION {
            self.retry_deadlines.retain(|_, deadline| now <= *deadline);
        }
        // A deadline that its own redirects renewed would never pass. The refusal covers a pipeline
        // that spans it.
        if !self.is_retry_pending(slot, now) {
            self.retry_deadlines.insert(slot, now + RETRY_DURATION);
        }
        self.last_redirect_time = now;
    }

    /// Call while the input stalls inside a request. Its pipeline has not ended, so no retry has started.
    pub fn postpone_retries(&mut self, now: Time) {
        self.retry_deadlines.retain(|_, deadline| now <= *deadline);
        self.retry_deadlines.values_mut().for_each(|deadline| *deadline = now + RETRY_DURATION);
    }

    pub fn handle_input_dispatched(&mut self) {
        self.blocking_slots.clear();
    }

    pub fn handle_pipeline_end(&mut self) {
        (self.is_pipeline_forwarded, self.is_redirect_due) = (false, false);
    }

    #[inline]
    fn is_retry_pending(&self, slot: Slot, now: Time) -> bool {
        self.retry_deadlines.get(&slot).is_some_and(|&deadline| now <= deadline)
    }

    /// Whether requests have been forwarded all through [`REDIRECT_INTERVAL`], and none redirected.
    fn is_redirect_overdue(&mut self, now: Time) -> bool {
        if now > std::mem::replace(&mut self.last_forwarding_time, now) + REDIRECT_INTERVAL {
            self.last_redirect_time = now;
        }
        now > self.last_redirect_time + REDIRECT_INTERVAL
    }

    fn get_self_redirect_interval(&self, version: u64) -> Duration {
        let backoff = self.self_redirect_backoff.filter(|backoff| backoff.0 == version);
        backoff.map_or(REDIRECT_INTERVAL, |backoff| backoff.1)
    }

    /// For [`Policy::MultiSlotPipelines`]. `is_retried` says that the client would follow a redirect.
    fn forwards_multi_slot_pipeline(&mut self, is_retried: bool, version: u64, now: Time) -> bool {
        let is_due = is_retried
            || (self.is_redirect_overdue(now) && self.overdue_redirect_version != Some(version));
        if is_due && !is_retried && !self.is_pipeline_forwarded {
            self.overdue_redirect_version = Some(version);
        }
        self.is_redirect_due |= is_due && self.is_pipeline_forwarded;
        !is_due || self.is_pipeline_forwarded
    }
}

impl PipelineState {
    #[inline]
    pub fn get_hop_count(&self) -> u8 {
        self.route.hop_count
    }

    /// Call if another node has forwarded the requests.
    pub fn serve_tunnel(&mut self, hop_count: u8, behaviour: OwnerBehaviour) {
        (self.route.hop_count, self.forwarded_behaviour) = (hop_count, Some(behaviour));
    }

    pub fn get_owner_behaviour(&self, profile: &ClientProfile) -> OwnerBehaviour {
        self.forwarded_behaviour.unwrap_or(OwnerBehaviour {
            retry_window: profile.failover_retry.duration_after_silence,
            awaits_loads: profile.repeats_whole_pipelines(),
            repeats_writes: profile.repeats_unanswered_writes,
        })
    }

    /// Whether the command has one reply, and neither needs nor changes the connection's state.
    fn is_forwardable(&self, spec: &CommandSpec) -> bool {
        use ServerCommand::*;
        match spec.handler {
            Handler::Data(_) => !spec.flags.contains(CommandFlags::BLOCKING),
            Handler::Server(Eval | EvalRo | EvalSha | EvalShaRo | Fcall | FcallRo | Spublish) => {
                !self.refusals.refuses_messages()
            }
            _ => false,
        }
    }

    /// [`Self::is_forwardable`] for a queued command. PUBLISH reaches every node from the owner too.
    pub fn is_forwardable_in_transaction(&self, spec: &CommandSpec, slot: Option<Slot>) -> bool {
        match spec.handler {
            Handler::Server(ServerCommand::Publish) => !self.refusals.refuses_messages(),
            _ => slot.is_some() && self.is_forwardable(spec),
        }
    }

    /// Returns `None` if no request may be forwarded now.
    fn find_policy(&self, host: &impl Host, now: Time) -> Option<Policy> {
        let (profile, connection) = (host.get_profile(), host.get_connection_state());
        let policy = match self.route.hop_count {
            0 if connection.has_watches => Policy::WatchedSlots,
            0 if profile.may_inspect_listed_keys
                && now <= self.route.inspection_deadline
                && !self.would_repeat_write(host, true) =>
            {
                Policy::ListedKeys
            }
            0 => profile.forwarding?,
            1..MAX_HOP_COUNT => Policy::Everything,
            _ => return None,
        };
        let is_current = host.are_requests_recent(now)
            && !self.route.backlog.may_predate_loss(host.get_last_loss_time());
        let is_stateless = !connection.has_command_settings && !self.refusals.has_failed_write();
        // An old read changes nothing.
        ((is_current || policy == Policy::WatchedSlots) && is_stateless).then_some(policy)
    }

    /// The policy for a slot that is not served here.
    pub(crate) fn find_slot_policy(
        &self,
        host: &impl Host,
        slot: Slot,
        now: Time,
    ) -> Option<Policy> {
        let policy =
            self.find_policy(host, now).filter(|_| !self.route.is_retry_pending(slot, now))?;
        let is_covered = match policy {
            Policy::ListedKeys => host.was_owned(slot),
            _ if host.get_connection_state().has_watches => host.is_watched(slot),
            Policy::UntilNotified => {
                self.route.is_pipeline_forwarded || self.awaits_report(host, slot, now)
            }
            Policy::AfterWrite => self.executed_writes.needs_forwarding(host.get_profile(), slot),
            _ => true,
        };
        let may_write = !matches!(policy, Policy::ListedKeys | Policy::WatchedSlots);
        if !is_covered || (may_write && self.is_in_retry_window(host, slot, now, now)) {
            return None;
        }
        policy.apply_absence(now.duration_since(host.find_departure_time(slot).unwrap_or(now)))
    }

    /// Whether SMIGRATED can still teach the client the owner of `slot`.
    fn awaits_report(&self, host: &impl Host, slot: Slot, now: Time) -> bool {
        let departure_time = host.find_departure_time(slot).unwrap_or(now);
        departure_time != Time(0)
            && !self.route.sent_reports.is_report_ignored(slot, departure_time, now)
    }

    /// Call for a request that gets no MOVED. Queues SMIGRATED if the connection has missed it.
    fn request_report(&mut self, host: &impl Host, slot: Slot, now: Time) {
        if host.get_profile().forwarding != Some(Policy::UntilNotified) {
            return;
        }
        let departure_time = host.find_departure_time(slot).unwrap_or(now);
        if self.route.sent_reports.record_request(slot, departure_time, now)
            && departure_time != Time(0)
            && !host.has_move_reports()
        {
            host.queue_move_report(slot);
        }
    }

    /// Call at the end of a pipeline. Returns whether to send the report of `slots`.
    pub fn try_record_report(&mut self, slots: &ReportedSlots, now: Time) -> bool {
        self.route.sent_reports.try_record_report(slots, now)
    }

    /// ASK makes a library that would fail its requests on MOVED keep the connection until SMIGRATED,
    /// on which it awaits their replies.
    pub(crate) fn needs_ask_redirect(&self, host: &impl Host, slot: Slot, now: Time) -> bool {
        self.route.blocking_slots.contains(&slot)
            && host.get_profile().fails_requests_on_map_reload
            && host.is_leaving()
            && self.find_policy(host, now) == Some(Policy::UntilNotified)
            && self.awaits_report(host, slot, now)
            // Otherwise it would discard the reply of the executed command.
            && host.permits_asking()
    }

    /// Whether the commands of a transaction are queued although `slot` has moved.
    pub fn may_forward_transaction(&self, host: &impl Host, slot: Slot, now: Time) -> bool {
        use Policy::*;
        match self.find_slot_policy(host, slot, now) {
            Some(Transactions | Everything | UntilNotified | AfterWrite) => true,
            Some(MultiSlotPipelines) => self.route.is_pipeline_forwarded,
            _ => false,
        }
    }

    /// Call for a request that is neither executed at once nor queued, and whose `slot` is not served
    /// here. An EXEC must have only commands that are [forwardable](Self::is_forwardable_in_transaction).
    pub fn find_route(
        &mut self,
        host: &impl Host,
        spec: &CommandSpec,
        slot: Slot,
        arrival: Time,
        now: Time,
    ) -> Route {
        let is_exec = matches!(spec.handler, Handler::Server(ServerCommand::Exec));
        if self.find_slot_policy(host, slot, now).is_none_or(|policy| !policy.covers_command(spec))
            || (is_exec
                && (self.is_refused(SlotScope::One(slot))
                    || !self.may_forward_transaction(host, slot, now)))
        {
            return Route::Local;
        }
        self.request_report(host, slot, now);
        if !is_exec && !self.is_forwardable(spec) {
            self.route.record_redirect(slot, now);
            Route::Local
        } else if self.must_await_handoff(host, slot, arrival, now) {
            Route::HandoffPending
        } else if host.find_redirect(slot).is_some() {
            Route::Tunnel
        } else {
            Route::Local
        }
    }

    /// Call for a script or transaction whose `slot` is not served here. After a refused write it is
    /// redirected, since its owner would publish its messages. That is another refused write, so on a
    /// busy connection only a barrier resumes forwarding.
    pub fn end_refusal_for_forwarding(&mut self, host: &impl Host, slot: Slot, now: Time) {
        self.refusals.has_refused_message |=
            self.refusals.refuses_messages() && self.find_slot_policy(host, slot, now).is_some();
    }

    /// For a request outside a transaction. `is_first` says that no earlier request of its pipeline is
    /// known. `later_slots` has the slot of each request behind it, and `None` for any other input.
    pub fn decide_forwarding(
        &mut self,
        host: &impl Host,
        (spec, slot): (&CommandSpec, Slot),
        is_first: bool,
        mut later_slots: impl Iterator<Item = Option<Slot>>,
        now: Time,
    ) -> Forwarding {
        let is_forwarded = match self.find_slot_policy(host, slot, now) {
            Some(Policy::MultiSlotPipelines) => {
                let is_retried = is_first && later_slots.all(|other| other == Some(slot));
                self.route.forwards_multi_slot_pipeline(
                    is_retried,
                    host.get_topology_version(),
                    now,
                )
            }
            Some(Policy::RepeatedRedirects) => !host.try_record_redirect(slot, now),
            Some(Policy::Pipelines) => !is_first || later_slots.next().is_some(),
            Some(Policy::AllWithSelfRedirects)
                if is_first
                    && spec.is_pure_read()
                    && now
                        > self.route.last_redirect_time
                            + self
                                .route
                                .get_self_redirect_interval(host.get_topology_version())
                    && later_slots.all(|other| other.is_some_and(|other| other != slot)) =>
            {
                return Forwarding::RedirectToSelf;
            }
            policy => policy.is_some(),
        };
        if is_forwarded { Forwarding::Forward } else { Forwarding::Redirect }
    }

    /// Returns a test of whether a request may join the one that is being forwarded, from its command,
    /// its slot and whether it may write.
    pub fn make_forwarding_filter(
        &self,
        host: &impl Host,
        now: Time,
    ) -> impl Fn(&CommandSpec, Slot, bool) -> bool {
        // `Transactions` has just been `Everything` for that request's slot.
        let policy = self.find_policy(host, now).filter(|&policy| policy != Policy::Transactions);
        let may_be_retry = move |slot| {
            self.is_in_retry_window(host, slot, now, now)
                || self.replay.includes(self.arrival)
                || (host.get_takeover_time(slot).is_some()
                    && self.is_scattered_write(host, slot, now))
        };
        move |spec, slot, may_write| {
            self.is_forwardable(spec)
                && policy.is_none_or(|policy| policy.covers_command(spec))
                && (policy != Some(Policy::AfterWrite)
                    || self.executed_writes.needs_forwarding(host.get_profile(), slot))
                && !(may_write && may_be_retry(slot))
                && !self.is_refused(SlotScope::One(slot))
                && !self.route.is_retry_pending(slot, now)
        }
    }

    /// Call before requests are forwarded, of which the first is for `slot`.
    pub fn record_forwarding(
        &mut self,
        host: &impl Host,
        slot: Slot,
        is_transaction: bool,
        now: Time,
    ) {
        let profile = host.get_profile();
        self.route.is_redirect_due |= match profile.forwarding {
            Some(Policy::UntilNotified) => !self.awaits_report(host, slot, now),
            _ => {
                is_transaction
                    && self.find_slot_policy(host, slot, now) == Some(Policy::MultiSlotPipelines)
            }
        };
        self.route.is_pipeline_forwarded = true;
        self.executed_writes.record_forwarding(profile, now);
    }

    /// Call if a request for `slot` is not forwarded after all, whatever its error is.
    pub fn suspend_forwarding(&mut self, slot: Slot, now: Time) {
        self.route.record_redirect(slot, now);
    }

    /// Call if the current read gets `redirect`, which names this node. The library repeats it at once,
    /// behind its requests in flight. So those are refused too, and all wait for the pipeline's end.
    pub fn record_self_redirect(
        &mut self,
        host: &impl Host,
        slot: Slot,
        redirect: &Refusal,
        now: Time,
    ) {
        self.refusals.record_refusal(SlotScope::One(slot), redirect);
        self.refusals.must_withhold_redirect = true;
        let (route, version) = (&mut self.route, host.get_topology_version());
        let interval =
            MAX_SELF_REDIRECT_INTERVAL.min(2 * route.get_self_redirect_interval(version));
        (route.last_redirect_time, route.self_redirect_backoff) = (now, Some((version, interval)));
    }

    /// Call if `error` is the reply to a blocking command.
    pub fn record_blocking_error(&mut self, error: &CommandError) {
        if let Some(&Refusal::Moved { slot, .. }) = error.get_refusal() {
            self.route.blocking_slots.insert(slot);
        }
    }

    pub fn record_scan(&mut self, now: Time) {
        self.route.inspection_deadline = now + INSPECTION_DURATION;
    }

    /// Whether no earlier redirect applies to a request for `slot`, which is about to wait. If the slot
    /// leaves meanwhile, the request may be dispatched again.
    #[inline]
    pub fn may_reroute(&self, slot: Slot, now: Time) -> bool {
        !self.is_refused(SlotScope::One(slot)) && !self.route.is_retry_pending(slot, now)
    }

    /// Call if such a request got MOVED before it executed anything. Returns whether it is dispatched
    /// again, which reverts that refusal.
    pub fn try_reroute(&mut self, host: &impl Host, slot: Slot, now: Time) -> bool {
        let may_forward = self.find_policy(host, now).is_some();
        if may_forward {
            self.cancel_refusal(slot);
            self.route.retry_deadlines.remove(&slot);
        }
        may_forward
    }

    /// Reverts the refusal of a request for which [`Self::may_reroute`] was true.
    pub fn cancel_refusal(&mut self, slot: Slot) {
        self.refusals.remove_refusal(slot);
    }
}
