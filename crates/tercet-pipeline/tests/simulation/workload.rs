//! The application's callers, and what they send.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tercet_log::{Slot, Time};

use crate::client::Entry;
use crate::cluster::{Cluster, NodeIndex, SLOT_COUNT};
use crate::library::Span;
use crate::request::{Command, Reply, Request, RequestId};
use crate::scenario::Scenario;

const IDLE_DURATION: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Workload {
    /// Each caller sends one pipeline or transaction after another.
    Pipelines,
    /// The same, with one slot in each pipeline, and nothing that cannot be forwarded.
    PlainPipelines,
    /// One caller repeats WATCH, a read and a transaction.
    Watches,
    /// One caller sends a write every few milliseconds, and awaits no reply.
    UnawaitedWrites,
}

/// The next request of a caller whose WATCH has succeeded on `node`.
#[derive(Clone, Copy)]
struct WatchStep {
    command: Command,
    slot: Slot,
    node: NodeIndex,
}

#[derive(Clone, Default)]
struct Caller {
    is_waiting: bool,
    start_time: Time,
    watch_step: Option<WatchStep>,
}

pub struct Callers {
    scenario: Scenario,
    callers: Vec<Caller>,
    next_id: RequestId,
}

impl Callers {
    pub fn new(scenario: Scenario, now: Time) -> Self {
        let start_time = if scenario.is_idle { now + IDLE_DURATION } else { now };
        let is_single = matches!(scenario.workload, Workload::Watches | Workload::UnawaitedWrites);
        Self {
            scenario,
            callers: vec![
                Caller { start_time, ..Caller::default() };
                if is_single { 1 } else { scenario.caller_count }
            ],
            next_id: 1,
        }
    }

    /// The requests of a call that is due, and the node whose connection it must use, if any.
    pub fn start_call(
        &mut self,
        cluster: &mut Cluster,
        owners: &[NodeIndex],
    ) -> Option<(Vec<Request>, Option<NodeIndex>)> {
        let is_due = |caller: &Caller| !caller.is_waiting && cluster.now >= caller.start_time;
        let index = self.callers.iter().position(is_due)?;
        let (caller, slot) =
            (&mut self.callers[index], cluster.generator.random_range(0..SLOT_COUNT));
        caller.is_waiting = self.scenario.workload != Workload::UnawaitedWrites;
        let (commands, node) = match (self.scenario.workload, caller.watch_step) {
            (_, Some(WatchStep { command, slot, node })) => {
                let is_routed =
                    self.scenario.library.routes_each_command && command != Command::Unwatch;
                (vec![(command, slot)], (!is_routed).then_some(node))
            }
            (Workload::Watches, None) => (vec![(Command::Watch, slot)], None),
            (Workload::UnawaitedWrites, None) => {
                caller.start_time = cluster.draw_time(4);
                (vec![(Command::Write, slot)], None)
            }
            _ => (self.draw_pipeline(cluster, owners, slot), None),
        };
        let requests = commands.into_iter().map(|(command, slot)| {
            self.next_id += 1;
            Request { id: self.next_id, caller: index, command, slot }
        });
        Some((requests.collect(), node))
    }

    fn draw_pipeline(
        &self,
        cluster: &mut Cluster,
        owners: &[NodeIndex],
        first_slot: Slot,
    ) -> Vec<(Command, Slot)> {
        use Command::*;
        let (generator, scenario) = (&mut cluster.generator, self.scenario);
        if scenario.library.has_transactions && generator.random_bool(0.1) {
            return vec![(Transaction, first_slot)];
        }
        let is_plain = scenario.workload == Workload::PlainPipelines;
        let span = if is_plain || generator.random_bool(0.3) {
            Span::OneSlot
        } else {
            scenario.library.span
        };
        let slots = Vec::from_iter((0..SLOT_COUNT).filter(|&slot| match span {
            Span::OneSlot => slot == first_slot,
            Span::OneNode => owners[usize::from(slot)] == owners[usize::from(first_slot)],
            Span::AllNodes => true,
        }));
        let weights = [
            (Read, 8),
            (LargeRead, 3),
            (Write, 10),
            (Script, 2),
            (BlockingWrite, u32::from(!is_plain)),
        ];
        let mut commands = Vec::from_iter((0..generator.random_range(1..=6)).map(|_| {
            let command = weights.choose_weighted(generator, |entry| entry.1).unwrap().0;
            (command, *slots.choose(generator).unwrap())
        }));
        if span == Span::OneSlot && scenario.publishes && generator.random_bool(0.5) {
            commands.push((Publish, first_slot));
        }
        commands
    }

    /// The caller starts its next call at `start_time`.
    pub fn finish_call(&mut self, entries: &[Entry], start_time: Time) {
        let Entry { request, node, ref reply, .. } = entries[0];
        let caller = &mut self.callers[request.caller];
        if std::mem::take(&mut caller.is_waiting) {
            caller.start_time = start_time;
        }
        let is_success = reply.as_ref().is_some_and(Reply::is_success);
        caller.watch_step = match (request.command, caller.watch_step) {
            (Command::Watch, _) if is_success => {
                Some(WatchStep { command: Command::Read, slot: request.slot, node })
            }
            (Command::Read, Some(step)) => {
                let command =
                    if is_success { Command::WatchedTransaction } else { Command::Unwatch };
                Some(WatchStep { command, ..step })
            }
            _ => None,
        };
    }

    /// A caller that holds the closed connection starts over.
    pub fn handle_close(&mut self, (_, node): (usize, NodeIndex)) {
        if !self.scenario.library.routes_each_command {
            self.callers[0].watch_step.take_if(|step| step.node == node);
        }
    }
}
