//! SCAN and CLUSTERSCAN, which stay complete while slots move.
//!
//! A node lists the slots that it has owned at any time since the client's scan may have begun.
//! It reads those that it no longer serves from storage. Their new owner may list them too.

use std::io;
use std::ops::ControlFlow;

use tercet_commands::{CommandError, CommandResult, Refusal, ScanOptions};
use tercet_data::{CURSOR_BITS, LoadedSegment, ValueType};
use tercet_log::message::{ReadClass, ReadTarget};
use tercet_log::{SLOT_COUNT, Slot, SlotRange};
use tercet_resp::{find_slot_tag, hash_slot};

use super::incomplete_slots::{check_stored_marker, is_segment_usable};
use super::key_matcher::KeyMatcher;
use super::traversal::{SCAN_BATCH_SIZE, Traversal, Visit, make_read_error};
use super::{KeyArray, find_pattern_slots, parse_slot};
use crate::clients::Origin;
use crate::commands::ServerContext;
use crate::execution::Execution;
use crate::node::Node;
use crate::replication::fetch_controller_time_ms;
use crate::residency::Retention;
use crate::scan_durations::find_earliest_start;
use crate::slot_history::read_unix_minute;
use crate::slots::Access;

const SLOT_BITS: u32 = SLOT_COUNT.ilog2();
/// JavaScript clients hold a cursor in a number, which has 53 bits. This leaves 22 days.
const MINUTE_COUNT: u32 = 1 << (f64::MANTISSA_DIGITS - SLOT_BITS - CURSOR_BITS);
const TAKEOVER_MODULUS: u32 = 4;
/// A scan must end although another node keeps failing.
const MAX_REWIND_COUNT: u8 = 3;
/// A call returns early after this many reads from storage.
const MAX_READ_COUNT: usize = 64;
const MAX_SLOTS_PER_READ: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Cursor {
    slot: Slot,
    key_hash: u64,
    /// The Unix minute of the scan's first call, lowered until it is congruent to the node's number of
    /// takeovers, modulo [`TAKEOVER_MODULUS`].
    start_minute: u32,
}

impl Cursor {
    fn decode(cursor: u64, now_minute: u32) -> Self {
        let start_minute =
            if cursor == 0 { now_minute } else { (cursor >> (SLOT_BITS + CURSOR_BITS)) as u32 };
        Self {
            slot: (cursor % SLOT_COUNT as u64) as Slot,
            key_hash: cursor >> SLOT_BITS << (u64::BITS - CURSOR_BITS),
            start_minute: now_minute
                .saturating_sub(now_minute.wrapping_sub(start_minute) % MINUTE_COUNT),
        }
    }

    /// Moves back to the first of `takeovers`, if `takeover_count` has changed since the previous call.
    /// Returns whether it has moved.
    fn rewind(&mut self, takeovers: &[SlotRange], takeover_count: u32) -> bool {
        let difference = self.start_minute.wrapping_sub(takeover_count) % TAKEOVER_MODULUS;
        self.start_minute = self.start_minute.saturating_sub(difference);
        if let Some(slot) = takeovers.iter().map(|range| range.first).min()
            && difference != 0
            && (slot, 0) < (self.slot, self.key_hash)
        {
            (self.slot, self.key_hash) = (slot, 0);
            return true;
        }
        false
    }

    /// The result precedes every key, but its encoding is not 0.
    fn move_to_start(self) -> Self {
        let mut start = Self { slot: 0, key_hash: 0, ..self };
        if start.encode() == 0 {
            start.start_minute = start.start_minute.wrapping_sub(TAKEOVER_MODULUS);
        }
        start
    }

    fn move_to_end(self) -> Self {
        Self { slot: SlotRange::ALL.last, key_hash: u64::MAX, ..self }
    }

    fn encode(self) -> u64 {
        let minute = u64::from(self.start_minute % MINUTE_COUNT);
        let position = minute << CURSOR_BITS | self.key_hash >> (u64::BITS - CURSOR_BITS);
        position << SLOT_BITS | u64::from(self.slot)
    }
}

/// Returns the key hash in a cursor of CLUSTERSCAN.
fn parse_key_hash(cursor: &[u8]) -> Option<u64> {
    let (_, digits) = str::from_utf8(cursor).ok()?.strip_prefix("0-{")?.split_once("}-")?;
    digits.parse().ok()
}

/// The progress of one call.
struct ScanCall<'a> {
    options: ScanOptions<'a>,
    /// Every key before it has been listed.
    cursor: Cursor,
    remaining_count: usize,
    read_count: usize,
    rewind_count: u8,
    keys: KeyArray,
    matcher: KeyMatcher,
}

impl<'a> ScanCall<'a> {
    fn new(options: ScanOptions<'a>, cursor: Cursor) -> Self {
        let (keys, matcher) = Default::default();
        Self {
            options,
            cursor,
            remaining_count: options.count,
            read_count: 0,
            rewind_count: 0,
            keys,
            matcher,
        }
    }

    fn is_finished(&self) -> bool {
        self.remaining_count == 0 || self.read_count >= MAX_READ_COUNT
    }

    fn add_key(&mut self, key: &[u8], value_type: ValueType) {
        self.remaining_count = self.remaining_count.saturating_sub(1);
        if self.options.matches_type(value_type)
            && self.options.pattern.is_none_or(|pattern| self.matcher.check_key(pattern, key))
        {
            self.keys.push(key);
        }
    }

    /// `next_hash` is 0 at the end of `slot`.
    fn advance_cursor(&mut self, slot: Slot, next_hash: u64) {
        (self.cursor.slot, self.cursor.key_hash) = (slot + Slot::from(next_hash == 0), next_hash);
    }

    fn scan_table(&mut self, slot: Slot, execution: &mut Execution) -> Visit {
        let old_remaining_count = self.remaining_count;
        let (key_hash, count) = (self.cursor.key_hash, self.remaining_count.min(SCAN_BATCH_SIZE));
        let result = execution.with_read_transaction(|transaction| {
            transaction.scan(key_hash, count, |key, value_type| self.add_key(key, value_type))
        });
        if let Some(future) = self.matcher.finish_batch() {
            self.keys.discard_batch();
            self.remaining_count = old_remaining_count;
            return Visit::Await(future);
        }
        if let Err(bytes) = self.keys.finish_batch() {
            self.remaining_count = old_remaining_count;
            return Visit::ReserveMemory(bytes);
        }
        match result {
            Ok(next_hash) => {
                self.advance_cursor(slot, next_hash);
                if next_hash == 0 || self.is_finished() {
                    Visit::NextSlot
                } else {
                    Visit::RepeatSlot
                }
            }
            Err(missing) => {
                self.read_count += 1;
                Visit::ReadNames(vec![missing], Retention::Names)
            }
        }
    }

    /// [`Self::scan_targets`] for the slots of other nodes.
    async fn scan_storage(&mut self, node: &Node, slots: &[Slot]) -> CommandResult<Option<usize>> {
        let convert_error = |error| make_read_error(slots[0], &error);
        let find_targets = |slots| node.ownership.residency.find_foreign_targets(slots);
        let targets = find_targets(slots).await.map_err(convert_error)?;
        let (first_target, cursor) = (targets[0], self.cursor);
        if cursor.key_hash == 0 || node.metadata.standby.get_following_role_id().is_none() {
            let is_usable = |slot, segment: &_| is_segment_usable(node, slot, segment);
            let result =
                self.scan_targets(node, targets, is_usable).await.map_err(convert_error)?;
            if result.is_some() || self.cursor != cursor {
                return Ok(result);
            }
        }
        // The marker needs reads of its own, and a standby's copy can begin or end between them.
        check_stored_marker(node, first_target).await?;
        let result = self
            .scan_targets(node, vec![first_target], |_, _| true)
            .await
            .map_err(convert_error)?;
        check_stored_marker(node, find_targets(&slots[..1]).await.map_err(convert_error)?[0])
            .await?;
        Ok(result)
    }

    /// Lists the first keys of `targets`, which share their replicas and start at the cursor, while their
    /// segments are usable. If it stops for lack of memory, returns the size to reserve.
    async fn scan_targets(
        &mut self,
        node: &Node,
        targets: Vec<ReadTarget>,
        is_usable: impl Fn(Slot, &LoadedSegment) -> bool,
    ) -> io::Result<Option<usize>> {
        let residency = &node.ownership.residency;
        let segments = residency
            .read_segments(targets.clone(), self.cursor.key_hash..=u64::MAX, ReadClass::Demand)
            .await?;
        self.read_count += 1;
        let max_clock_ms = node.metadata.get_current().settings.max_clock_ms;
        let now_ms = match residency.read_expiry_time_ms(targets[0].slot) {
            0 => (fetch_controller_time_ms(&node.network, &node.controller.get_topology()).await)
                .ok_or_else(|| io::Error::other("the time for expiry is unknown"))?,
            now_ms => now_ms,
        };
        let now_ms = now_ms.min(max_clock_ms);
        for (target, segment) in targets.into_iter().zip(segments) {
            if !is_usable(target.slot, &segment) {
                break;
            }
            let old_remaining_count = self.remaining_count;
            let mut large_keys = Vec::new();
            for key in segment.iter_large_keys() {
                let name = residency.read_large_name(target, key).await?;
                large_keys.extend(name.get_live_type(now_ms).map(|value_type| (key, value_type)));
            }
            loop {
                (segment.iter_live_keys(now_ms).chain(large_keys.iter().copied()))
                    .for_each(|(key, value_type)| self.add_key(key, value_type));
                let Some(future) = self.matcher.finish_batch() else { break };
                self.keys.discard_batch();
                self.remaining_count = old_remaining_count;
                future.await;
            }
            if let Err(bytes) = self.keys.finish_batch() {
                self.remaining_count = old_remaining_count;
                return Ok(Some(bytes));
            }
            self.advance_cursor(target.slot, segment.hash_range().end().wrapping_add(1));
            node.slots.deallocator.drop_in_background(segment);
        }
        Ok(None)
    }
}

impl ServerContext<'_> {
    pub(in crate::commands) async fn execute_scan(
        &mut self,
        cursor: &[u8],
        options: &[&[u8]],
    ) -> CommandResult {
        let encoded_cursor = ScanOptions::parse_cursor(cursor)?;
        let cursor = Cursor::decode(encoded_cursor, read_unix_minute());
        let options = ScanOptions::parse(options, None)?;
        let slots = options.pattern.map_or(SlotRange::ALL, find_pattern_slots);
        let mut call = ScanCall::new(options, cursor);
        let mut traversal = self.begin_traversal();
        let result = Box::pin(self.scan_slots(slots, &mut call, &mut traversal)).await;
        let mut is_complete = result == Ok(ControlFlow::Continue(()));
        if is_complete && encoded_cursor == 0 && self.needs_second_call() {
            if self.session.client.get_profile().drops_failed_node_in_scan {
                // While the application consumes first pages, a node can leave redis-py's map.
                // `scan_iter` then raises KeyError if that node has returned a cursor.
                (call.cursor, call.keys) = (call.cursor.move_to_start(), KeyArray::default());
            } else {
                call.cursor = call.cursor.move_to_end();
            }
            is_complete = false;
        }
        self.finish_traversal(traversal, Access::Read, result.map(drop)).await?;
        self.node.slot_history.record_cursor(call.cursor.encode(), call.rewind_count);
        self.reply.write_array_header(2);
        self.reply.write_bulk_integer(if is_complete { 0 } else { call.cursor.encode() });
        self.write_key_array(call.keys).await;
        Ok(())
    }

    /// A cursor has the form `0-{TAG}-KEY_HASH`, so a client that routes it like a key reaches the owner
    /// of its slot. Any other node reads that slot from storage.
    pub(in crate::commands) async fn execute_clusterscan(
        &mut self,
        cursor: &[u8],
        options: &[&[u8]],
    ) -> CommandResult {
        let is_slot_option =
            |pair: &&[&[u8]]| pair[0].eq_ignore_ascii_case(b"slot") && pair.len() == 2;
        let (slot_options, options): (Vec<_>, Vec<_>) = options.chunks(2).partition(is_slot_option);
        let options = options.concat();
        let options = ScanOptions::parse(&options, None)?;
        let mut slots = options.pattern.map_or(SlotRange::ALL, find_pattern_slots);
        for pair in slot_options {
            let slot = parse_slot(pair[1])?.ok_or("Invalid or out of range slot")?;
            (slots.first, slots.last) = (slots.first.max(slot), slots.last.min(slot));
        }
        let (slot, key_hash) = match cursor {
            b"0" => (0, 0),
            _ => (hash_slot(cursor), parse_key_hash(cursor).ok_or("Invalid cursor")?),
        };
        let (slot, key_hash) = (slot, key_hash).max((slots.first, 0));
        let mut call = ScanCall::new(options, Cursor { slot, key_hash, start_minute: 0 });
        let (node, mut traversal) = (self.node, self.begin_traversal());
        let is_served = node.slots.is_served(slot);
        // The first call can reach any node, so it only names the slot unless it has reached the owner.
        let is_in_run = |slot: &Slot| {
            *slot <= slots.last
                && node.slots.is_served(*slot) == is_served
                && (is_served || cursor != b"0")
        };
        let end_slot = (slot..).find(|slot| !is_in_run(slot)).unwrap_or(slot);
        let result =
            Box::pin(self.scan_selected_slots(|first| first..end_slot, &mut call, &mut traversal))
                .await;
        if result == Ok(ControlFlow::Continue(())) && end_slot > slot {
            (call.cursor.slot, call.cursor.key_hash) = (end_slot, 0);
        }
        self.finish_traversal(traversal, Access::Read, result.map(drop)).await?;
        self.reply.write_array_header(2);
        self.reply.write_bulk(match call.cursor {
            Cursor { slot, .. } if slot > slots.last => "0".to_owned(),
            Cursor { slot, key_hash, .. } => format!("0-{{{}}}-{key_hash}", find_slot_tag(slot)),
        });
        self.write_key_array(call.keys).await;
        Ok(())
    }

    /// A client may drop a failed node during its first round of calls, and keep the other nodes'
    /// replies. Only a later call can list the slots that this node has taken over by then.
    fn needs_second_call(&self) -> bool {
        self.origin == Origin::Client && self.node.has_peer_with_slots()
    }

    /// Breaks if some of `slots` remain for another call.
    async fn scan_slots(
        &mut self,
        slots: SlotRange,
        call: &mut ScanCall<'_>,
        traversal: &mut Traversal,
    ) -> CommandResult<ControlFlow<()>> {
        let node = self.node;
        let since_minute =
            find_earliest_start(&node.controller.get_topology(), call.cursor.start_minute);
        // A client may drop a failed node from its list, and continue on the others.
        let (takeovers, takeover_count) =
            &node.slot_history.list_takeovers_since(call.cursor.start_minute);
        // Another node's count says nothing, and a scan that alternates between nodes must end.
        let rewind_count = node.slot_history.find_rewind_count(call.cursor.encode());
        // An invented cursor has an arbitrary start.
        if rewind_count.is_some() {
            node.scan_durations.record_call(call.cursor.start_minute, read_unix_minute());
        }
        let may_rewind = rewind_count.is_some_and(|count| count < MAX_REWIND_COUNT);
        let has_moved =
            call.cursor.rewind(if may_rewind { takeovers } else { &[] }, *takeover_count);
        call.rewind_count = rewind_count.unwrap_or(0) + u8::from(has_moved);
        let iter_slots_from = move |first: Slot| {
            let slots = SlotRange { first: first.max(slots.first), ..slots };
            slots.iter().filter(move |&slot| {
                node.slot_history.was_owned_since(slot, since_minute)
                    || node.slots.is_served(slot)
                    || takeovers.iter().any(|range| range.contains(slot))
            })
        };
        self.scan_selected_slots(iter_slots_from, call, traversal).await
    }

    /// `iter_slots_from` returns the slots to list, from its argument on. Breaks if some remain.
    async fn scan_selected_slots<I: Iterator<Item = Slot> + Clone>(
        &mut self,
        iter_slots_from: impl Fn(Slot) -> I,
        call: &mut ScanCall<'_>,
        traversal: &mut Traversal,
    ) -> CommandResult<ControlFlow<()>> {
        let node = self.node;
        let mut slots = iter_slots_from(call.cursor.slot);
        while let Some(slot) = slots.next() {
            let later_slots = SlotRange { first: slot, ..SlotRange::ALL };
            if let Some(empty_slots) = self.try_skip_empty_slots(later_slots, traversal) {
                slots = iter_slots_from(empty_slots.last + 1);
                continue;
            }
            while call.cursor.slot <= slot && !self.is_flush_pending(slot) {
                if call.cursor.slot < slot {
                    call.cursor = Cursor { slot, key_hash: 0, ..call.cursor };
                }
                if call.is_finished() {
                    return Ok(ControlFlow::Break(()));
                }
                if node.slots.is_served(slot) {
                    let step =
                        &mut |slot, execution: &mut Execution| call.scan_table(slot, execution);
                    match self.visit_slot(slot, Access::Read, step, traversal).await {
                        Ok(_) => continue,
                        Err(CommandError::Refused(
                            Refusal::Moved { .. }
                            | Refusal::NoOwner { .. }
                            | Refusal::Interrupted(_),
                        )) if !node.slots.is_served(slot) => {}
                        Err(error) => return Err(error),
                    }
                }
                let topology = node.controller.get_topology();
                let get_replicas = |slot| Some(topology.slots.get(slot)?.replicas);
                let slot_count = if call.cursor.key_hash == 0 { MAX_SLOTS_PER_READ } else { 1 };
                let next_slots =
                    iter_slots_from(slot + 1).take(slot_count - 1).take_while(|&next| {
                        !node.slots.is_served(next) && get_replicas(next) == get_replicas(slot)
                    });
                let batch = Vec::from_iter([slot].into_iter().chain(next_slots));
                if let Some(bytes) = Box::pin(call.scan_storage(node, &batch)).await? {
                    Box::pin(self.reserve_key_array(bytes)).await?;
                }
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cursor_fits_in_53_bits_and_keeps_its_start_for_weeks() {
        for start_minute in [30_000_000, 916 * MINUTE_COUNT - 1, 916 * MINUTE_COUNT] {
            for (slot, key_hash) in [(0, 1 << 40), (1, 0), (16_383, u64::MAX << 40)] {
                let cursor = Cursor { slot, key_hash, start_minute };
                assert!((1..1 << 53).contains(&cursor.encode()), "{cursor:?}");
                assert_ne!(cursor.move_to_start().encode(), 0, "{cursor:?}");
                for age_minutes in [0, 1, 21 * 24 * 60] {
                    assert_eq!(Cursor::decode(cursor.encode(), start_minute + age_minutes), cursor);
                }
            }
        }
    }
}
