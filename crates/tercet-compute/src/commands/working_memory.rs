//! Reserves the memory that a command, or a transaction or script so far, adds to the node.

use tercet_commands::{CommandResult, CommandSpec, EFFECT_COPY_COUNT, MAX_INLINE_COST};

use super::ServerContext;
use crate::execution::{UNRESERVED_BYTES, make_unserved_error};
use crate::residency::Reservation;
use crate::slot_store::SlotStore;

impl ServerContext<'_> {
    /// Waits, with the slot locked, until there is memory for a command of `cost`. A failure rolls the
    /// execution back.
    pub(super) async fn reserve_working_memory(
        &mut self,
        spec: &CommandSpec,
        arguments: &[&[u8]],
        cost: usize,
    ) -> CommandResult {
        let mut required_bytes = self.get_retained_bytes();
        if cost > MAX_INLINE_COST {
            required_bytes += self.execution.estimate_working_bytes(spec, arguments);
        }
        if self.execution.spare_bytes > UNRESERVED_BYTES {
            required_bytes += self.execution.spare_bytes;
        }
        let reserved_bytes = self.session.working_memory.as_ref().map_or(0, |old| old.get_bytes());
        if required_bytes <= reserved_bytes as usize + UNRESERVED_BYTES {
            return Ok(());
        }
        Box::pin(self.grow_reservation(required_bytes as u64)).await
    }

    async fn grow_reservation(&mut self, required_bytes: u64) -> CommandResult {
        let (node, client) = (self.node, &self.session.client);
        self.execution.prepare_suspension();
        let locked = self.execution.get_locked_slot();
        let (slot, table_bytes) = (locked.slot, locked.table.memory_bytes());
        // What the execution has added to the table is a part of `required_bytes`.
        let pinned_bytes = table_bytes.saturating_sub(self.execution.added_table_bytes);
        let reservation = (self.session.working_memory)
            .get_or_insert_with(|| Reservation::new(&node.ownership.residency.memory));
        let is_cancelled = || node.slots.is_change_pending(slot) || client.is_killed();
        let result = reservation.grow_to(required_bytes, pinned_bytes as u64, is_cancelled).await;
        result.map_err(|error| {
            self.execution.roll_back();
            error.to_command_error().unwrap_or_else(|| make_unserved_error(slot))
        })
    }

    /// Call after each command, with the size that the table had before it.
    pub(super) fn release_working_memory(&mut self, old_table_bytes: usize) {
        let table_bytes = self.execution.get_locked_slot().table.memory_bytes();
        let added_bytes = &mut self.execution.added_table_bytes;
        *added_bytes = (*added_bytes + table_bytes).saturating_sub(old_table_bytes);
        let retained_bytes = self.get_retained_bytes() as u64;
        if let Some(reservation) = &mut self.session.working_memory {
            reservation.shrink_to(retained_bytes);
        }
    }

    /// The tables' total omits the growth of a locked slot.
    fn get_retained_bytes(&self) -> usize {
        self.execution.added_table_bytes + self.execution.get_effect_bytes() * EFFECT_COPY_COUNT
    }
}
