//! Redis's sketch format: `HYLL`, an encoding byte, 3 unused bytes, the cached cardinality in 8
//! little-endian bytes, and the registers.
//!
//! Dense registers are packed at 6 bits each, least significant bit first. Sparse registers are runs:
//! `00nnnnnn` and `01nnnnnn nnnnnnnn` are n + 1 zeros, and `1vvvvvnn` is n + 1 registers of v + 1.

use smallvec::SmallVec;

use super::estimator::{Histogram, REGISTER_COUNT, Registers, build_histogram};
use crate::{CommandError, CommandResult};

const ENCODING_OFFSET: usize = 4;
pub(super) const CACHE_OFFSET: usize = 8;
/// The sign bit of the cached cardinality marks it as stale.
pub(super) const STALE_FLAG_OFFSET: usize = 15;
pub(super) const STALE_FLAG: u8 = 0x80;
const HEADER_BYTES: usize = 16;
const DENSE_BYTES: usize = HEADER_BYTES + REGISTER_COUNT * 6 / 8;
/// The default of `hll-sparse-max-bytes`.
const MAX_SPARSE_BYTES: usize = 3000;
const MAX_SPARSE_VALUE: u8 = 32;
const MAX_VALUE_RUN_LENGTH: usize = 4;

const CORRUPT_SKETCH: CommandError =
    CommandError::Coded(std::borrow::Cow::Borrowed("INVALIDOBJ Corrupted HLL object detected"));

/// Consecutive registers with the same value.
#[derive(Clone, Copy)]
struct Run {
    value: u8,
    length: usize,
}

impl Run {
    /// Returns the run at the start of `bytes` and its encoded size.
    #[inline]
    fn decode(bytes: &[u8]) -> Option<(Self, usize)> {
        let (value, length, size) = match *bytes {
            [code @ 0x80..=0xff, ..] => ((code >> 2 & 0x1f) + 1, usize::from(code & 3), 1),
            [code @ ..0x40, ..] => (0, usize::from(code), 1),
            [high, low, ..] => (0, usize::from(high & 0x3f) << 8 | usize::from(low), 2),
            _ => return None,
        };
        Some((Self { value, length: length + 1 }, size))
    }

    fn encode(self) -> impl Iterator<Item = u8> {
        let [high, low] = (self.length as u16).wrapping_sub(1).to_be_bytes();
        let (bytes, size) = match (self.value, self.length) {
            (_, 0) => ([0, 0], 0),
            (0, ..=64) => ([low, 0], 1),
            (0, _) => ([0x40 | high, low], 2),
            (value, _) => ([0x80 | (value - 1) << 2 | low, 0], 1),
        };
        bytes.into_iter().take(size)
    }
}

/// The run of a sparse sketch that holds a register.
struct RunPosition {
    run: Run,
    size: usize,
    offset: usize,
    previous_offset: usize,
    /// The register's index within `run`.
    index: usize,
}

/// Returns the number of one-byte runs that `bytes` starts with, and their total length.
#[inline]
fn measure_short_runs(bytes: [u8; 8]) -> (usize, usize) {
    const LOW_BITS: u64 = 0x0101_0101_0101_0101;
    let word = u64::from_le_bytes(bytes);
    let zero_run_flags = !word >> 7 & LOW_BITS;
    let long_run_flags = word >> 6 & zero_run_flags;
    let prefix_mask = long_run_flags.wrapping_sub(1) & !long_run_flags;
    let lengths = word & prefix_mask & ((LOW_BITS * 0x03) | (zero_run_flags * 0x3c));
    // The sum can exceed 255, so the multiplication adds 16-bit lanes.
    let pair_sums = (lengths + (lengths >> 8)) & 0x00ff_00ff_00ff_00ff;
    let run_count = long_run_flags.trailing_zeros() as usize / 8;
    (run_count, run_count + (pair_sums.wrapping_mul(0x0001_0001_0001_0001) >> 48) as usize)
}

/// Returns `None` if the sparse `sketch` ends before register `index`.
fn find_run(sketch: &[u8], mut index: usize) -> Option<RunPosition> {
    let (mut previous_offset, mut offset) = (HEADER_BYTES, HEADER_BYTES);
    loop {
        if let Some(&bytes) = sketch[offset..].first_chunk()
            && let (run_count @ 1.., length) = measure_short_runs(bytes)
            && length <= index
        {
            (previous_offset, offset, index) =
                (offset + run_count - 1, offset + run_count, index - length);
        }
        let (run, size) = Run::decode(&sketch[offset..])?;
        if index < run.length {
            return Some(RunPosition { run, size, offset, previous_offset, index });
        }
        (previous_offset, offset, index) = (offset, offset + size, index - run.length);
    }
}

#[multiversion::multiversion(targets("x86_64+avx512vbmi+avx512vl", "x86_64+avx2"))]
fn merge_dense_registers(packed: &[u8], registers: &mut Registers) {
    // Unpacking a block and then merging it gives two loops that the compiler vectorizes.
    for (block, targets) in
        packed.as_chunks::<768>().0.iter().zip(registers.as_chunks_mut::<1024>().0)
    {
        let mut unpacked = [[0; 4]; 256];
        for (&[low, middle, high], values) in block.as_chunks().0.iter().zip(&mut unpacked) {
            *values = [low, low >> 6 | middle << 2, middle >> 4 | high << 4, high >> 2];
        }
        for (target, value) in targets.iter_mut().zip(unpacked.as_flattened()) {
            *target = (*target).max(value & 0x3f);
        }
    }
}

#[multiversion::multiversion(targets("x86_64+avx512vbmi+avx512vl", "x86_64+avx2"))]
fn pack_registers(registers: &Registers, packed: &mut [u8]) {
    for (&[first, second, third, fourth], target) in
        registers.as_chunks().0.iter().zip(packed.as_chunks_mut().0)
    {
        *target = [first | second << 6, second >> 2 | third << 4, third >> 4 | fourth << 2];
    }
}

/// A string with a valid header. Sparse registers are validated as they are read.
#[derive(Clone, Copy)]
pub(super) struct Sketch<B>(pub(super) B);

impl<B: AsRef<[u8]>> Sketch<B> {
    pub(super) fn parse(bytes: B) -> CommandResult<Self> {
        match (bytes.as_ref().first_chunk(), bytes.as_ref().len()) {
            (Some(b"HYLL\0"), DENSE_BYTES) | (Some(b"HYLL\x01"), HEADER_BYTES..) => Ok(Self(bytes)),
            _ => Err(CommandError::Coded(
                "WRONGTYPE Key is not a valid HyperLogLog string value.".into(),
            )),
        }
    }

    pub(super) fn is_dense(&self) -> bool {
        self.0.as_ref()[ENCODING_OFFSET] == 0
    }

    pub(super) fn get_cached_cardinality(&self) -> Option<i64> {
        let cardinality = i64::from_le_bytes(*self.0.as_ref()[CACHE_OFFSET..].first_chunk()?);
        (cardinality >= 0).then_some(cardinality)
    }

    /// Raises each of `registers` to at least this sketch's register.
    pub(super) fn merge_into(&self, registers: &mut Registers) -> CommandResult {
        if self.is_dense() {
            merge_dense_registers(&self.0.as_ref()[HEADER_BYTES..], registers);
            return Ok(());
        }
        self.visit_runs(|start, run| {
            if run.value > 0 {
                let targets = &mut registers[start..][..run.length];
                targets.iter_mut().for_each(|target| *target = run.value.max(*target));
            }
        })
    }

    pub(super) fn build_histogram(&self) -> CommandResult<Histogram> {
        if self.is_dense() {
            let mut registers = [0; REGISTER_COUNT];
            self.merge_into(&mut registers)?;
            return Ok(build_histogram(&registers));
        }
        let mut histogram = [0; _];
        self.visit_runs(|_, run| histogram[usize::from(run.value)] += run.length as u32)?;
        Ok(histogram)
    }

    /// Calls `visit` with each run of a sparse sketch and the index of its first register.
    fn visit_runs(&self, mut visit: impl FnMut(usize, Run)) -> CommandResult {
        let (mut body, mut start) = (&self.0.as_ref()[HEADER_BYTES..], 0);
        while let Some((run, size)) = Run::decode(body)
            && start + run.length <= REGISTER_COUNT
        {
            visit(start, run);
            (body, start) = (&body[size..], start + run.length);
        }
        if start == REGISTER_COUNT && body.is_empty() { Ok(()) } else { Err(CORRUPT_SKETCH) }
    }

    /// Returns the offset and bytes that raise dense register `index` to `value`, if it is lower.
    pub(super) fn plan_dense_update(&self, index: usize, value: u8) -> Option<(usize, [u8; 2])> {
        let bit_offset = HEADER_BYTES * 8 + index * 6;
        let offset = (bit_offset / 8).min(DENSE_BYTES - 2);
        let shift = bit_offset - offset * 8;
        let word = u16::from_le_bytes([self.0.as_ref()[offset], self.0.as_ref()[offset + 1]]);
        let updated_word = word & !(0x3f << shift) | u16::from(value) << shift;
        (updated_word > word).then(|| (offset, updated_word.to_le_bytes()))
    }
}

impl Sketch<Vec<u8>> {
    pub(super) fn copy_or_create(sketch: Option<Sketch<&[u8]>>) -> Self {
        const EMPTY: &[u8] = b"HYLL\x01\0\0\0\0\0\0\0\0\0\0\0\x7f\xff";
        /// Splitting a run adds at most 3 bytes, so a few updates need no reallocation.
        const SPARE_BYTES: usize = 16;
        let source = sketch.map_or(EMPTY, |sketch| sketch.0);
        let mut bytes = Vec::with_capacity(source.len() + SPARE_BYTES);
        bytes.extend_from_slice(source);
        Self(bytes)
    }

    /// Replaces all registers, switching to the dense encoding.
    pub(super) fn store_dense(&mut self, registers: &Registers) {
        self.0[ENCODING_OFFSET] = 0;
        self.0.resize(DENSE_BYTES, 0);
        pack_registers(registers, &mut self.0[HEADER_BYTES..]);
    }

    /// Raises register `index` to `value`. Returns whether it was lower.
    pub(super) fn raise_register(&mut self, index: usize, value: u8) -> CommandResult<bool> {
        if !self.is_dense() {
            if let Some(is_changed) = self.raise_sparse_register(index, value)? {
                return Ok(is_changed);
            }
            let mut registers = [0; REGISTER_COUNT];
            self.merge_into(&mut registers)?;
            self.store_dense(&registers);
        }
        let update = self.plan_dense_update(index, value);
        Ok(update
            .inspect(|(offset, bytes)| self.0[*offset..][..2].copy_from_slice(bytes))
            .is_some())
    }

    /// Returns `None` if the update needs the dense encoding.
    fn raise_sparse_register(&mut self, index: usize, value: u8) -> CommandResult<Option<bool>> {
        if value > MAX_SPARSE_VALUE {
            return Ok(None);
        }
        let RunPosition { run, size, offset, previous_offset, index } =
            find_run(&self.0, index).ok_or(CORRUPT_SKETCH)?;
        if run.value >= value {
            return Ok(Some(false));
        }
        let runs = [
            Run { length: index, ..run },
            Run { value, length: 1 },
            Run { length: run.length - index - 1, ..run },
        ];
        let replacement: SmallVec<[u8; 5]> = runs.into_iter().flat_map(Run::encode).collect();
        if replacement.len() > size && self.0.len() + replacement.len() - size > MAX_SPARSE_BYTES {
            return Ok(None);
        }
        self.0.splice(offset..offset + size, replacement);
        self.merge_adjacent_runs(previous_offset);
        Ok(Some(true))
    }

    /// Merges equal nonzero runs near `offset`. The limit of 5 steps gives the same bytes as Redis.
    fn merge_adjacent_runs(&mut self, mut offset: usize) {
        for _ in 0..5 {
            let Some((run, size)) = Run::decode(&self.0[offset..]) else { return };
            match Run::decode(&self.0[offset + size..]) {
                Some((next, _))
                    if run.value > 0
                        && run.value == next.value
                        && run.length + next.length <= MAX_VALUE_RUN_LENGTH =>
                {
                    self.0.splice(
                        offset..offset + 2,
                        Run { length: run.length + next.length, ..run }.encode(),
                    );
                }
                _ => offset += size,
            }
        }
    }
}
