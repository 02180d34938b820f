//! Decodes a postcard value whose sender can have more or fewer fields at its end.

use postcard::de_flavors::{Flavor, Slice};
use serde::Deserialize;

/// An absent field takes one byte. The limit keeps a false sequence length from costing memory.
const MAX_PADDING_LENGTH: usize = 64;

/// Ignores the bytes that follow the value, and reads fields that follow the end of `input` as
/// `None`, 0, `false` or empty. So the last struct of a message can gain fields at its end.
#[inline]
pub fn decode_message<'a, T: Deserialize<'a>>(input: &'a [u8]) -> postcard::Result<T> {
    let flavor = ZeroPadded { input: Slice::new(input), padding_length: MAX_PADDING_LENGTH };
    T::deserialize(&mut postcard::Deserializer::from_flavor(flavor))
}

/// Pads single bytes only, so a truncated string or byte array remains an error.
struct ZeroPadded<'a> {
    input: Slice<'a>,
    padding_length: usize,
}

impl<'a> Flavor<'a> for ZeroPadded<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        self.input.pop().or_else(|error| {
            self.padding_length = self.padding_length.checked_sub(1).ok_or(error)?;
            Ok(0)
        })
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        self.input.size_hint()
    }

    #[inline]
    fn try_take_n(&mut self, length: usize) -> postcard::Result<&'a [u8]> {
        self.input.try_take_n(length)
    }

    fn finalize(self) -> postcard::Result<&'a [u8]> {
        self.input.finalize()
    }
}
