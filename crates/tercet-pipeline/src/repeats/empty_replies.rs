//! Refuses the answered writes that a library repeats because their replies were 0, null or empty.
//!
//! If one node of a pipeline fails, such a library closes all its connections. It then sends each command again
//! whose result is false in Python, also to healthy nodes, where it would follow the pipeline's later writes.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Duration;

use ahash::HashMap;
use tercet_commands::CommandError;
use tercet_log::Time;
use tercet_log::message::RequestDigest;

/// Covers the library's attempts. It repeats a refused write too.
const RETRY_DURATION: Duration = Duration::from_secs(3);
/// The library notices a failure within this time of a reply, and of the takeover.
pub const MAX_FAILURE_DELAY: Duration = Duration::from_secs(10);
/// Other callers can use a connection while its pipeline awaits the failed node.
const REUSE_DURATION: Duration = Duration::from_secs(1);
const MAX_WRITE_COUNT: usize = 1024;

pub fn is_empty_reply(reply: &[u8]) -> bool {
    let replies = [":0", ",0", "_", "$-1", "*-1", "*0", "%0", "~0", "$0\r\n", "$1\r\n0"];
    reply.strip_suffix(b"\r\n").is_some_and(|reply| replies.map(str::as_bytes).contains(&reply))
}

/// One connection's last writes with such a reply.
#[derive(Default)]
pub struct EmptyReplies(VecDeque<(RequestDigest, Time)>);

impl EmptyReplies {
    pub fn record_write(&mut self, request: RequestDigest, now: Time) {
        while self.0.pop_front_if(|write| now > write.1 + REUSE_DURATION).is_some() {}
        if self.0.len() == MAX_WRITE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((request, now));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Those of a node's closed connections, each with the end of its refusal.
#[derive(Default)]
pub struct ClosedWrites {
    deadlines: HashMap<(IpAddr, RequestDigest), Time>,
    purge_time: Time,
}

impl ClosedWrites {
    /// Returns the time until which [`Self::contains`] can be true.
    pub fn handle_close(&mut self, address: IpAddr, replies: EmptyReplies, now: Time) -> Time {
        if now >= self.purge_time + RETRY_DURATION {
            self.deadlines.retain(|_, deadline| now < *deadline);
            self.purge_time = now;
        }
        let writes = replies.0.into_iter().filter(|write| now < write.1 + MAX_FAILURE_DELAY);
        self.deadlines.extend(writes.map(|write| ((address, write.0), now + RETRY_DURATION)));
        now + RETRY_DURATION
    }

    /// Whether a write must be refused, if a node has failed.
    pub fn contains(&self, address: IpAddr, request: RequestDigest, now: Time) -> bool {
        self.deadlines.get(&(address, request)).is_some_and(|&deadline| now < deadline)
    }
}

pub fn make_empty_reply_error() -> CommandError {
    let message = "A node has failed, and an equal write has taken effect just before. This one was not \
        executed, because it may be the client library's retry";
    CommandError::UnknownOutcome(message.into())
}
