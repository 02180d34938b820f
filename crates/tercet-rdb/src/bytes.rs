//! The strings of a value. Most are short, and allocating each would dominate decoding.

use std::cmp::Ordering;
use std::ops::Deref;

const MAX_INLINE_BYTES: usize = 30;

#[derive(Clone, Debug)]
pub enum Bytes<'a> {
    Borrowed(&'a [u8]),
    Owned(Vec<u8>),
    Inline { length: u8, bytes: [u8; MAX_INLINE_BYTES] },
}

impl Bytes<'_> {
    /// Creates a string of `length` bytes, which `write_bytes` sets.
    #[inline]
    pub(crate) fn create(length: usize, write_bytes: impl FnOnce(&mut [u8])) -> Self {
        if length <= MAX_INLINE_BYTES {
            let mut bytes = [0; MAX_INLINE_BYTES];
            write_bytes(&mut bytes[..length]);
            Self::Inline { length: length as u8, bytes }
        } else {
            let mut bytes = vec![0; length];
            write_bytes(&mut bytes);
            Self::Owned(bytes)
        }
    }

    #[inline]
    pub(crate) fn copy_from_slice(source: &[u8]) -> Self {
        Self::create(source.len(), |bytes| bytes.copy_from_slice(source))
    }
}

impl Deref for Bytes<'_> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Borrowed(bytes) => bytes,
            Self::Owned(bytes) => bytes,
            Self::Inline { length, bytes } => &bytes[..usize::from(*length)],
        }
    }
}

impl AsRef<[u8]> for Bytes<'_> {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Default for Bytes<'_> {
    fn default() -> Self {
        Self::Borrowed(&[])
    }
}

impl<'a> From<&'a [u8]> for Bytes<'a> {
    fn from(bytes: &'a [u8]) -> Self {
        Self::Borrowed(bytes)
    }
}

impl From<Bytes<'_>> for Vec<u8> {
    fn from(bytes: Bytes<'_>) -> Self {
        match bytes {
            Bytes::Owned(bytes) => bytes,
            _ => bytes.to_vec(),
        }
    }
}

impl PartialEq for Bytes<'_> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for Bytes<'_> {}

impl PartialOrd for Bytes<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Bytes<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        (**self).cmp(other)
    }
}
