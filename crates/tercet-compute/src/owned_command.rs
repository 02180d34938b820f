//! A command that outlives the turn that read it.

use std::sync::Arc;

use smallvec::SmallVec;
use tercet_commands::CommandSpec;
use tercet_log::Slot;
use tercet_resp::Arguments;

use crate::deallocator::Deallocator;

/// A connection's input that is too large to copy or to free on an event loop.
pub(crate) struct SharedInput {
    pub bytes: Vec<u8>,
    pub deallocator: &'static Deallocator,
}

impl Drop for SharedInput {
    fn drop(&mut self) {
        if self.bytes.capacity() > 0 {
            self.deallocator.drop_in_background(std::mem::take(&mut self.bytes));
        }
    }
}

#[derive(Clone)]
enum Storage {
    Copied(Vec<u8>),
    Shared(Arc<SharedInput>),
}

/// An argument's distance from the end of the previous one, and its length.
type Span = (u32, u32);

#[derive(Clone)]
pub(crate) struct OwnedCommand {
    pub spec: &'static CommandSpec,
    pub slot: Option<Slot>,
    storage: Storage,
    spans: SmallVec<[Span; 6]>,
}

impl OwnedCommand {
    pub fn new(spec: &'static CommandSpec, slot: Option<Slot>, arguments: &[&[u8]]) -> Self {
        let get_span = |argument: &&[u8]| {
            (0, u32::try_from(argument.len()).expect("the parser limits argument lengths"))
        };
        let spans = arguments.iter().map(get_span).collect();
        Self { spec, slot, storage: Storage::Copied(arguments.concat()), spans }
    }

    /// Like [`Self::new`], but copies nothing if `arguments` extend over most of `input`.
    #[inline]
    pub fn from_input(
        spec: &'static CommandSpec,
        slot: Option<Slot>,
        arguments: &[&[u8]],
        input: Option<&Arc<SharedInput>>,
    ) -> Self {
        match input.and_then(|input| Some((input, find_spans(&input.bytes, arguments)?))) {
            Some((input, spans)) => {
                Self { spec, slot, storage: Storage::Shared(input.clone()), spans }
            }
            None => Self::new(spec, slot, arguments),
        }
    }

    pub fn get_shared_input(&self) -> Option<Arc<SharedInput>> {
        match &self.storage {
            Storage::Copied(_) => None,
            Storage::Shared(input) => Some(input.clone()),
        }
    }

    fn get_bytes(&self) -> &[u8] {
        match &self.storage {
            Storage::Copied(bytes) => bytes,
            Storage::Shared(input) => &input.bytes,
        }
    }

    pub fn get_arguments(&self) -> Arguments<'_> {
        let mut remaining = self.get_bytes();
        let take_argument = |&(gap, length): &Span| {
            let argument;
            (argument, remaining) = remaining[gap as usize..].split_at(length as usize);
            argument
        };
        self.spans.iter().map(take_argument).collect()
    }

    pub fn count_arguments(&self) -> usize {
        self.spans.len()
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of::<Self>() + self.get_bytes().len() + size_of_val(&self.spans[..])
    }
}

/// Returns `None` unless `arguments` are consecutive parts of `input` that span over half of it.
fn find_spans(input: &[u8], arguments: &[&[u8]]) -> Option<SmallVec<[Span; 6]>> {
    let (start, input_end) = (input.as_ptr().addr(), input.as_ptr_range().end.addr());
    let mut end = start;
    let get_span = |argument: &&[u8]| {
        let gap = argument.as_ptr().addr().checked_sub(end)?;
        end = argument.as_ptr_range().end.addr();
        (end <= input_end).then_some((gap.try_into().ok()?, argument.len().try_into().ok()?))
    };
    let spans: SmallVec<_> = arguments.iter().map(get_span).collect::<Option<_>>()?;
    (end - arguments.first()?.as_ptr().addr() > input.len() / 2).then_some(spans)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_arguments_that_span_most_of_the_input_share_it() {
        let input = b"..SET..key..value...";
        let (name, key, value) = (&input[2..5], &input[7..10], &input[12..17]);
        assert_eq!(find_spans(input, &[name, key, value]).unwrap()[..], [(2, 3), (2, 3), (2, 5)]);
        assert_eq!(find_spans(input, &[name, key]), None);
        assert_eq!(find_spans(input, &[name, value, key]), None);
        assert_eq!(find_spans(&input[..15], &[name, key, value]), None);
        assert_eq!(find_spans(&input[3..], &[name, key, value]), None);
    }
}
