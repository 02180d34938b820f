//! Read access to one version of a list.

use std::collections::VecDeque;
use std::ops::Range;

use super::{ChunkedList, End, PackedList};
use crate::entry::{Entry, Payload};
use crate::table::versions::Undo;
use crate::value::LargeValue;

#[derive(Clone, Copy)]
enum Encoding<'a> {
    Packed(PackedList<'a>),
    Large(&'a ChunkedList),
}

/// An older version of a list: `front`, then `retained` of the current list, then `back`.
struct Overlay<'a> {
    front: VecDeque<&'a [u8]>,
    retained: Range<usize>,
    back: VecDeque<&'a [u8]>,
}

impl<'a> Overlay<'a> {
    fn revert(&mut self, undo: &'a Undo) {
        match undo {
            Undo::Pop(End::Front, element) => self.front.push_front(element),
            Undo::Pop(End::Back, element) => self.back.push_back(element),
            Undo::Push(End::Front) => {
                let is_removed = self.front.pop_front().is_some() || self.retained.next().is_some();
                if !is_removed {
                    self.back.pop_front();
                }
            }
            Undo::Push(End::Back) => {
                let is_removed =
                    self.back.pop_back().is_some() || self.retained.next_back().is_some();
                if !is_removed {
                    self.front.pop_back();
                }
            }
            _ => {}
        }
    }
}

#[derive(Clone, Copy)]
pub struct ListView<'a> {
    encoding: Encoding<'a>,
    undo_log: &'a [Undo],
}

impl<'a> ListView<'a> {
    #[inline]
    pub(crate) fn new(entry: &'a Entry, undo_log: &'a [Undo]) -> Self {
        let encoding = match entry.payload() {
            Payload::Inline(bytes) => Encoding::Packed(PackedList::new(bytes)),
            Payload::Large(LargeValue::List(list)) => Encoding::Large(list),
            Payload::Large(_) => unreachable!("value is not a list"),
        };
        Self { encoding, undo_log }
    }

    #[inline]
    fn latest_length(&self) -> usize {
        match self.encoding {
            Encoding::Packed(list) => list.len(),
            Encoding::Large(list) => list.len(),
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.undo_log.iter().rfold(self.latest_length(), |length, undo| match undo {
            Undo::Push(_) => length - 1,
            Undo::Pop(..) => length + 1,
            _ => length,
        })
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn get(&self, index: usize) -> Option<&'a [u8]> {
        self.range(index..usize::MAX).next()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &'a [u8]> + ExactSizeIterator + use<'a> {
        self.range(0..usize::MAX)
    }

    /// The elements at `indexes`, which is clamped to the length.
    pub fn range(
        &self,
        indexes: Range<usize>,
    ) -> impl DoubleEndedIterator<Item = &'a [u8]> + ExactSizeIterator + use<'a> {
        let mut overlay = Overlay {
            front: VecDeque::new(),
            retained: 0..self.latest_length(),
            back: VecDeque::new(),
        };
        self.undo_log.iter().rev().for_each(|undo| overlay.revert(undo));
        let encoding = self.encoding;
        let (mut chunk, mut chunk_start) = (PackedList::default(), 0);
        (indexes.start..indexes.end.min(self.len())).map(move |index| {
            let Some(offset) = index.checked_sub(overlay.front.len()) else {
                return overlay.front[index];
            };
            let index = overlay.retained.start + offset;
            if index >= overlay.retained.end {
                return overlay.back[index - overlay.retained.end];
            }
            if index.wrapping_sub(chunk_start) >= chunk.len() {
                (chunk, chunk_start) = match encoding {
                    Encoding::Packed(list) => (list, 0),
                    Encoding::Large(list) => list.find_chunk(index),
                };
            }
            chunk.get(index - chunk_start)
        })
    }
}
