//! Whether a connection's requests can have waited in its socket since before a takeover.
//!
//! Requests that waited for a slot until it was lost have held up the later ones. Their client may
//! have repeated those elsewhere, so forwarding them could overwrite later writes.

use std::time::Duration;

use tercet_log::Time;

use crate::overtaking::subtract_duration;

/// A node that resumes has read the requests and connections of its pause within this time.
pub const BACKLOG_DURATION: Duration = Duration::from_secs(1);

pub struct Backlog {
    /// The first read since the connection last had no request to read or dispatch.
    start_time: Time,
    /// For how long the input of that read had been in the socket.
    queue_delay: Duration,
    is_empty: bool,
}

impl Backlog {
    pub fn new(connection_time: Time) -> Self {
        Self { start_time: connection_time, queue_delay: Duration::ZERO, is_empty: false }
    }

    /// Call if the socket is empty, and every complete request has been dispatched.
    #[inline]
    pub fn handle_input_drained(&mut self) {
        self.is_empty = true;
    }

    #[inline]
    pub fn record_read(&mut self, queue_delay: Duration, now: Time) {
        if std::mem::take(&mut self.is_empty) {
            (self.start_time, self.queue_delay) = (now, queue_delay);
        }
    }

    /// When the oldest request that may be undispatched has reached the socket.
    pub fn get_send_time(&self) -> Time {
        subtract_duration(self.start_time, self.queue_delay)
    }

    /// `loss_time` is when a slot was last taken from the node without a handoff, or `Time(0)`.
    pub fn may_predate_loss(&self, loss_time: Time) -> bool {
        loss_time != Time(0) && self.start_time <= loss_time + BACKLOG_DURATION
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_are_old_until_the_input_has_been_drained_after_the_loss() {
        let make_time = |milliseconds| Time(0) + Duration::from_millis(milliseconds);
        let (mut backlog, loss_time) = (Backlog::new(make_time(1)), make_time(5000));
        assert!(!backlog.may_predate_loss(Time(0)));
        backlog.handle_input_drained();
        backlog.record_read(Duration::ZERO, make_time(6000));
        assert!(backlog.may_predate_loss(loss_time));
        backlog.record_read(Duration::ZERO, make_time(60_000));
        assert!(backlog.may_predate_loss(loss_time));
        backlog.handle_input_drained();
        backlog.record_read(Duration::ZERO, make_time(60_001));
        assert!(!backlog.may_predate_loss(loss_time));
    }
}
