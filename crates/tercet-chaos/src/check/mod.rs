//! Compares a history with the promises.

mod linearizability;
mod partial_outages;
mod retry_order;
mod search;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use rayon::prelude::*;
use tercet_bench::statistics::add_count;

use self::linearizability::{GroupResult, SearchConfig, check_group};
use self::partial_outages::find_partial_outages;
use self::retry_order::find_reordered_refusals;
use crate::history::{GroupId, History, Operation, Outcome, Timestamp};
use crate::model::{Command, SNAPSHOT};

const MAX_PRINTED_VIOLATIONS_PER_KIND: usize = 2;
/// Limits the second search, which only improves the description of a violation.
const DIAGNOSIS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, clap::Args)]
pub struct CheckConfig {
    /// The longest time for which a slot may acknowledge no write
    #[arg(long, default_value_t = Self::default().max_unavailability)]
    pub max_unavailability: humantime::Duration,

    /// How early or late a key may expire, given the error of the servers' wall clocks
    #[arg(long, default_value_t = Self::default().clock_tolerance)]
    pub clock_tolerance: humantime::Duration,

    /// Time limit of the search in one key group. Reaching it is a violation
    #[arg(long, default_value_t = Self::default().search_timeout)]
    pub search_timeout: humantime::Duration,

    /// An interval, from the start of the recording, in which service is not required, such as
    /// 20s..50s; repeatable
    #[arg(long = "outage", value_name = "START..END", value_parser = parse_interval)]
    pub outages: Vec<Range<Timestamp>>,

    /// An interval without a quorum, in which no write may be both sent and acknowledged; repeatable
    #[arg(long = "quorum-loss", value_name = "START..END", value_parser = parse_interval)]
    pub quorum_losses: Vec<Range<Timestamp>>,
}

impl Default for CheckConfig {
    fn default() -> Self {
        Self {
            max_unavailability: Duration::from_secs(10).into(),
            clock_tolerance: Duration::from_millis(10).into(),
            search_timeout: Duration::from_secs(30).into(),
            outages: Vec::new(),
            quorum_losses: Vec::new(),
        }
    }
}

fn parse_interval(text: &str) -> anyhow::Result<Range<Timestamp>> {
    let (start, end) =
        anyhow::Context::context(text.split_once(".."), "expected START..END, such as 20s..50s")?;
    let parse_time =
        |text| humantime::parse_duration(text).map(|offset| offset.as_micros() as Timestamp);
    Ok(parse_time(start)?..parse_time(end)?)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ViolationKind {
    /// A lost write, a stale or dirty read, a torn transaction or a wrong expiry.
    NotLinearizable,
    /// Linearizable only if one connection's operations are reordered.
    PipelineReordered,
    /// A reply that clients retry was followed by an executed operation of its pipeline and slot.
    ExecutedAfterRefusal,
    CurrencyNotConserved,
    WriteWithoutQuorum,
    InvalidReply,
    Unavailable,
    MissingFinalRead,
    SearchTimeout,
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub kind: ViolationKind,
    pub description: String,
}

#[derive(Clone, Debug, Default)]
pub struct Verdict {
    pub success_count: u64,
    pub acknowledged_write_count: u64,
    /// The operations that did not succeed, by outcome.
    pub failure_counts: BTreeMap<String, u64>,
    /// The longest time for which a slot acknowledged no write, outside the permitted outages.
    pub max_unavailability: Duration,
    /// The number and the longest of such gaps of at least a second, by the second of their start.
    pub gaps_by_second: BTreeMap<Timestamp, (u64, Duration)>,
    /// Sorted by kind.
    pub violations: Vec<Violation>,
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "{} operations checked ({} writes), longest gap {:.2?}, others {:?}, {} violations",
            self.success_count,
            self.acknowledged_write_count,
            self.max_unavailability,
            self.failure_counts,
            self.violations.len(),
        )?;
        for violations in self.violations.chunk_by(|left, right| left.kind == right.kind) {
            for Violation { kind, description } in
                violations.iter().take(MAX_PRINTED_VIOLATIONS_PER_KIND)
            {
                write!(formatter, "\n  {kind:?} (of {}): {description:.400}", violations.len())?;
            }
        }
        Ok(())
    }
}

pub fn check_history(history: &History, config: &CheckConfig) -> Verdict {
    let mut verdict = Verdict::default();
    let mut groups = BTreeMap::<GroupId, Vec<&Operation>>::new();
    let mut write_times: BTreeMap<u16, Vec<Timestamp>> =
        history.slots.iter().map(|&slot| (slot, vec![0, history.load_end_time])).collect();
    for operation in &history.operations {
        groups.entry(operation.group).or_default().push(operation);
        match &operation.outcome {
            Outcome::Success(_) => verdict.success_count += 1,
            Outcome::Refused(code) => add_count(&mut verdict.failure_counts, code, 1),
            Outcome::Undetermined => add_count(&mut verdict.failure_counts, "UNKNOWNOUTCOME", 1),
            Outcome::Unanswered => add_count(&mut verdict.failure_counts, "unanswered", 1),
            Outcome::Invalid(_) => add_count(&mut verdict.failure_counts, "invalid", 1),
        }
        if operation.is_success() && operation.is_write() {
            verdict.acknowledged_write_count += 1;
        }
        if operation.is_committed_write() {
            write_times
                .entry(operation.group.slot)
                .or_default()
                .push(operation.return_time.min(history.load_end_time));
        }
        verdict.violations.extend(
            check_operation(operation, config)
                .map(|kind| describe_violation(history, kind, operation)),
        );
    }
    for operation in find_reordered_refusals(&history.operations) {
        let violation = describe_violation(history, ViolationKind::ExecutedAfterRefusal, operation);
        verdict.violations.push(violation);
    }
    for (slot, times) in write_times {
        let gaps = find_gaps(times, &config.outages);
        let get_duration =
            |gap: &Range<Timestamp>| Duration::from_micros((gap.end - gap.start) as u64);
        for gap in gaps.iter().filter(|gap| get_duration(gap).as_secs() > 0) {
            let (count, longest) = verdict.gaps_by_second.entry(gap.start / 1_000_000).or_default();
            (*count, *longest) = (*count + 1, get_duration(gap).max(*longest));
        }
        let gap = gaps.into_iter().max_by_key(get_duration).unwrap_or_default();
        let duration = get_duration(&gap);
        verdict.max_unavailability = verdict.max_unavailability.max(duration);
        if duration > *config.max_unavailability {
            let description = format!(
                "slot {slot} acknowledged no write for {duration:.2?} from {}",
                history.format_time(gap.start)
            );
            verdict.violations.push(Violation { kind: ViolationKind::Unavailable, description });
        }
    }
    verdict.violations.extend(find_partial_outages(history, config));
    verdict.violations.par_extend(
        groups
            .into_par_iter()
            .filter_map(|(_, operations)| find_group_violation(history, operations, config)),
    );
    verdict.violations.sort_by_key(|violation| violation.kind);
    verdict
}

fn describe_violation(history: &History, kind: ViolationKind, operation: &Operation) -> Violation {
    let GroupId { slot, generation } = operation.group;
    Violation {
        kind,
        description: format!(
            "slot {slot} generation {generation}: {}",
            history.format_operation(operation)
        ),
    }
}

/// Applies the checks that need no other operation.
fn check_operation(operation: &Operation, config: &CheckConfig) -> Option<ViolationKind> {
    let replies = match &operation.outcome {
        Outcome::Success(replies) => replies,
        Outcome::Invalid(_) => return Some(ViolationKind::InvalidReply),
        _ => return None,
    };
    let is_inside = |interval: &Range<Timestamp>| {
        interval.contains(&operation.call_time) && interval.contains(&operation.return_time)
    };
    if operation.is_committed_write() && config.quorum_losses.iter().any(is_inside) {
        return Some(ViolationKind::WriteWithoutQuorum);
    }
    // Balances start at 0, and a purchase moves its price from the balance to the gems.
    let (mut balance, mut gems) = (None, None);
    for (command, reply) in operation.commands.iter().zip(replies) {
        let number = reply.first().copied().flatten().unwrap_or(0);
        match *command {
            Command::GetBalance | Command::DebitBalance(_) => balance = Some(number),
            Command::SetBalance(new_balance) => balance = Some(new_balance),
            Command::GetGems | Command::GrantGems(_) => gems = Some(number),
            _ => {}
        }
    }
    (balance?.checked_add(gems?) != Some(0)).then_some(ViolationKind::CurrencyNotConserved)
}

/// Returns the intervals between consecutive `times` that overlap none of `outages`.
fn find_gaps(mut times: Vec<Timestamp>, outages: &[Range<Timestamp>]) -> Vec<Range<Timestamp>> {
    let end_time = times.iter().copied().max().unwrap_or(0);
    times.extend(
        outages
            .iter()
            .flat_map(|outage| [outage.start, outage.end])
            .filter(|&time| time < end_time),
    );
    times.sort_unstable();
    let gaps = times.windows(2).map(|pair| pair[0]..pair[1]);
    gaps.filter(|gap| !outages.iter().any(|outage| outage.contains(&gap.start))).collect()
}

fn find_group_violation(
    history: &History,
    mut operations: Vec<&Operation>,
    config: &CheckConfig,
) -> Option<Violation> {
    operations.sort_by_key(|operation| (operation.call_time, operation.sequence));
    let last_operation = *operations.last()?;
    let search = SearchConfig {
        timeout: *config.search_timeout,
        clock_tolerance: *config.clock_tolerance,
        requires_pipeline_order: true,
    };
    let (kind, operation) = match check_group(&operations, search) {
        GroupResult::TimedOut => (ViolationKind::SearchTimeout, last_operation),
        GroupResult::Illegal(operation) => {
            let search = SearchConfig { timeout: DIAGNOSIS_TIMEOUT, ..search };
            let kind = match check_group(
                &operations,
                SearchConfig { requires_pipeline_order: false, ..search },
            ) {
                GroupResult::Linearizable => ViolationKind::PipelineReordered,
                _ => ViolationKind::NotLinearizable,
            };
            (kind, operation)
        }
        GroupResult::Linearizable
            if last_operation.is_success()
                && last_operation.commands[..] == SNAPSHOT
                && last_operation.call_time >= history.load_end_time =>
        {
            return None;
        }
        GroupResult::Linearizable => (ViolationKind::MissingFinalRead, last_operation),
    };
    Some(describe_violation(history, kind, operation))
}
