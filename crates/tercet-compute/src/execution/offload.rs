//! Runs commands that would take milliseconds on a second thread, so that they delay only their own
//! slot. Handlers cannot be interrupted, so the cost is estimated beforehand.

use std::mem::take;
use std::sync::LazyLock;

use tercet_commands::{CommandSpec, Outcome, get_all_commands};
use tercet_resp::{ReplyWriter, parse_integer};

use super::{Execution, OwnedCommand};
use crate::worker::Worker;

/// Each threshold is about a millisecond of work, which dwarfs the two thread wake-ups.
const MIN_KEY_BYTES: usize = 512 << 10;
const MIN_ELEMENT_COUNT: u64 = 10_000;

/// Which arguments limit how much of its keys a command visits.
#[derive(Clone, Copy)]
enum Extent {
    Small,
    WholeKeys,
    /// An optional count at this argument index.
    Count(usize),
    /// Two bounds from this argument index: ranks, scores, members or stream IDs.
    Range(usize),
}

/// Indexed by [`CommandSpec::index`].
static EXTENTS: LazyLock<Vec<Extent>> = LazyLock::new(|| {
    let get_extent = |spec: &&CommandSpec| match spec.name {
        "hgetall" | "hkeys" | "hvals" | "smembers" | "sunion" | "sunionstore" | "sdiff"
        | "sdiffstore" | "sinter" | "sinterstore" | "sintercard" | "zunion" | "zunionstore"
        | "zdiff" | "zdiffstore" | "zinter" | "zinterstore" | "zintercard" | "sort" | "sort_ro"
        | "dump" | "copy" | "rename" | "renamenx" | "bitop" | "lcs" => Extent::WholeKeys,
        "lpop" | "rpop" | "spop" | "zpopmin" | "zpopmax" | "srandmember" | "hrandfield"
        | "zrandmember" => Extent::Count(2),
        "lrange" | "zrange" | "zrevrange" | "zrangebyscore" | "zrevrangebyscore"
        | "zrangebylex" | "zrevrangebylex" | "zremrangebyrank" | "zremrangebyscore"
        | "zremrangebylex" | "xrange" | "xrevrange" => Extent::Range(2),
        "zrangestore" => Extent::Range(3),
        _ => Extent::Small,
    };
    get_all_commands().iter().map(get_extent).collect()
});

/// `operands` are two bounds and the options. A bounded range of scores is assumed to be short.
fn is_long_range(operands: &[&[u8]]) -> bool {
    let [first, last, options @ ..] = operands else { return false };
    let is_unbounded = |bound: &[u8]| matches!(bound, b"-" | b"+" | b"-inf" | b"+inf" | b"inf");
    let is_long = match parse_integer(first).zip(parse_integer(last)) {
        Some((first, last)) => {
            (first < 0) != (last < 0) || first.abs_diff(last) >= MIN_ELEMENT_COUNT
        }
        None => is_unbounded(first) && is_unbounded(last),
    };
    // The only integers among the options are those of LIMIT and COUNT.
    let max_limit = options.iter().filter_map(|option| Some(parse_integer(option)? as u64)).max();
    is_long && max_limit.is_none_or(|limit| limit >= MIN_ELEMENT_COUNT)
}

impl Execution {
    #[inline]
    pub fn is_long_running(&mut self, spec: &CommandSpec, arguments: &[&[u8]]) -> bool {
        let may_visit_whole_keys = match EXTENTS[spec.index] {
            Extent::Small => return arguments.len() as u64 >= MIN_ELEMENT_COUNT,
            Extent::Count(index) => {
                let count = arguments.get(index).and_then(|count| parse_integer(count));
                return count.is_some_and(|count| count.unsigned_abs() >= MIN_ELEMENT_COUNT);
            }
            Extent::WholeKeys => true,
            Extent::Range(index) => is_long_range(&arguments[index..]),
        };
        may_visit_whole_keys
            && self.get_locked_slot().table.memory_bytes() >= MIN_KEY_BYTES
            && self.with_transaction(|transaction| {
                let keys = spec.get_keys(arguments);
                let metadata = keys.filter_map(|key| transaction.get_metadata(key).ok()?);
                metadata.map(|metadata| metadata.memory_bytes).sum::<usize>() >= MIN_KEY_BYTES
            })
    }

    /// [`Self::execute_command`] on the worker's offload thread. The slot stays locked.
    pub async fn offload_command(
        &mut self,
        spec: &'static CommandSpec,
        arguments: &[&[u8]],
        reply: &mut ReplyWriter<'_>,
    ) -> Outcome {
        let Some((runtime, thread_index)) = self.worker.get_offload_thread() else {
            return self.execute_command(spec, arguments, reply);
        };
        let (node, command) = (self.worker.node, OwnedCommand::new(spec, None, arguments));
        let (transfer, now) = (self.take_transfer(), self.now);
        let (mut buffer, protocol) = (take(reply.buffer), reply.protocol);
        let task = runtime.spawn(async move {
            let worker = Worker::get_current(node, thread_index);
            let mut execution =
                Execution::new(worker, None, &node.metadata.get_current().settings, now);
            transfer(&mut execution);
            let reply = &mut ReplyWriter::new(&mut buffer, protocol);
            let outcome = execution.execute_command(spec, &command.get_arguments(), reply);
            (execution.take_transfer(), buffer, outcome)
        });
        let (transfer, buffer, outcome) = task.await.expect("a panic ends the process");
        transfer(self);
        *reply.buffer = buffer;
        outcome
    }

    /// Takes the state that [`Self::execute_command`] uses. The result moves it into an execution,
    /// which may belong to another thread.
    fn take_transfer(&mut self) -> impl FnOnce(&mut Self) + Send + use<> {
        let slot_state = (self.locked_slot.take(), self.now_ms, self.uses_committed_view);
        let changes = (take(&mut self.effects), self.flags, self.missed_key.take());
        let notifications = (self.events.take(), take(&mut self.messages));
        move |target| {
            (target.locked_slot, target.now_ms, target.uses_committed_view) = slot_state;
            (target.effects, target.flags, target.missed_key) = changes;
            (target.events, target.messages) = notifications;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_wide_ranges_without_a_small_limit_are_long() {
        let is_long =
            |text: &str| is_long_range(&Vec::from_iter(text.split(' ').map(str::as_bytes)));
        for text in ["0 -1", "0 50000 WITHSCORES", "- +", "-inf +inf LIMIT 0 -1"] {
            assert!(is_long(text), "{text}");
        }
        for text in ["0 99", "-10 -1", "- + COUNT 10", "-inf +inf LIMIT 0 10", "-inf 5"] {
            assert!(!is_long(text), "{text}");
        }
    }
}
