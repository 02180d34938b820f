//! Finds a legal order of a group's events.
//!
//! Porcupine's own search is exponential in the number of concurrent operations, reads included.
//! This one is also exhaustive, but branches only on writes, of which few are outstanding at once.
//! See journal/chaos-checker.md.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use fixedbitset::FixedBitSet;

use super::linearizability::{Event, GroupResult, SearchState, TimedEvent};
use crate::history::Timestamp;

/// A prefix of an order.
#[derive(Clone)]
struct Prefix {
    order: Vec<usize>,
    ordered: FixedBitSet,
    /// The subset of `ordered` that changes data or prevents a write.
    ordered_writes: FixedBitSet,
    state: SearchState,
}

impl Prefix {
    /// Returns the events that real time allows next, with the most urgent one first.
    fn list_candidates(&self, events: &[TimedEvent]) -> Vec<usize> {
        let mut min_return_time = Timestamp::MAX;
        let is_concurrent = |&index: &usize| {
            min_return_time = min_return_time.min(events[index].return_time);
            events[index].call_time <= min_return_time
        };
        let mut candidates: Vec<usize> = self.ordered.zeroes().take_while(is_concurrent).collect();
        candidates.sort_by_key(|&index| events[index].return_time);
        candidates
    }

    fn push_event(&mut self, events: &[TimedEvent], index: usize, state: SearchState) {
        let is_plain_read = events[index].op.is_read_only() && self.is_safe_next(events, index);
        self.ordered_writes.set(index, !is_plain_read);
        self.order.push(index);
        self.ordered.insert(index);
        self.state = state;
    }

    /// Appends every legal event that changes no data. That never rules out a completion.
    fn push_reads(&mut self, events: &[TimedEvent]) {
        loop {
            let previous_length = self.order.len();
            for index in self.list_candidates(events) {
                if self.is_safe_next(events, index)
                    && let Some(state) = self.state.try_event(&events[index].op)
                {
                    self.push_event(events, index, state);
                }
            }
            if self.order.len() == previous_length {
                return;
            }
        }
    }

    fn is_safe_next(&self, events: &[TimedEvent], index: usize) -> bool {
        let event = &events[index].op;
        // Ordering a read would prevent an earlier write of its connection from taking effect.
        let mut earlier_events = self
            .ordered
            .zeroes()
            .take_while(|&earlier| earlier < index)
            .map(|earlier| &events[earlier].op);
        self.state.is_decided(event)
            || event.is_read_only()
                && !earlier_events.any(|earlier| earlier.shares_connection(event))
    }

    /// Returns the prefixes that are one choice longer, with the most promising one last.
    fn list_extensions(&self, events: &[TimedEvent], candidates: &[usize]) -> Vec<Self> {
        let mut matching: Vec<&Event> = candidates.iter().map(|&index| &events[index].op).collect();
        matching.retain(|event| self.state.matches_replies(event));
        let extend = |&index: &usize| {
            let event = &events[index].op;
            let state = self.state.try_event(event)?;
            if events[index].return_time == Timestamp::MAX && state.group == self.state.group {
                return None;
            }
            let is_harmful = matching
                .iter()
                .any(|&other| !std::ptr::eq(other, event) && !state.matches_replies(other));
            let mut extension = self.clone();
            extension.push_event(events, index, state);
            Some((is_harmful, extension))
        };
        let mut extensions: Vec<_> = candidates.iter().filter_map(extend).collect();
        extensions.sort_by_key(|extension| extension.0);
        extensions.into_iter().rev().map(|extension| extension.1).collect()
    }
}

/// Returns a legal permutation of the indexes of `events`, which are sorted by call time.
pub(super) fn find_order<'a>(
    events: &[TimedEvent<'a>],
    timeout: Duration,
) -> Result<Vec<usize>, GroupResult<'a>> {
    let start_time = Instant::now();
    let empty_set = FixedBitSet::with_capacity(events.len());
    let mut stack = vec![Prefix {
        order: Vec::new(),
        ordered: empty_set.clone(),
        ordered_writes: empty_set,
        state: SearchState::default(),
    }];
    let mut visited = HashMap::<_, Vec<FixedBitSet>>::new();
    let mut furthest_obstacle = (Timestamp::MIN, 0);
    while let Some(mut prefix) = stack.pop() {
        prefix.push_reads(events);
        let candidates = prefix.list_candidates(events);
        let Some(&urgent_index) =
            candidates.first().filter(|&&index| events[index].return_time < Timestamp::MAX)
        else {
            prefix.order.extend(candidates);
            return Ok(prefix.order);
        };
        furthest_obstacle = furthest_obstacle.max((events[urgent_index].return_time, urgent_index));
        // A prefix is no better than one with the same writes and data that has ordered more reads.
        let equivalents =
            visited.entry((prefix.ordered_writes.clone(), prefix.state.group.clone())).or_default();
        if equivalents.iter().any(|ordered| prefix.ordered.is_subset(ordered)) {
            continue;
        }
        equivalents.push(prefix.ordered.clone());
        if start_time.elapsed() > timeout {
            return Err(GroupResult::TimedOut);
        }
        stack.extend(prefix.list_extensions(events, &candidates));
    }
    match events[furthest_obstacle.1].op {
        Event::Execute { operation, .. } | Event::Cancel { operation, .. } => {
            Err(GroupResult::Illegal(operation))
        }
        Event::ExpireSession { .. } => unreachable!("an expiry has no return time"),
    }
}
