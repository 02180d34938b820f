//! Recognizes a repeated write by its bytes.
//!
//! A write is *in doubt* if it may have executed although its client has no reply. The slot's owner then
//! refuses one write with the same digest, and no other. It cannot tell whether that one is the retry or
//! another caller's equal write, but either way the executions do not exceed the application's calls.

mod claim;
mod doubts;
mod empty_replies;
mod torn_transaction;
mod undelivered;

use tercet_commands::{CommandError, CommandSpec, Handler, Refusal, ServerCommand};
use tercet_log::Slot;
use tercet_log::message::RequestDigest;
use tercet_scripting::{compute_digest, parse_digest};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::claim::ClaimedRequests;
pub use self::doubts::SlotDoubts;
pub use self::empty_replies::*;
pub use self::torn_transaction::LoneMulti;
pub use self::undelivered::{MAX_REPLY_DELAY, UndeliveredWrites};
use crate::{ClientProfile, PipelineState};

/// Computes the digest of a command, or of a transaction's commands. All nodes must agree on it.
#[derive(Default)]
pub struct RequestHasher(u64);

impl RequestHasher {
    #[inline]
    pub fn hash_command(slot: Slot, spec: &CommandSpec, arguments: &[&[u8]]) -> RequestDigest {
        let mut hasher = Self::default();
        hasher.add_command(spec, arguments);
        hasher.finish(slot)
    }

    #[inline]
    pub fn add_command(&mut self, spec: &CommandSpec, arguments: &[&[u8]]) {
        let script_digest = match spec.handler {
            // A library repeats a transaction without it.
            Handler::Server(ServerCommand::Watch) => return,
            // After NOSCRIPT, the source replaces the script's digest.
            Handler::Server(ServerCommand::Eval) => Some(compute_digest(arguments[1])),
            Handler::Server(ServerCommand::EvalSha) => parse_digest(arguments[1]),
            _ => None,
        };
        let (name, arguments) = match &script_digest {
            Some(digest) => (&digest[..], &arguments[2..]),
            None => (spec.name.as_bytes(), &arguments[1..]),
        };
        self.0 = xxh3_64_with_seed(name, self.0);
        for argument in arguments {
            self.0 = xxh3_64_with_seed(argument, self.0);
        }
    }

    /// The highest bit is set, so that no digest equals a wildcard of [`SlotDoubts`].
    #[inline]
    pub fn finish(self, slot: Slot) -> RequestDigest {
        RequestDigest { slot, value: (self.0 | 1 << 63).to_be_bytes() }
    }
}

impl PipelineState {
    /// Whether the connection's writes need a digest.
    #[inline]
    pub fn may_repeat_writes(&self, profile: &ClientProfile) -> bool {
        self.forwarded_behaviour
            .map_or(profile.repeats_unanswered_writes, |behaviour| behaviour.repeats_writes)
    }

    /// Whether `error` must be replaced by [`Self::refuse_repeated_write`] if its write is in doubt. The library
    /// would pass it on as the result of all its attempts, and it says that none has had an effect. An
    /// overloaded node refuses each pipeline as a whole.
    pub fn may_hide_earlier_attempt(&self, profile: &ClientProfile, error: &CommandError) -> bool {
        self.may_repeat_writes(profile)
            && error
                .get_refusal()
                .is_some_and(|cause| !cause.is_redirect() && *cause != Refusal::Overloaded)
    }

    /// Call if the current request is refused as a write in doubt. It stands for an executed write, since
    /// the next retry would not be refused.
    pub fn refuse_repeated_write(&mut self, slot: Slot) -> CommandError {
        self.record_write(slot);
        let message = format!(
            "Slot {slot} has recovered from a failure in which an equal write may have taken effect. This \
             one was not executed, because it may be the client library's retry"
        );
        CommandError::UnknownOutcome(message.into())
    }
}

#[cfg(test)]
mod tests {
    use tercet_commands::resolve_command;

    use super::*;

    fn compute_digest(commands: &str) -> u64 {
        let mut hasher = RequestHasher::default();
        for command in commands.lines() {
            let arguments = Vec::from_iter(command.split(' ').map(str::as_bytes));
            hasher.add_command(resolve_command(&arguments).unwrap(), &arguments);
        }
        u64::from_be_bytes(hasher.finish(0).value)
    }

    #[test]
    fn forms_of_one_request_have_one_digest() {
        assert_eq!(compute_digest("incr a"), compute_digest("WATCH a\nINCR a"));
        assert_eq!(
            compute_digest("EVAL abc 1 a b"),
            compute_digest("EVALSHA A9993E364706816ABA3E25717850C26C9CD0D89D 1 a b")
        );
    }

    #[test]
    fn different_requests_have_different_digests() {
        let padding = "x".repeat(10_000);
        let long_values = ["", "x", "y"].map(|middle| format!("SET a {padding}{middle}{padding}"));
        let requests = [
            "INCR a",
            "DECR a",
            "INCR a\nINCR a",
            "SET a bc",
            "SET ab c",
            "SET a ",
            "EVAL s 1 a",
            "EVAL t 1 a",
        ];
        let requests = requests.into_iter().chain(long_values.iter().map(String::as_str));
        assert_eq!(std::collections::BTreeSet::from_iter(requests.map(compute_digest)).len(), 11);
    }
}
