//! What an owner knows of one storage node as a grantor of leases.

use std::collections::VecDeque;
use std::time::Duration;

use super::ClockReading;
use super::clock_comparison::ClockSamples;
use crate::{LEASE_RENEWAL_INTERVAL, Time};

const MAX_PENDING_RENEWALS: usize = 1024;
/// An answer is late once it has taken this much longer than the last round trip suggests.
const LATE_ANSWER_MARGIN: Duration = Duration::from_millis(1);

/// One of the two lease connections to a storage node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    /// Carries the renewals that failure detectors count, and releases.
    Periodic,
    /// Carries the renewals that reads request. While it is closed, they use the other one.
    Confirmation,
}

#[derive(Clone, Debug, Default)]
pub(super) struct ChannelState {
    pub is_connected: bool,
    /// The ID and send time of each unanswered renewal.
    pending_renewals: VecDeque<(u64, ClockReading)>,
    pub last_send_time: Time,
}

impl ChannelState {
    pub fn record_renewal(&mut self, request_id: u64, now: ClockReading) {
        if self.pending_renewals.len() == MAX_PENDING_RENEWALS {
            self.pending_renewals.pop_front();
        }
        self.pending_renewals.push_back((request_id, now));
        self.last_send_time = now.monotonic;
    }

    pub fn has_pending_renewal(&self) -> bool {
        !self.pending_renewals.is_empty()
    }

    /// Returns when the renewal was sent, and forgets it and the earlier ones.
    pub fn take_renewal(&mut self, request_id: u64) -> Option<ClockReading> {
        let index = self.pending_renewals.iter().position(|entry| entry.0 == request_id)?;
        self.pending_renewals.drain(..=index).next_back().map(|entry| entry.1)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Grantor {
    /// Indexed by [`Channel`].
    pub channels: [ChannelState; 2],
    /// The node is in the owner's zone.
    pub is_local: bool,
    pub max_boot_count: u64,
    /// The ID and send time of the last renewal that was answered on the periodic channel.
    pub last_grant_id: u64,
    pub answered_time: Option<Time>,
    /// Of the last answer on either channel.
    pub round_trip: Duration,
    /// When a grant last showed that the node's wall clock had jumped ahead.
    pub clock_jump_time: Option<Time>,
    pub clock_samples: ClockSamples,
}

impl Grantor {
    /// The channel for the renewals that reads request, unless both are closed.
    pub fn find_read_channel(&self) -> Option<(Channel, &ChannelState)> {
        let channels = [Channel::Confirmation, Channel::Periodic].into_iter();
        channels
            .map(|name| (name, &self.channels[name as usize]))
            .find(|(_, state)| state.is_connected)
    }

    /// When the oldest unanswered renewal of `channel` is late, or else one that is sent `now`.
    pub fn get_answer_deadline(&self, channel: &ChannelState, now: Time) -> Time {
        let send_time = channel.pending_renewals.front().map_or(now, |entry| entry.1.monotonic);
        // A longer round trip was an outage, which says nothing about the next one.
        send_time + self.round_trip.min(2 * LEASE_RENEWAL_INTERVAL) * 5 / 4 + LATE_ANSWER_MARGIN
    }
}
