//! Whether a request may be in one pipeline with an executed write, for a library that would send
//! that write again after a redirect.
//!
//! No gap in the input proves that a pipeline has ended, so such a request is forwarded. If it cannot
//! be, it gets an error that no library retries, or the connection is closed. Either lets the next
//! request have the redirect that teaches the client the new owner.

use std::time::Duration;

use tercet_log::{Slot, Time};

use crate::{ClientProfile, PipelineRetry};

/// A connection that has needed forwarding is closed after this long without input.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    NoWrite,
    Forwardable,
    /// The node is stopping, and the next request for a moved slot gets the error.
    Unforwardable,
    /// A request has had the error, which the rest of its pipeline gets too.
    Refused,
    /// A gap has followed that error. The rest of the pipeline is forwarded, but a request that cannot be
    /// is taken for the application's next attempt, and redirected.
    Resumed,
    /// The connection is being closed to end the client's pipeline.
    Closed,
}

/// An executed write that the client could repeat together with a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum PrecedingWrite {
    #[default]
    None,
    /// It has had its reply, or was for another slot.
    Distant,
    Adjacent,
}

#[derive(Default)]
pub struct ExecutedWrites {
    phase: Phase,
    /// The slot of the latest write, unless a request for another slot has followed.
    slot: Option<Slot>,
    /// The client has sent the current request without awaiting that write's reply.
    is_pipelined: bool,
    /// The connection has been [`Phase::Resumed`] since its last write for another slot. After a second
    /// error it is not, or a client whose pipelines all end in a blocking command would never be redirected.
    has_resumed: bool,
    /// When a request was last forwarded behind a write, unless that is long ago.
    forwarding_time: Option<Time>,
}

impl ExecutedWrites {
    #[inline]
    pub fn record_write(&mut self, slot: Slot) {
        self.has_resumed &= self.slot.is_some();
        (self.phase, self.slot, self.is_pipelined) = (Phase::Forwardable, Some(slot), true);
    }

    /// Call if a write for another slot may follow the current request, and would be repeated with it.
    pub fn record_later_write(&mut self) {
        if self.phase == Phase::NoWrite {
            (self.phase, self.slot) = (Phase::Forwardable, None);
        }
    }

    /// Call before the outcome of a request for `slot` is decided.
    #[inline]
    pub fn record_request(&mut self, slot: Slot) {
        self.slot = self.slot.filter(|&written_slot| written_slot == slot);
    }

    /// Call if input arrives when every earlier request has had its reply.
    #[inline]
    pub fn record_round_trip(&mut self) {
        self.is_pipelined = false;
    }

    /// Call for WATCH. Its caller awaits it before it writes, so after a round trip it starts a pipeline.
    pub fn record_watch(&mut self) {
        if !self.is_pipelined
            && matches!(self.phase, Phase::Forwardable | Phase::Unforwardable | Phase::Resumed)
        {
            self.phase = Phase::NoWrite;
        }
    }

    /// Whether the client could repeat a write together with its current request.
    #[inline]
    pub fn may_be_repeated(&self, profile: &ClientProfile) -> bool {
        !matches!(self.phase, Phase::NoWrite | Phase::Resumed)
            && (self.slot.is_some() || !profile.has_single_slot_pipelines())
    }

    #[inline]
    pub fn get_preceding_write(&self, profile: &ClientProfile) -> PrecedingWrite {
        match self.may_be_repeated(profile) {
            false => PrecedingWrite::None,
            true if self.is_pipelined && self.slot.is_some() => PrecedingWrite::Adjacent,
            true => PrecedingWrite::Distant,
        }
    }

    /// Whether a request for `slot` that came next would need forwarding, if the slot has moved.
    pub fn needs_forwarding(&self, profile: &ClientProfile, slot: Slot) -> bool {
        matches!(self.phase, Phase::Forwardable | Phase::Resumed)
            && (self.slot == Some(slot) || !profile.has_single_slot_pipelines())
    }

    pub fn record_forwarding(&mut self, profile: &ClientProfile, now: Time) {
        if self.phase == Phase::Resumed {
            self.phase = Phase::Forwardable;
        }
        self.forwarding_time = Some(now).filter(|_| profile.repeats_executed_writes(true));
    }

    /// Call if a retryable error is withheld because of [`Self::may_be_repeated`]. `may_close` says
    /// that the connection has no state that its replacement would lack. Returns whether to close the
    /// connection instead of replying.
    pub fn handle_refusal(&mut self, profile: &ClientProfile, may_close: bool) -> bool {
        let reconnects = profile.reconnects_between_calls;
        self.phase = match self.phase {
            Phase::Forwardable if reconnects && may_close && !self.is_pipelined => Phase::Closed,
            // The library passes a pipeline's first error on, and ignores later redirects.
            _ if profile.pipeline_retry == PipelineRetry::WholeAfterRedirect && !reconnects => {
                Phase::NoWrite
            }
            _ => Phase::Refused,
        };
        self.has_closed_connection()
    }

    pub fn has_closed_connection(&self) -> bool {
        self.phase == Phase::Closed
    }

    /// Whether [`Self::handle_pipeline_end`] or [`Self::handle_gap`] has something to do.
    #[inline]
    pub fn is_active(&self) -> bool {
        self.phase == Phase::Refused || self.forwarding_time.is_some()
    }

    /// Whether the client's pipeline must be made to end, by withholding its replies.
    pub fn needs_pipeline_end(&self, profile: &ClientProfile, is_node_stopping: bool) -> bool {
        (self.phase == Phase::Refused && self.may_be_repeated(profile))
            || (is_node_stopping && self.forwarding_time.is_some())
    }

    /// Call when the pipeline has presumably ended. Returns whether to close the connection.
    pub fn handle_pipeline_end(
        &mut self,
        profile: &ClientProfile,
        is_node_stopping: bool,
        may_close: bool,
    ) -> bool {
        let was_forwarded = self.forwarding_time.take_if(|_| is_node_stopping).is_some();
        self.phase = match self.phase {
            Phase::Refused => {
                self.has_resumed =
                    !self.has_resumed && profile.has_single_slot_pipelines() && !is_node_stopping;
                if self.has_resumed { Phase::Resumed } else { Phase::NoWrite }
            }
            Phase::Forwardable if was_forwarded => match profile.pipeline_retry {
                // Neither an error nor a closed connection keeps it from repeating a pipeline.
                PipelineRetry::WholeAfterAnyRefusal => Phase::NoWrite,
                _ if profile.reconnects_between_calls && may_close => Phase::Closed,
                _ => Phase::Unforwardable,
            },
            phase => phase,
        };
        self.has_closed_connection()
    }

    /// Call while every request has had its reply, and the last one arrived at `arrival`. Returns
    /// whether to close the connection, so that its replacement starts without a write.
    pub fn handle_gap(
        &mut self,
        profile: &ClientProfile,
        may_close: bool,
        arrival: Time,
        now: Time,
    ) -> bool {
        if now >= arrival + IDLE_TIMEOUT
            && self.forwarding_time.take().is_some()
            && self.phase == Phase::Forwardable
            && profile.pipeline_retry == PipelineRetry::WholeAfterRedirect
            && may_close
        {
            self.phase = Phase::Closed;
        }
        self.forwarding_time.take_if(|&mut time| now > time + 2 * IDLE_TIMEOUT);
        self.has_closed_connection()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClientIdentity, Fingerprint};

    fn find_profiles() -> [&'static ClientProfile; 3] {
        [("redis-rs", "1.8.0"), ("node-redis", "1.6.1"), ("", "")].map(|(name, version)| {
            let identity = ClientIdentity {
                library_name: name.into(),
                library_version: version.into(),
                fingerprint: Fingerprint::LowerCaseCommands,
                ..Default::default()
            };
            identity.find_profile()
        })
    }

    fn make_forwarded_write(profile: &ClientProfile) -> ExecutedWrites {
        let mut writes = ExecutedWrites::default();
        writes.record_write(1);
        writes.record_forwarding(profile, Time(0));
        writes
    }

    #[test]
    fn only_an_idle_connection_without_state_is_closed() {
        let make_time = |seconds| Time(0) + Duration::from_secs(seconds);
        for (profile, is_closed) in find_profiles().into_iter().zip([false, true, true]) {
            let mut writes = make_forwarded_write(profile);
            assert!(!writes.handle_gap(profile, true, make_time(1), make_time(5)));
            assert_eq!(writes.handle_gap(profile, true, make_time(1), make_time(6)), is_closed);
            assert_eq!(writes.needs_forwarding(profile, 1), !is_closed);

            let mut writes = make_forwarded_write(profile);
            assert!(!writes.handle_gap(profile, false, make_time(1), make_time(6)));
            assert!(writes.needs_forwarding(profile, 1) && !writes.is_active());

            let mut writes = make_forwarded_write(profile);
            assert!(!writes.handle_gap(profile, true, make_time(11), make_time(11)));
            assert!(writes.needs_forwarding(profile, 1) && !writes.is_active());
        }
    }

    #[test]
    fn gap_ends_no_protection_unless_a_request_has_had_the_error() {
        for profile in find_profiles() {
            let mut writes = make_forwarded_write(profile);
            assert!(!writes.handle_pipeline_end(profile, false, true));
            assert!(writes.may_be_repeated(profile));
            assert!(!writes.handle_refusal(profile, true), "the request was pipelined");
            assert!(!writes.handle_pipeline_end(profile, false, true));
            assert!(!writes.may_be_repeated(profile));
        }
    }

    #[test]
    fn stopping_node_keeps_the_protection_of_a_connection_that_it_cannot_close() {
        for profile in &find_profiles()[1..] {
            let mut writes = make_forwarded_write(profile);
            assert!(
                writes.needs_pipeline_end(profile, true)
                    && !writes.needs_pipeline_end(profile, false)
            );
            assert!(!writes.handle_pipeline_end(profile, true, false));
            assert!(writes.may_be_repeated(profile) && !writes.needs_forwarding(profile, 1));
            assert!(!writes.needs_pipeline_end(profile, true));
        }
    }
}
