//! Checks one slot's history against a replay of its writes.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use tercet_resp::encode_request;
use tercet_testkit::{Connection, ReferenceServer, Value};

use super::recorder::{History, Outcome, Read, Write};
use super::workload::{Command, translate_for_model};
use crate::faults::get_error_code;

/// `order` has the IDs of the writes that took effect.
pub fn check_history(history: &History, order: &[i64], model: &ReferenceServer) -> Result<()> {
    let positions: HashMap<i64, usize> = order.iter().copied().zip(1..).collect();
    ensure!(positions.len() == order.len(), "a write took effect twice");
    let find_write = |id| history.writes.get(id).context("a write that nobody sent took effect");
    let writes = order.iter().map(find_write).collect::<Result<Vec<_>>>()?;
    check_outcomes(&history.writes, &positions)?;

    let mut model = model.connect();
    model.call(["FLUSHALL"]);
    let mut reads = PendingReads::new(&history.reads);
    let deadlines = find_deadlines(&writes);
    for (position, &deadline) in deadlines.iter().enumerate() {
        let is_applied = |id| positions[&id] <= position;
        reads.match_state(&mut model, deadline, is_applied);
        let Some(write) = writes.get(position) else { break };
        ensure!(
            write.interval.start < deadline,
            "write {} took effect before a write that had already completed",
            order[position]
        );
        reads.check_matched_before(write.interval.start)?;
        replay_write(&mut model, write).with_context(|| format!("write {}", order[position]))?;
    }
    reads.check_matched_before(Instant::now())
}

fn check_outcomes(writes: &BTreeMap<i64, Write>, positions: &HashMap<i64, usize>) -> Result<()> {
    for (&id, write) in writes {
        match (&write.outcome, positions.get(&id)) {
            (Outcome::Acknowledged(_), None) => bail!("acknowledged write {id} is lost"),
            (Outcome::Refused(code), Some(_)) => bail!("write {id} took effect after {code}"),
            (_, None) => {}
            (_, position) => {
                for (earlier_id, earlier) in writes.range(write.pipeline_id..id) {
                    ensure!(positions.get(earlier_id) < position, "write {id} is reordered");
                    if let Outcome::Refused(code) = &earlier.outcome
                        && matches!(code.as_str(), "MOVED" | "TRYAGAIN" | "CLUSTERDOWN")
                    {
                        bail!("write {id} overtook write {earlier_id}, which got {code}");
                    }
                }
            }
        }
    }
    Ok(())
}

/// For each count of applied writes, the time by which that state had been replaced.
fn find_deadlines(writes: &[&Write]) -> Vec<Instant> {
    let mut deadlines = vec![Instant::now(); writes.len() + 1];
    for (index, write) in writes.iter().enumerate().rev() {
        deadlines[index] = match write.outcome {
            Outcome::NoReply => deadlines[index + 1],
            _ => deadlines[index + 1].min(write.interval.end),
        };
    }
    deadlines
}

fn replay_write(model: &mut Connection, write: &Write) -> Result<()> {
    let expected_replies = call_all(model, write.commands.iter());
    let Outcome::Acknowledged(replies) = &write.outcome else { return Ok(()) };
    ensure!(replies.len() == write.commands.len(), "wrong reply count: {}", abbreviate(replies));
    for ((command, reply), expected) in write.commands.iter().zip(replies).zip(expected_replies) {
        ensure!(
            normalize_reply(command, reply) == expected,
            "{} returned {}, expected {}",
            abbreviate(command),
            abbreviate(reply),
            abbreviate(&expected)
        );
    }
    Ok(())
}

/// Gives each read the earliest state that explains its reply and that real time allows. An
/// earlier state never constrains another read more than a later one, so no backtracking is needed.
struct PendingReads<'a> {
    /// In descending order of start time.
    future: Vec<&'a Read>,
    /// Reads that have started, with the distinct replies of the states that they were compared to.
    started: Vec<(&'a Read, BTreeSet<String>)>,
}

impl<'a> PendingReads<'a> {
    fn new(reads: &'a [Read]) -> Self {
        let mut future = Vec::from_iter(reads);
        future.sort_by_key(|read| std::cmp::Reverse(read.interval.start));
        Self { future, started: Vec::new() }
    }

    /// Removes the reads that the state of `model`, which ended by `deadline`, explains.
    fn match_state(
        &mut self,
        model: &mut Connection,
        mut deadline: Instant,
        is_applied: impl Fn(i64) -> bool,
    ) {
        while let Some(read) = self.future.pop_if(|read| read.interval.start < deadline) {
            self.started.push((read, BTreeSet::new()));
        }
        let commands = self.started.iter().map(|(read, _)| &read.command);
        let mut expected_replies = call_all(model, commands).into_iter();
        self.started.retain_mut(|(read, candidates)| {
            let expected = expected_replies.next().unwrap();
            if read.interval.start < deadline && read.preceding_write_id.is_none_or(&is_applied) {
                if normalize_reply(&read.command, &read.reply) == expected {
                    return false;
                }
                candidates.insert(abbreviate(&expected));
            }
            // This read saw a later state, so every read that starts after it must too.
            deadline = deadline.min(read.interval.end);
            true
        });
    }

    fn check_matched_before(&self, time: Instant) -> Result<()> {
        match self.started.iter().find(|(read, _)| read.interval.end < time) {
            None => Ok(()),
            Some((read, candidates)) => bail!(
                "read {} returned {} after {:?}, expected one of {candidates:?}",
                abbreviate(&read.command),
                abbreviate(&read.reply),
                read.interval.end - read.interval.start
            ),
        }
    }
}

fn call_all<'a>(
    model: &mut Connection,
    commands: impl Iterator<Item = &'a Command> + Clone,
) -> Vec<Value> {
    let mut request = Vec::new();
    commands
        .clone()
        .for_each(|command| encode_request(&mut request, &translate_for_model(command)));
    model.send_raw(&request).unwrap();
    commands.map(|command| normalize_reply(command, &model.receive().unwrap())).collect()
}

/// Removes what may differ between servers: the text of errors and the order of unordered replies.
fn normalize_reply(command: &Command, reply: &Value) -> Value {
    if let Some(code) = get_error_code(reply) {
        return Value::Error(code.to_owned());
    }
    let (elements, entry_length) = match (command[0].as_str(), reply) {
        ("HGETALL", Value::Array(elements)) => (elements, 2),
        ("SMEMBERS" | "SINTER" | "SDIFF", Value::Array(elements)) => (elements, 1),
        _ => return reply.clone(),
    };
    let mut entries: Vec<_> = elements.chunks(entry_length).collect();
    entries.sort_by_key(|entry| entry[0].as_bytes());
    Value::Array(entries.concat())
}

/// Omits the padding of members, and the end of a long value.
fn abbreviate(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().filter(|character| !"_\"".contains(*character)).take(600).collect()
}
