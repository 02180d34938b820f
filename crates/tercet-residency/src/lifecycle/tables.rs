//! Moves each slot's table between the scheduler, which follows it, and the front end.

use tercet_cluster::{ClientCommand, Handoff, HandoffPhase, Placement, Preload};
use tercet_data::SlotTable;
use tercet_log::message::NoticeKind;
use tercet_log::{LogPosition, Slot, SlotRange, Time};

use super::{ClaimStep, Lifecycle, OwnedTable, Phase, PreloadState, SlotState, TableOperation};
use crate::MemoryStatus;
use crate::scheduler::Goal;

impl Lifecycle {
    pub(super) fn queue_operation(&mut self, slot: Slot, operation: TableOperation) {
        self.get_changed_state(slot).pending_operation_count += 1;
        self.pending.operations.push((slot, operation));
    }

    pub(super) fn install_table(&mut self, slot: Slot, table: Box<SlotTable>) {
        self.scheduler.detach_table(slot);
        let (is_loaded, is_empty) = (table.is_loaded(), table.key_count() == 0);
        self.get_changed_state(slot).table = OwnedTable::New { is_loaded, is_empty };
        self.queue_operation(slot, TableOperation::Install(Some(table)));
    }

    /// Another node may write the slot from now on.
    pub(super) fn end_ownership(&mut self, slot: Slot) {
        let state = self.get_changed_state(slot);
        state.phase = Phase::Idle;
        if state.table != OwnedTable::None {
            self.remove_table(slot);
        }
    }

    fn remove_table(&mut self, slot: Slot) {
        self.scheduler.detach_table(slot);
        self.get_changed_state(slot).table = OwnedTable::None;
        self.queue_operation(slot, TableOperation::Remove);
    }

    fn set_claim_step(&mut self, slot: Slot, new_step: ClaimStep) {
        if let Phase::Claiming { step, .. } = &mut self.get_changed_state(slot).phase {
            *step = new_step;
        }
    }

    pub(super) fn finish_catch_up(&mut self, slot: Slot, table: Option<Box<SlotTable>>) {
        match self.get_changed_state(slot).phase {
            Phase::Claiming { step: ClaimStep::CatchingUp(adopted), .. } => {
                let table = table.unwrap_or_else(|| self.create_table(adopted));
                self.install_table(slot, table);
                self.set_claim_step(slot, ClaimStep::Installed);
            }
            _ => self.scheduler.garbage.push(Box::new(table)),
        }
    }

    /// The table of a slot whose log ends at `adopted`, with no key resident.
    fn create_table(&self, adopted: LogPosition) -> Box<SlotTable> {
        let create = if adopted.lsn == 0 { SlotTable::new } else { SlotTable::new_unloaded };
        Box::new(create(self.scheduler.hasher))
    }

    pub(super) fn reconcile_table(&mut self, now: Time, slot: Slot, placement: &Placement) {
        while self.advance_claim(now, slot, placement) {}
        let state = self.slots[slot];
        match state.table {
            OwnedTable::None => self.reconcile_follower(slot, placement),
            OwnedTable::New { is_loaded, is_empty } if state.pending_operation_count == 0 => {
                self.get_changed_state(slot).table = OwnedTable::Current;
                self.scheduler.set_goal(slot, placement.replicas, Goal::Owned);
                if is_loaded {
                    self.scheduler.mark_loaded(slot, is_empty);
                }
            }
            _ => self.scheduler.set_replicas(slot, placement.replicas),
        }
        let is_preloading = placement.handoff.is_some_and(|handoff| {
            handoff.target == self.node && handoff.phase == HandoffPhase::Preloading
        });
        let epoch = placement.assigned_owner.epoch;
        let preload = state.preload.filter(|preload| preload.epoch == epoch);
        let preload =
            preload.unwrap_or(PreloadState { epoch, start_time: now, is_reported: false });
        self.get_changed_state(slot).preload = is_preloading.then_some(preload);
    }

    /// Returns whether the claim has taken a step.
    fn advance_claim(&mut self, now: Time, slot: Slot, placement: &Placement) -> bool {
        let state = self.slots[slot];
        let Phase::Claiming { step, is_ready } = state.phase else { return false };
        let is_idle = state.pending_operation_count == 0;
        match step {
            ClaimStep::Recovered(adopted) if is_idle => match state.table {
                // Watches, blocked clients and subscriptions stay, since nobody else has written.
                OwnedTable::Held(position) if position == adopted => {
                    self.get_changed_state(slot).table =
                        OwnedTable::New { is_loaded: false, is_empty: false };
                    self.queue_operation(slot, TableOperation::Install(None));
                    self.set_claim_step(slot, ClaimStep::Installed);
                }
                OwnedTable::None if self.scheduler.is_followed(slot) => {
                    self.scheduler.start_catch_up(now, slot, placement.replicas, adopted);
                    self.set_claim_step(slot, ClaimStep::CatchingUp(adopted));
                }
                OwnedTable::None => {
                    self.install_table(slot, self.create_table(adopted));
                    self.set_claim_step(slot, ClaimStep::Installed);
                }
                _ => self.remove_table(slot),
            },
            ClaimStep::Installed if is_ready => {
                self.queue_operation(slot, TableOperation::Serve);
                self.set_claim_step(slot, ClaimStep::Starting);
            }
            ClaimStep::Starting if is_idle => {
                self.get_changed_state(slot).phase = Phase::Serving;
                // Routing and the controller know a reserved epoch only as the assigned one.
                let epoch = state.epoch.min(placement.assigned_owner.epoch);
                self.pending.serving_reports.insert((slot, epoch));
                self.queue_notice(slot, epoch, NoticeKind::Serving);
            }
            _ => return false,
        }
        true
    }

    /// Decides what to keep of a slot that the front end does not hold.
    fn reconcile_follower(&mut self, slot: Slot, placement: &Placement) {
        let (state, old_goal) = (self.slots[slot], self.scheduler.get_goal(slot));
        let is_catching_up =
            matches!(state.phase, Phase::Claiming { step: ClaimStep::CatchingUp(_), .. });
        let has_whole_table = self.scheduler.is_followed(slot) && old_goal != Some(Goal::Successor);
        let handoff = placement.handoff.filter(|handoff| handoff.target == self.node);
        let preload = handoff.map_or(Preload::Nothing, Handoff::get_preload);
        let goal = match old_goal {
            Some(Goal::CatchUp(_)) if is_catching_up => return,
            _ if self.is_assigned(placement) => old_goal.map(|_| Goal::Assigned),
            _ if preload != Preload::Nothing => {
                // The scheduler lowers the goal to the hot keys if memory is short.
                let needs_all_keys = preload == Preload::AllKeys && old_goal != Some(Goal::HotKeys)
                    || !self.scheduler.has_hot_key_lists();
                Some(if needs_all_keys { Goal::AllKeys } else { Goal::HotKeys })
            }
            _ if has_whole_table
                && (handoff.is_some() || placement.preferred_node == self.node) =>
            {
                Some(Goal::Retained)
            }
            _ if state.is_successor => Some(Goal::Successor),
            // A node that was paused, evacuated or drained is going to need these keys again.
            Some(_) if self.scheduler.get_roles().is_regular_slot(slot) => Some(Goal::Successor),
            _ => None,
        };
        match goal {
            Some(goal) => self.scheduler.set_goal(slot, placement.replicas, goal),
            // The front end has yet to return the table.
            None if old_goal.is_none() && state.pending_operation_count > 0 => {}
            None => self.scheduler.remove_slot(slot),
        }
    }

    /// A range moves whole, so that clients see few changes of the slot map.
    pub(super) fn report_preloads(
        &mut self,
        now: Time,
        memory: MemoryStatus,
    ) -> Option<ClientCommand> {
        let mut ranges = Vec::new();
        for &range in &self.handoff_ranges {
            if self.is_range_ready(now, memory, range) {
                ranges.push(range);
                for slot in range.iter() {
                    if let Some(SlotState { preload: Some(preload), .. }) = self.slots.get_mut(slot)
                    {
                        preload.is_reported = true;
                    }
                }
            }
        }
        let (target, incarnation) = (self.node, self.incarnation);
        (!ranges.is_empty()).then_some(ClientCommand::HandoffReady { target, incarnation, ranges })
    }

    fn is_range_ready(&self, now: Time, memory: MemoryStatus, range: SlotRange) -> bool {
        let handoff = self.placements.get(range.first).and_then(|placement| placement.handoff);
        let preload = handoff.map_or(Preload::HotKeys, Handoff::get_preload);
        let is_overdue = |start_time| {
            preload.get_timeout().is_some_and(|timeout| now.duration_since(start_time) >= timeout)
        };
        let preloads = self.slots.iter_range(range).filter_map(|(slot, state)| {
            Some((slot, state.preload.filter(|preload| !preload.is_reported)?.start_time))
        });
        let mut preloads = preloads.peekable();
        let Some(&(_, start_time)) = preloads.peek() else { return false };
        let is_preloaded = |(slot, start_time)| {
            let is_full = memory.is_nearly_full() && !self.scheduler.can_lower_goal(slot);
            self.scheduler.is_preloaded(slot, is_overdue(start_time), is_full)
        };
        preload == Preload::Nothing
            || preloads.all(is_preloaded)
                && (is_overdue(start_time) || self.scheduler.has_hot_keys_loaded(range))
    }
}
