//! Merges sorted sources key by key, for both reads and compaction.

use std::ops::ControlFlow;

use tercet_data::effect::{Effect, EffectClass, Opcode, Reducer};
use tercet_log::{HashRange, Slot};

use crate::error::{EngineError, Result};
use crate::fs::FileSystem;
use crate::run::Cursor;
use crate::selection::Selection;
use crate::tournament::Tournament;

pub trait MergeOutput {
    /// Returns whether to read the key. `estimated_bytes` is 0 unless the key is large.
    fn start_key(&mut self, _key: &[u8], _estimated_bytes: u64) -> bool {
        true
    }

    /// A string that padding extends beyond this length is not built.
    fn get_max_padded_length(&self) -> u64 {
        u64::MAX
    }

    /// Replaces `finish_key` for such a string, none of whose effects were added.
    fn skip_key(&mut self, _key: &[u8], _estimated_bytes: u64) {}

    /// Announces that the next effect is the current one of `cursor`, unchanged.
    #[inline]
    fn prepare_copy<F: FileSystem>(&mut self, _cursor: &mut Cursor<F>) -> Result<()> {
        Ok(())
    }

    fn add_effect(&mut self, effect: Effect<'_>);

    fn finish_key(&mut self, _key: &[u8]) {}

    /// Passes buffered output on, if there is enough. `Break` cancels the merge.
    fn drain(&mut self) -> Result<ControlFlow<()>>;
}

/// Reduces the effects of `selection` in `cursors`, which are ordered oldest first.
/// `is_complete` states that nothing is older than the cursors.
pub fn merge_cursors<F: FileSystem>(
    slot: Slot,
    cursors: &mut [Cursor<F>],
    selection: Selection<'_>,
    is_complete: bool,
    output: &mut impl MergeOutput,
) -> Result<ControlFlow<()>> {
    let mut merger = Merger {
        slot,
        heads: Tournament::new(cursors.len()),
        sources: (0..cursors.len()).collect(),
        cursors,
        is_complete,
        reducer: Reducer::new(is_complete),
        key_hash: 0,
        key: Vec::new(),
    };
    while merger.select_next_key(selection.key_range().last) {
        if merger.merge_key(selection.member_range(), output)?.is_break() {
            return Ok(ControlFlow::Break(()));
        }
        if matches!(selection, Selection::Key { .. }) {
            break;
        }
        for &index in &merger.sources {
            merger.cursors[index].skip_key(merger.key_hash, &merger.key)?;
        }
    }
    Ok(ControlFlow::Continue(()))
}

struct Merger<'a, F: FileSystem> {
    slot: Slot,
    cursors: &'a mut [Cursor<F>],
    is_complete: bool,
    reducer: Reducer,
    key_hash: u64,
    key: Vec<u8>,
    /// The indexes of the cursors that have the current key, ascending.
    sources: Vec<usize>,
    /// The next key hash of each other cursor that is not exhausted.
    heads: Tournament,
}

impl<F: FileSystem> Merger<'_, F> {
    #[inline]
    fn select_next_key(&mut self, max_key_hash: u64) -> bool {
        for index in self.sources.drain(..) {
            let head = self.cursors[index].head();
            self.heads.set_hash(index, head.map(|head| head.index_key.key_hash));
        }
        self.key_hash = self.heads.get_min_hash().min(max_key_hash);
        self.heads.take_indexes(self.key_hash, &mut self.sources);
        let get_key = |&index: &usize| self.cursors[index].effect().key;
        let Some(key) = self.sources.iter().map(get_key).min() else { return false };
        if self.sources.len() > 1 {
            let collisions = self.sources.extract_if(.., |index| get_key(index) != key);
            collisions.for_each(|index| self.heads.set_hash(index, Some(self.key_hash)));
        }
        key.clone_into(&mut self.key);
        true
    }

    #[inline]
    fn merge_key(
        &mut self,
        member_range: HashRange,
        output: &mut impl MergeOutput,
    ) -> Result<ControlFlow<()>> {
        let Self { slot, key_hash, ref key, ref mut cursors, ref mut reducer, .. } = *self;
        let convert_error = |error| EngineError::invalid_effects(slot, error);
        // In a reduced source, a replacement is the key's first effect.
        let is_replacement = |&index: &usize| {
            cursors[index]
                .head()
                .is_some_and(|head| head.opcode.class() == EffectClass::Replacement)
        };
        let sources = &self.sources[self.sources.iter().rposition(is_replacement).unwrap_or(0)..];
        let large_sizes =
            sources.iter().map(|&index| cursors[index].get_large_key_bytes(key_hash, key));
        if !output.start_key(key, large_sizes.sum()) {
            return output.drain();
        }

        // Reducing one source again would only drop deletes, and a new value is followed by none.
        let starts_with_value = is_replacement(&sources[0])
            && cursors[sources[0]].head().is_some_and(|head| head.opcode != Opcode::Delete);
        let is_reduced = sources.len() == 1
            && cursors[sources[0]].is_reduced
            && (starts_with_value || cursors[sources[0]].is_complete || !self.is_complete);
        let (mut padded_length, max_padded_length) = (0, output.get_max_padded_length());
        let mut sink = EffectSink::new(output);
        // Comparing `key` right after it was copied would stall the processor.
        let mut first_index = (sources.len() == 1).then_some(sources[0]);
        while let Some(index) =
            first_index.take().or_else(|| find_next_effect(cursors, sources, key_hash, key))
        {
            let cursor = &mut cursors[index];
            let head = cursor.head().expect("the cursor has an effect of the key");
            if head.index_key.member_hash > member_range.last {
                break;
            }
            if head.is_member_update() && head.index_key.member_hash < member_range.first {
                cursor.skip_members(key_hash, key, member_range.first)?;
                continue;
            }
            if head.opcode == Opcode::SetRange && !is_reduced {
                padded_length = padded_length.max(cursor.effect().get_padded_length());
            }
            if is_reduced {
                sink.output.prepare_copy(cursor)?;
                sink.add_effect(cursor.effect());
            } else if padded_length <= max_padded_length {
                reducer
                    .push(cursor.effect(), index as u64, &mut |effect| sink.add_effect(effect))
                    .map_err(convert_error)?;
            }
            if sink.is_stopped() {
                return sink.result;
            }
            cursor.advance()?;
        }
        if padded_length > max_padded_length {
            *reducer = Reducer::new(self.is_complete);
            output.skip_key(key, padded_length);
            return output.drain();
        }
        if !is_reduced {
            reducer.finish(&mut |effect| sink.add_effect(effect)).map_err(convert_error)?;
        }
        if sink.is_stopped() {
            return sink.result;
        }
        output.finish_key(key);
        output.drain()
    }
}

/// Drains `output` after each effect, because the reducer emits a whole value in one call.
pub struct EffectSink<'a, O> {
    output: &'a mut O,
    pub result: Result<ControlFlow<()>>,
}

impl<'a, O: MergeOutput> EffectSink<'a, O> {
    pub fn new(output: &'a mut O) -> Self {
        Self { output, result: Ok(ControlFlow::Continue(())) }
    }

    #[inline]
    pub fn add_effect(&mut self, effect: Effect<'_>) {
        if !self.is_stopped() {
            self.output.add_effect(effect);
            match self.output.drain() {
                Ok(ControlFlow::Continue(())) => {}
                result => self.result = result,
            }
        }
    }

    #[inline]
    fn is_stopped(&self) -> bool {
        !matches!(self.result, Ok(ControlFlow::Continue(())))
    }
}

/// The source with the key's next effect in sort order, and the oldest of those that tie.
#[inline]
fn find_next_effect<F: FileSystem>(
    cursors: &[Cursor<F>],
    sources: &[usize],
    key_hash: u64,
    key: &[u8],
) -> Option<usize> {
    let mut next: Option<(usize, u64)> = None;
    for &index in sources {
        let Some(head) = cursors[index].head() else { continue };
        let member_hash = head.index_key.member_hash;
        let precedes_next = next.is_none_or(|(next_index, next_hash)| {
            member_hash < next_hash
                || (member_hash == next_hash
                    && cursors[index].effect().member < cursors[next_index].effect().member)
        });
        if precedes_next && cursors[index].get_head_of_key(key_hash, key).is_some() {
            next = Some((index, member_hash));
            if !head.is_member_update() {
                break;
            }
        }
    }
    next.map(|(index, _)| index)
}
