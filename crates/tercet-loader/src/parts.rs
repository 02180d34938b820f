//! An import or restore that several processes share, each with its own slots.
//!
//! A part that succeeds leaves a description of its input in the guards of its slots. The guards
//! are flushed and superseded with the data, so they show later whether the parts add up.
//! `--finish` marks all of them before it deletes any, so it can be repeated after an interruption.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use tercet_log::{Slot, SlotRange};
use tercet_resp::{SLOT_COUNT, Value};

use crate::guard::Guard;
use crate::writer::execute_all;
use crate::{ClusterClient, Pipeline, quote_bytes};

const COMPLETION_PREFIX: &[u8] = b"complete: ";
const FINISH_PREFIX: &[u8] = b"finished: ";
const MAX_LISTED_RANGE_COUNT: usize = 100;

#[derive(Clone, Debug, clap::Args)]
pub struct PartArgs {
    /// Write only these slots, such as 0-2047 or 0-99,200-299; other processes write the rest
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_slots, value_delimiter = ',')]
    slots: Vec<RangeInclusive<Slot>>,

    /// Write no keys, but check that runs with --slots have completed every slot, and end them
    #[arg(long, conflicts_with = "slots")]
    pub finish: bool,
}

impl PartArgs {
    /// `None` without `--slots`.
    pub fn list_slots(&self) -> Option<BTreeSet<Slot>> {
        (!self.slots.is_empty()).then(|| self.slots.iter().cloned().flatten().collect())
    }
}

/// Takes `FIRST-LAST`, or one slot.
pub fn parse_slots(text: &str) -> Result<RangeInclusive<Slot>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let slots: RangeInclusive<Slot> = first.parse()?..=last.parse()?;
    ensure!(
        !slots.is_empty() && *slots.end() < SLOT_COUNT,
        "expected an ascending range of slots below {SLOT_COUNT}"
    );
    Ok(slots)
}

pub(crate) fn format_completion(input: &str) -> Vec<u8> {
    [COMPLETION_PREFIX, input.as_bytes()].concat()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PartsState {
    Complete,
    /// An earlier `--finish` was interrupted when only its clean-up remained.
    Finished,
}

fn format_finish(input: &str) -> Vec<u8> {
    [FINISH_PREFIX, input.as_bytes()].concat()
}

fn iter_guards() -> impl Iterator<Item = Guard> {
    (0..SLOT_COUNT).map(|slot| Guard { slot, run_id: 0 })
}

impl ClusterClient {
    /// Fails unless a part has written each slot from `input`. `operation` names the command in errors.
    pub async fn check_parts(&self, operation: &str, input: &str) -> Result<PartsState> {
        let queries = iter_guards().map(|guard| guard.encode_query("GET"));
        let values = execute_all(self, queries.collect()).await?;
        // Calling this case incomplete would invite a second run over live data.
        ensure!(
            values.iter().any(|value| value.as_bytes().is_some()),
            "no run with --slots is recorded. If --finish has succeeded before, the {operation} is \
             complete and must not be repeated. Otherwise no part has completed within a week, or \
             the cluster was flushed"
        );
        let finish = format_finish(input);
        if values.iter().filter_map(Value::as_bytes).all(|value| value == finish) {
            return Ok(PartsState::Finished);
        }
        let describe_problem = |(slot, value): (Slot, &Value)| {
            let find_input = |value| {
                [COMPLETION_PREFIX, FINISH_PREFIX]
                    .into_iter()
                    .find_map(|prefix| <[u8]>::strip_prefix(value, prefix))
            };
            let problem = match value.as_bytes().map(find_input) {
                Some(Some(actual)) if actual == input.as_bytes() => return None,
                Some(Some(actual)) => format!("written from {}", quote_bytes(actual)),
                Some(None) => "their run is in progress, or was killed".to_owned(),
                None => "no run has completed them".to_owned(),
            };
            Some((slot, problem))
        };
        let problems = SlotRange::coalesce((0..).zip(&values).filter_map(describe_problem));
        let lines =
            problems.iter().map(|(slots, problem)| format!("\n  --slots {slots}: {problem}"));
        ensure!(
            problems.is_empty(),
            "the {operation} is incomplete: {} ranges of slots are not complete from {input:?}:{}",
            problems.len(),
            String::from_iter(lines.take(MAX_LISTED_RANGE_COUNT))
        );
        Ok(PartsState::Complete)
    }

    /// Deletes what the parts have left for [`Self::check_parts`].
    pub async fn release_parts(&self, input: &str) -> Result<()> {
        let (completion, value) = (format_completion(input), format_finish(input));
        let encode_mark = |guard: Guard| {
            let arguments =
                [b"SET", &guard.format_key()[..], &value, b"IFEQ", &completion, b"KEEPTTL"];
            Pipeline::from_command(guard.slot, &arguments)
        };
        execute_all(self, iter_guards().map(encode_mark).collect()).await?;
        let encode = |guard: Guard| {
            Pipeline::from_command(guard.slot, &[b"DELIFEQ", &guard.format_key(), &value])
        };
        execute_all(self, iter_guards().map(encode).collect()).await.map(drop)
    }
}
