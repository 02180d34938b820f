//! Cancels pushes against pops without knowing the list's contents, so that the effects of a
//! queue shrink in every run and not only in a checkpoint.

use std::collections::VecDeque;

use super::apply::get_list_end;
use super::{Effect, EffectEncoder, Opcode};
use crate::{End, varint};

/// The net result of pushes and pops on an unknown original list. Arrays are indexed by `End`.
#[derive(Default)]
pub(super) struct ListDeltas<'a> {
    /// Elements pushed at each end and not popped, oldest first.
    pushed: [VecDeque<&'a [u8]>; 2],
    /// Original elements popped from each end.
    popped_counts: [usize; 2],
    /// Original elements that remain. Known after the first pop, which records the length.
    retained_count: usize,
}

impl<'a> ListDeltas<'a> {
    /// Adds a push or pop effect. Returns `None` if it is malformed.
    pub fn add(&mut self, Effect { opcode, mut body, .. }: Effect<'a>) -> Option<()> {
        let end = get_list_end(opcode) as usize;
        let [near, far] = self.pushed.get_disjoint_mut([end, 1 - end]).ok()?;
        if matches!(opcode, Opcode::PushFront | Opcode::PushBack) {
            while !body.is_empty() {
                near.push_back(varint::read_bytes(&mut body)?);
            }
            return Some(());
        }
        let count = varint::read_usize(&mut body)?;
        let length = count.checked_add(varint::read_usize(&mut body)?)?;
        let original_count = length.checked_sub(near.len() + far.len())?;
        let near_count = count.min(near.len());
        let popped_count = (count - near_count).min(original_count);
        near.truncate(near.len() - near_count);
        far.drain(..count - near_count - popped_count);
        self.popped_counts[end] = self.popped_counts[end].checked_add(popped_count)?;
        self.retained_count = original_count - popped_count;
        Some(())
    }

    /// Encodes the net result and resets `self`.
    pub fn flush(&mut self, encoder: &mut EffectEncoder<'_>) {
        let Self { pushed, popped_counts: [front_count, back_count], retained_count } =
            std::mem::take(self);
        if front_count > 0 {
            encoder.pop_elements(
                End::Front,
                front_count,
                retained_count.saturating_add(back_count),
            );
        }
        if back_count > 0 {
            encoder.pop_elements(End::Back, back_count, retained_count);
        }
        for (end, elements) in [End::Front, End::Back].into_iter().zip(pushed) {
            encoder.push_elements(end, elements);
        }
    }
}
