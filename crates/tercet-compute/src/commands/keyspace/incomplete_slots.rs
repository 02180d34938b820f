//! Refuses to list or count the slots that a standby is still copying.

use tercet_commands::CommandResult;
use tercet_data::LoadedSegment;
use tercet_data::effect::find_string;
use tercet_log::message::ReadTarget;
use tercet_log::{Lsn, Slot};
use tercet_resp::{format_export_marker_key, parse_complete_marker};

use super::traversal::make_read_error;
use crate::execution::Execution;
use crate::node::Node;
use crate::residency::make_read_target;
use crate::standby::make_loading_error;

/// Whether this is no standby, or `segment` itself has the marker that shows `slot` to be complete.
pub(super) fn is_segment_usable(node: &Node, slot: Slot, segment: &LoadedSegment) -> bool {
    node.metadata.standby.get_following_role_id().is_none_or(|role_id| {
        let marker = segment.find_string(format_export_marker_key(slot).as_bytes());
        marker.is_some_and(|marker| parse_complete_marker(&marker) == Some(role_id))
    })
}

/// Fails if this is a standby, and the marker in storage of `target` shows an incomplete slot.
pub(super) async fn check_stored_marker(node: &Node, target: ReadTarget) -> CommandResult {
    let Some(role_id) = node.metadata.standby.get_following_role_id() else { return Ok(()) };
    let key = format_export_marker_key(target.slot);
    let effects = node.ownership.residency.read_key_effects(target, key.clone().into()).await;
    let effects = effects.map_err(|error| make_read_error(target.slot, &error))?;
    match find_string(&effects, key.as_bytes()) {
        Some(marker) if parse_complete_marker(&marker) == Some(role_id) => Ok(()),
        _ => Err(make_loading_error(target.slot)),
    }
}

/// Fails if the slot that `execution` has locked is incomplete. `checked_lsn` is the slot's last LSN at
/// the previous read of its marker from storage.
pub(super) async fn check_locked_slot(
    node: &Node,
    execution: &mut Execution,
    checked_lsn: &mut Option<Lsn>,
) -> CommandResult {
    let (is_complete, locked) = (execution.is_slot_complete(), execution.get_locked_slot());
    let last_lsn = locked.log.last_lsn();
    match is_complete {
        Some(false) => Err(make_loading_error(locked.slot)),
        // A key that is not resident has no uncommitted write.
        None if checked_lsn.replace(last_lsn) != Some(last_lsn) => {
            locked.prepare_suspension();
            check_stored_marker(node, make_read_target(&locked.log)).await
        }
        _ => Ok(()),
    }
}
