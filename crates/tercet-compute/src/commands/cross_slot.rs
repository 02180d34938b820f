//! Multi-key commands across slots, for clients that are not cluster-aware.
//!
//! A node that owns every slot splits such a command as a cluster client would. Each slot's part
//! is atomic and is one record; the whole is not atomic.

use std::collections::BTreeMap;
use std::ops::Range;

use tercet_commands::{CommandError, CommandResult, CommandSpec};
use tercet_log::Slot;
use tercet_resp::hash_slot;

use super::{ServerContext, make_coded_error, parse_integer};
use crate::commit_dependency::CommitDependency;
use crate::owned_command::OwnedCommand;
use crate::session::SessionState;
use crate::slots::Access;
use crate::worker::TimeSlice;

/// How the replies for single keys combine into the command's reply.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Aggregation {
    Array,
    Sum,
    Ok,
}

impl Aggregation {
    /// Returns `None` if the command cannot be split by key.
    pub fn from_command(spec: &CommandSpec) -> Option<Self> {
        match spec.name {
            "mget" => Some(Self::Array),
            "del" | "unlink" | "exists" | "touch" => Some(Self::Sum),
            "mset" => Some(Self::Ok),
            _ => None,
        }
    }
}

/// The single-key commands of one slot, and the index of each among the request's keys.
#[derive(Default)]
struct SlotCommands {
    commands: Vec<OwnedCommand>,
    key_indexes: Vec<usize>,
}

struct PartialResults {
    /// Where each key's reply is in the reply buffer.
    reply_ranges: Vec<Range<usize>>,
    dependencies: Vec<CommitDependency>,
    has_written: bool,
}

impl SessionState {
    /// Accepts a command whose keys are in several slots, as one without a slot, if it can be split.
    #[cold]
    pub fn admit_cross_slot_command(&self, spec: &CommandSpec) -> CommandResult<Option<Slot>> {
        let owns_all_slots = || {
            let (topology, node_id) =
                (self.node.controller.get_topology(), self.node.ownership.node_id);
            topology.compute_nodes.keys().eq([&node_id]) || {
                let ranges = topology.get_advertised_ranges();
                topology.is_fully_claimed() && ranges.iter().all(|&(_, owner)| owner == node_id)
            }
        };
        let is_admitted = self.transaction.is_none()
            && Aggregation::from_command(spec).is_some()
            && owns_all_slots();
        is_admitted.then_some(None).ok_or(CommandError::CrossSlot)
    }
}

impl ServerContext<'_> {
    /// Replies once everything that the command read or wrote has committed, in every slot (I1).
    pub(super) async fn execute_across_slots(
        &mut self,
        spec: &'static CommandSpec,
        arguments: &[&[u8]],
        aggregation: Aggregation,
    ) -> CommandResult {
        let operands = arguments[1..].chunks_exact(1 + usize::from(aggregation == Aggregation::Ok));
        if !operands.remainder().is_empty() {
            return Err(CommandError::WrongArity(spec.name));
        }
        let mut results = PartialResults {
            reply_ranges: vec![0..0; operands.len()],
            dependencies: Vec::new(),
            has_written: false,
        };
        let mut slots = BTreeMap::<Slot, SlotCommands>::new();
        let mut time_slice = TimeSlice::start();
        for (key_index, operands) in operands.enumerate() {
            let slot = hash_slot(operands[0]);
            let SlotCommands { commands, key_indexes } = slots.entry(slot).or_default();
            commands.push(OwnedCommand::new(
                spec,
                Some(slot),
                &[&arguments[..1], operands].concat(),
            ));
            key_indexes.push(key_index);
            time_slice.yield_if_exhausted().await;
        }

        let (offset, may_read_committed) =
            (self.reply.get_offset(), self.execution.uses_committed_view);
        let mut result = Ok(());
        for (&slot, commands) in &slots {
            // The view is chosen per command, and two views of one slot could split a transaction (P4).
            self.execution.uses_committed_view = may_read_committed && commands.commands.len() == 1;
            result =
                self.execute_slot_commands(slot, commands, &mut results, &mut time_slice).await;
            if result.is_err() {
                break;
            }
        }
        // A failed command waits too, so that the next read shows its final outcome.
        for dependency in &results.dependencies {
            if let Err(error) = dependency.wait_for_commit().await {
                result = Err(dependency.describe_failure(self.node, error));
            }
        }
        match result {
            Ok(()) => self.aggregate_replies(offset, results.reply_ranges, aggregation),
            // The client must not retry by itself (I7).
            Err(error) if results.has_written => {
                let message =
                    format!("The write may take effect in only some of its slots: {error}");
                Err(CommandError::UnknownOutcome(message.into()))
            }
            Err(error) => Err(error),
        }
    }

    async fn execute_slot_commands(
        &mut self,
        slot: Slot,
        SlotCommands { commands, key_indexes }: &SlotCommands,
        results: &mut PartialResults,
        time_slice: &mut TimeSlice,
    ) -> CommandResult {
        self.attach_slot(slot, Access::from_command(commands[0].spec), &[commands]).await?;
        let mut result = Ok(());
        for (command, &key_index) in commands.iter().zip(key_indexes) {
            let offset = self.reply.get_offset();
            result =
                self.execute_data_command(command.spec, &command.get_arguments()).await.map(drop);
            if let [b'-', message @ .., b'\r', b'\n'] = &self.reply.buffer[offset..] {
                result = Err(make_coded_error(String::from_utf8_lossy(message)));
                self.execution.roll_back();
            }
            if result.is_err() {
                break;
            }
            results.reply_ranges[key_index] = offset..self.reply.get_offset();
            time_slice.yield_if_exhausted().await;
        }
        results.has_written |= self.execution.has_written();
        results.dependencies.extend(self.execution.finish_without_stalling().await?);
        result
    }

    /// Replaces the single-key replies, which start at `offset`, with the command's reply.
    fn aggregate_replies(
        &mut self,
        offset: usize,
        reply_ranges: Vec<Range<usize>>,
        aggregation: Aggregation,
    ) -> CommandResult {
        let encoded = self.reply.buffer.split_off(offset);
        let replies = reply_ranges
            .into_iter()
            .map(|range| &encoded[range.start - offset..range.end - offset]);
        match aggregation {
            Aggregation::Array => {
                self.reply.write_array_header(replies.len());
                replies.for_each(|reply| self.reply.write_raw(&reply[b"*1\r\n".len()..]));
            }
            Aggregation::Sum => {
                let counts = replies.map(|reply| parse_integer(reply[1..].trim_ascii_end()));
                self.reply.write_integer(counts.sum::<CommandResult<_>>()?);
            }
            Aggregation::Ok => self.reply.write_ok(),
        }
        Ok(())
    }
}
