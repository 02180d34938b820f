//! The limit on the work and the temporary memory of one command on one document.

use crate::path::Patterns;
use crate::{JsonError, Result};

const BASE_STEP_COUNT: usize = 16 << 10;
const STEPS_PER_DOCUMENT_BYTE: usize = 4;
pub(crate) const MAX_STEP_COUNT: usize = 32 << 20;
const BYTES_PER_STEP: usize = 16;

/// Counts steps of about 10 ns: the visit of a value, a comparison, or 16 bytes of output.
pub struct Budget {
    remaining_count: usize,
    /// For matches and text.
    spare_bytes: usize,
    pub(crate) patterns: Patterns,
}

impl Budget {
    pub const MAX: Self = Self {
        remaining_count: MAX_STEP_COUNT,
        spare_bytes: usize::MAX,
        patterns: Patterns::EMPTY,
    };

    /// `input_bytes` is the size of the packed document and of the command's arguments.
    pub fn new(input_bytes: usize) -> Self {
        let count = BASE_STEP_COUNT + STEPS_PER_DOCUMENT_BYTE * input_bytes;
        Self {
            remaining_count: count.min(MAX_STEP_COUNT),
            spare_bytes: usize::MAX,
            patterns: Patterns::EMPTY,
        }
    }

    pub fn with_memory_limit(self, spare_bytes: usize) -> Self {
        Self { spare_bytes, ..self }
    }

    /// Continues with the regular expressions that the command has compiled for another document.
    pub fn with_patterns_of(self, previous: &mut Self) -> Self {
        Self { patterns: std::mem::take(&mut previous.patterns), ..self }
    }

    pub(crate) fn get_spare_bytes(&self) -> usize {
        self.spare_bytes
    }

    #[inline]
    pub(crate) fn charge_memory(&mut self, byte_count: usize) -> Result<()> {
        let Some(spare_bytes) = self.spare_bytes.checked_sub(byte_count) else {
            return Err(JsonError::OutOfMemory);
        };
        self.spare_bytes = spare_bytes;
        Ok(())
    }

    pub fn get_remaining_steps(&self) -> usize {
        self.remaining_count
    }

    #[inline]
    pub fn charge_steps(&mut self, count: usize) -> Result<()> {
        let Some(remaining_count) = self.remaining_count.checked_sub(count) else {
            return Err(JsonError::TooCostly("it visits or returns the document too many times"));
        };
        self.remaining_count = remaining_count;
        Ok(())
    }

    /// Charges one step, and the copying or comparison of `byte_count` bytes.
    #[inline]
    pub fn charge_bytes(&mut self, byte_count: usize) -> Result<()> {
        self.charge_steps(1 + byte_count / BYTES_PER_STEP)
    }

    pub(crate) fn get_remaining_bytes(&self) -> usize {
        self.remaining_count * BYTES_PER_STEP
    }
}
