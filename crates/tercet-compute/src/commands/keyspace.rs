//! Commands on all of this node's slots. They lock one slot at a time, so each slot's part is
//! atomic and the whole is not.

mod count;
mod incomplete_slots;
mod key_array;
mod key_matcher;
mod listing;
mod scan;
mod traversal;

use tercet_commands::{CommandError, CommandResult, check_glob, get_literal_prefix};
use tercet_log::{Slot, SlotRange};
use tercet_resp::{get_hash_tag, hash_slot};

use self::key_array::KeyArray;
use self::traversal::{OwnedSlots, Visit};
use super::{Origin, ServerContext, parse_integer, parse_keyword};
use crate::execution::Execution;
use crate::keyspace_calls::KeyspaceCommand;
use crate::residency::Retention;
use crate::slots::Access;
use crate::standby::make_write_error;

/// The slots that can hold keys that match `pattern`.
fn find_pattern_slots(pattern: &[u8]) -> SlotRange {
    let prefix = get_literal_prefix(pattern);
    if prefix.len() == pattern.len() || get_hash_tag(prefix).len() < prefix.len() {
        SlotRange::new(hash_slot(prefix), hash_slot(prefix))
    } else {
        SlotRange::ALL
    }
}

pub(super) fn parse_slot(argument: &[u8]) -> CommandResult<Option<Slot>> {
    let slot = Slot::try_from(parse_integer(argument)?).ok();
    Ok(slot.filter(|&slot| SlotRange::ALL.contains(slot)))
}

impl ServerContext<'_> {
    pub(super) async fn execute_dbsize(&mut self) -> CommandResult {
        self.write_key_count(SlotRange::ALL).await
    }

    pub(super) async fn execute_countkeysinslot(&mut self, slot: &[u8]) -> CommandResult {
        let slot = parse_slot(slot)?.ok_or("Invalid slot")?;
        self.write_key_count(SlotRange::new(slot, slot)).await
    }

    pub(super) async fn execute_keys(&mut self, pattern: &[u8]) -> CommandResult {
        check_glob(pattern)?;
        let slots = find_pattern_slots(pattern);
        let command =
            if slots == SlotRange::ALL { KeyspaceCommand::Keys } else { KeyspaceCommand::SlotKeys };
        self.write_keys(Some(command), slots, pattern, usize::MAX).await
    }

    pub(super) async fn execute_getkeysinslot(
        &mut self,
        slot: &[u8],
        count: &[u8],
    ) -> CommandResult {
        let operands = parse_slot(slot)?.zip(usize::try_from(parse_integer(count)?).ok());
        let (slot, count) = operands.ok_or("Invalid slot or number of keys")?;
        self.write_keys(None, SlotRange::new(slot, slot), b"*", count).await
    }

    pub(super) async fn execute_randomkey(&mut self) -> CommandResult {
        let (node, mut traversal) = (self.node, self.begin_traversal());
        let owned = OwnedSlots::collect(node, SlotRange::ALL);
        let slots = node.slots.empty_slots.iter_others_from_random(rand::random());
        // Only a visit shows whether a standby's empty slot is incomplete.
        let is_standby = node.metadata.standby.get_following_role_id().is_some();
        let slots = slots.chain(SlotRange::ALL.iter().take_while(|_| is_standby));
        let slots =
            slots.filter(|&slot| owned.contains(slot)).map(|slot| SlotRange::new(slot, slot));
        let (mut key, random) = (None, rand::random());
        let step = &mut |_, execution: &mut Execution| {
            key = match execution
                .with_read_transaction(|transaction| transaction.get_random_key(random))
            {
                Ok(key) => key,
                Err(missing) => return Visit::ReadNames(vec![missing], Retention::Names),
            };
            if key.is_some() { Visit::Stop } else { Visit::NextSlot }
        };
        let result = Box::pin(self.visit_each(
            slots,
            Access::Read,
            Self::try_skip_empty_slots,
            step,
            &mut traversal,
        ))
        .await;
        self.finish_traversal(traversal, Access::Read, result).await?;
        self.reply.write_optional_bulk(key);
        Ok(())
    }

    pub(super) async fn execute_flushall(&mut self, options: &[&[u8]]) -> CommandResult {
        match options {
            [] => {}
            [mode] if matches!(&*parse_keyword(mode), "sync" | "async") => {}
            _ => return Err(CommandError::Syntax),
        }
        if self.node.metadata.standby.get_role_id().is_some() {
            return Err(make_write_error());
        }
        match self.origin {
            Origin::Client => self.flush_slots(Some(KeyspaceCommand::Flush), None).await?,
            Origin::Transaction | Origin::Script => self.defer_flush(),
        }
        self.reply.write_ok();
        Ok(())
    }

    pub(super) async fn flush_slots(
        &mut self,
        command: Option<KeyspaceCommand>,
        excluded_slot: Option<Slot>,
    ) -> CommandResult {
        let step = |_, execution: &mut Execution| {
            execution.clear_slot();
            Visit::NextSlot
        };
        let skip = |_: &Self, slots: SlotRange, _: &mut _| {
            (Some(slots.first) == excluded_slot).then(|| SlotRange::new(slots.first, slots.first))
        };
        let result =
            Box::pin(self.visit_slots(command, SlotRange::ALL, Access::Modify, skip, step)).await;
        self.execution.invalidates_all_caches = true;
        if self.node.metadata.standby.get_role_id().is_some() {
            let message = "The cluster was demoted during the flush, which may have skipped slots";
            return Err(CommandError::UnknownOutcome(message.into()));
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_literal_key_or_hash_tag_restricts_a_pattern_to_one_slot() {
        let slot = hash_slot(b"a");
        for pattern in ["a", "{a}*", "x{a}y?"] {
            assert_eq!(find_pattern_slots(pattern.as_bytes()), SlotRange::new(slot, slot));
        }
        for pattern in ["*", "a*", "*{a}", "{a*}", "{}{a}*", "\\{a}"] {
            assert_eq!(find_pattern_slots(pattern.as_bytes()), SlotRange::ALL, "{pattern}");
        }
    }
}
