use std::ops::{Deref, DerefMut};

use super::PAGE_SIZE;

/// A byte buffer whose address and length are multiples of [`PAGE_SIZE`], for direct I/O.
#[derive(Default)]
pub struct AlignedBuffer {
    storage: Vec<u8>,
    start: usize,
    length: usize,
}

impl AlignedBuffer {
    /// Allocates at least `length` zero bytes.
    pub fn new(length: usize) -> Self {
        let length = length.next_multiple_of(PAGE_SIZE);
        let storage = vec![0; length + PAGE_SIZE];
        let start = storage.as_ptr().addr().wrapping_neg() % PAGE_SIZE;
        Self { storage, start, length }
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.storage[self.start..][..self.length]
    }
}

impl DerefMut for AlignedBuffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.storage[self.start..][..self.length]
    }
}
