//! Six bytes for each key whose name is only in storage.
//!
//! A fingerprint holds a prefix of the key's hash and a lower bound of its next deadline. It proves
//! nothing about one key, because prefixes collide. Its absence proves that a key is absent.

use std::ops::{Range, RangeInclusive};

use tercet_buffer::round_to_size_class;

/// The leading bits of a key's hash that an evicted key keeps. Storage's filters use the same bits.
pub const FINGERPRINT_BITS: u32 = 28;
/// The bits of a key hash that a fingerprint omits.
pub(super) const SUFFIX_MASK: u64 = u64::MAX >> FINGERPRINT_BITS;
const RECORD_BYTES: usize = 6;
const STATE_BITS: u32 = RECORD_BYTES as u32 * 8 - FINGERPRINT_BITS;
const IS_KEY_DEADLINE: u64 = 1 << (STATE_BITS - 1);
const UNVERIFIED_CODE: u64 = 0;
const NO_DEADLINE_CODE: u64 = IS_KEY_DEADLINE - 1;
/// Deadlines up to three days after a chunk's base have a resolution of one second. Later ones are
/// rounded down to [`COARSE_SECONDS`], and to at most two years.
const FINE_CODE_COUNT: u64 = IS_KEY_DEADLINE / 2;
const COARSE_SECONDS: u64 = 256;
/// How far a new base precedes the earliest deadline, so that few inserts move it.
const BASE_MARGIN_SECONDS: u64 = 86_400;
const MAX_CHUNK_LENGTH: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    /// Any number of keys, with any deadlines, may have the prefix.
    Unverified,
    /// One key without any deadline.
    Persistent,
    /// One key. `deadline_s` is at most the earliest of its key and field deadlines.
    Expiring { deadline_s: u64, has_key_deadline: bool },
}

impl State {
    /// The Unix second from which the key's name must be read from storage.
    pub fn due_time_s(self) -> u64 {
        match self {
            Self::Unverified => 0,
            Self::Persistent => u64::MAX,
            Self::Expiring { deadline_s, .. } => deadline_s,
        }
    }
}

#[derive(Clone, Copy)]
struct Record([u8; RECORD_BYTES]);

impl Record {
    fn encode(key_hash: u64, state: State, base_s: u64) -> Self {
        let code = match state {
            State::Unverified => UNVERIFIED_CODE,
            State::Persistent => NO_DEADLINE_CODE,
            State::Expiring { deadline_s, has_key_deadline } => {
                let offset_s = deadline_s - base_s;
                let coarse_code = offset_s.saturating_sub(FINE_CODE_COUNT) / COARSE_SECONDS;
                (1 + offset_s.min(FINE_CODE_COUNT) + coarse_code).min(NO_DEADLINE_CODE - 1)
                    | if has_key_deadline { IS_KEY_DEADLINE } else { 0 }
            }
        };
        let bits = key_hash >> (u64::BITS - FINGERPRINT_BITS) << STATE_BITS | code;
        Self(*bits.to_le_bytes().first_chunk().expect("a record is shorter than a word"))
    }

    #[inline]
    fn to_bits(self) -> u64 {
        let mut bytes = [0; 8];
        bytes[..RECORD_BYTES].copy_from_slice(&self.0);
        u64::from_le_bytes(bytes)
    }

    /// The least key hash with this prefix.
    #[inline]
    fn first_hash(self) -> u64 {
        self.to_bits() >> STATE_BITS << (u64::BITS - FINGERPRINT_BITS)
    }

    fn decode_state(self, base_s: u64) -> State {
        match self.to_bits() & NO_DEADLINE_CODE {
            UNVERIFIED_CODE => State::Unverified,
            NO_DEADLINE_CODE => State::Persistent,
            code => State::Expiring {
                deadline_s: base_s
                    + (code - 1).min(FINE_CODE_COUNT)
                    + (code - 1).saturating_sub(FINE_CODE_COUNT) * COARSE_SECONDS,
                has_key_deadline: self.to_bits() & IS_KEY_DEADLINE != 0,
            },
        }
    }
}

/// Sums over records, which wrap so that they can be subtracted in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Totals {
    pub key_count: usize,
    pub expiring_key_count: usize,
    pub deadline_sum_s: u128,
}

impl Totals {
    fn update(&mut self, state: State, sign: isize) {
        if state != State::Unverified {
            self.key_count = self.key_count.wrapping_add_signed(sign);
        }
        if let State::Expiring { deadline_s, has_key_deadline: true } = state {
            self.expiring_key_count = self.expiring_key_count.wrapping_add_signed(sign);
            self.deadline_sum_s =
                self.deadline_sum_s.wrapping_add_signed(i128::from(deadline_s) * sign as i128);
        }
    }
}

/// Consecutive records, at least one. Records with equal prefixes are in one chunk.
struct Chunk {
    records: Vec<Record>,
    /// At most the first record's hash, and greater than all hashes of the previous chunk.
    first_hash: u64,
    /// A multiple of [`COARSE_SECONDS`], so that moving it does not round a deadline twice.
    base_s: u64,
    /// The least [`State::due_time_s`].
    due_time_s: u64,
}

impl Chunk {
    fn iter_states(&self) -> impl Iterator<Item = State> {
        self.records.iter().map(|record| record.decode_state(self.base_s))
    }

    fn find_indexes(&self, range: &RangeInclusive<u64>) -> Range<usize> {
        let first_hash = range.start() & !SUFFIX_MASK;
        self.records.partition_point(|record| record.first_hash() < first_hash)
            ..self.records.partition_point(|record| record.first_hash() <= *range.end())
    }

    /// Moves the base if that is necessary for `deadline_s`, or gives it a finer resolution.
    fn adjust_base(&mut self, deadline_s: u64, totals: &mut Totals) {
        if (self.base_s..self.base_s + FINE_CODE_COUNT).contains(&deadline_s) {
            return;
        }
        let deadlines = self.iter_states().filter(|&state| state != State::Unverified);
        let earliest_s = deadlines.map(State::due_time_s).fold(deadline_s, u64::min);
        let base_s =
            earliest_s.saturating_sub(BASE_MARGIN_SECONDS) / COARSE_SECONDS * COARSE_SECONDS;
        if base_s == self.base_s {
            return;
        }
        for record in &mut self.records {
            let state = record.decode_state(self.base_s);
            *record = Record::encode(record.first_hash(), state, base_s);
            totals.update(state, -1);
            totals.update(record.decode_state(base_s), 1);
        }
        self.base_s = base_s;
        self.update_due_time();
    }

    fn update_due_time(&mut self) {
        self.due_time_s = self.iter_states().map(State::due_time_s).min().unwrap_or(u64::MAX);
    }

    /// Keeps the allocation in the least size class that holds `length` records.
    fn fit_capacity(&mut self, length: usize) {
        let capacity = round_to_size_class(length * RECORD_BYTES) / RECORD_BYTES;
        self.records.shrink_to(capacity);
        self.records.reserve_exact(capacity - self.records.len());
    }
}

/// A multiset of fingerprints in hash order.
pub(super) struct Fingerprints {
    chunks: Vec<Chunk>,
    totals: Totals,
    record_capacity: usize,
    /// At most the least [`State::due_time_s`].
    due_time_s: u64,
}

impl Default for Fingerprints {
    fn default() -> Self {
        Self {
            chunks: Vec::new(),
            totals: Totals::default(),
            record_capacity: 0,
            due_time_s: u64::MAX,
        }
    }
}

impl Fingerprints {
    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn totals(&self) -> Totals {
        self.totals
    }

    pub fn heap_bytes(&self) -> usize {
        self.record_capacity * RECORD_BYTES + self.chunks.capacity() * size_of::<Chunk>()
    }

    /// A lower bound of the Unix second at which [`Self::find_due_range`] next finds a range.
    pub fn due_time_s(&self) -> u64 {
        self.due_time_s
    }

    fn find_chunk(&self, key_hash: u64) -> usize {
        self.chunks.partition_point(|chunk| chunk.first_hash <= key_hash).saturating_sub(1)
    }

    /// The least hash and the state of each record, from the prefix of `key_hash` on.
    pub fn iter_from(&self, key_hash: u64) -> impl Iterator<Item = (u64, State)> {
        let first_hash = key_hash & !SUFFIX_MASK;
        self.chunks[self.find_chunk(key_hash)..].iter().flat_map(move |chunk| {
            let start = chunk.records.partition_point(|record| record.first_hash() < first_hash);
            let records = chunk.records[start..].iter();
            records.map(|record| (record.first_hash(), record.decode_state(chunk.base_s)))
        })
    }

    /// The states of the records that have the prefix of `key_hash`.
    pub fn iter_matches(&self, key_hash: u64) -> impl Iterator<Item = State> {
        let matches = self.iter_from(key_hash).take_while(move |&(hash, _)| hash <= key_hash);
        matches.map(|(_, state)| state)
    }

    pub fn insert(&mut self, key_hash: u64, state: State) {
        let first_hash = key_hash & !SUFFIX_MASK;
        if self.is_empty() {
            let chunk = Chunk { records: Vec::new(), first_hash, base_s: 0, due_time_s: u64::MAX };
            self.chunks = vec![chunk];
        }
        let chunk_index = self.find_chunk(key_hash);
        let chunk = &mut self.chunks[chunk_index];
        if let State::Expiring { deadline_s, .. } = state {
            chunk.adjust_base(deadline_s, &mut self.totals);
        }
        let record = Record::encode(key_hash, state, chunk.base_s);
        let state = record.decode_state(chunk.base_s);
        self.totals.update(state, 1);
        chunk.first_hash = chunk.first_hash.min(first_hash);
        chunk.due_time_s = chunk.due_time_s.min(state.due_time_s());
        self.due_time_s = self.due_time_s.min(chunk.due_time_s);
        if chunk.records.len() == chunk.records.capacity() {
            self.record_capacity -= chunk.records.capacity();
            chunk.fit_capacity(chunk.records.len() + 1);
            self.record_capacity += chunk.records.capacity();
        }
        let index = chunk.records.partition_point(|record| record.first_hash() <= first_hash);
        chunk.records.insert(index, record);
        if chunk.records.len() > MAX_CHUNK_LENGTH {
            self.split_chunk(chunk_index);
        }
    }

    fn split_chunk(&mut self, chunk_index: usize) {
        let lower = &mut self.chunks[chunk_index];
        let first_hash = lower.records[lower.records.len() / 2].first_hash();
        let split_index = lower.find_indexes(&(first_hash..=first_hash)).start;
        if split_index == 0 {
            return;
        }
        self.record_capacity -= lower.records.capacity();
        let mut upper =
            Chunk { records: lower.records.split_off(split_index), first_hash, ..*lower };
        for chunk in [lower, &mut upper] {
            chunk.fit_capacity(chunk.records.len());
            chunk.update_due_time();
            self.record_capacity += chunk.records.capacity();
        }
        self.chunks.insert(chunk_index + 1, upper);
    }

    /// Removes the records whose prefixes overlap `range`.
    pub fn remove_range(&mut self, range: RangeInclusive<u64>) {
        if self.is_empty() {
            return;
        }
        for chunk_index in (self.find_chunk(*range.start())..=self.find_chunk(*range.end())).rev() {
            let chunk = &mut self.chunks[chunk_index];
            let mut has_removed_earliest = false;
            for record in chunk.records.drain(chunk.find_indexes(&range)) {
                let state = record.decode_state(chunk.base_s);
                self.totals.update(state, -1);
                has_removed_earliest |= state.due_time_s() == chunk.due_time_s;
            }
            if has_removed_earliest && chunk.due_time_s != u64::MAX {
                chunk.update_due_time();
            }
            self.record_capacity -= chunk.records.capacity();
            chunk.fit_capacity(chunk.records.len());
            self.record_capacity += chunk.records.capacity();
            if chunk.records.is_empty() {
                self.chunks.remove(chunk_index);
            }
        }
        if self.is_empty() {
            *self = Self::default();
        }
    }

    /// [`Self::find_due_range_from`] for all records. Finding none raises [`Self::due_time_s`].
    pub fn find_due_range(&mut self, now_s: u64, max_count: usize) -> Option<RangeInclusive<u64>> {
        if self.due_time_s > now_s {
            return None;
        }
        if self.chunks.iter().all(|chunk| chunk.due_time_s > now_s) {
            let due_times = self.chunks.iter().map(|chunk| chunk.due_time_s);
            self.due_time_s = due_times.min().unwrap_or(u64::MAX);
        }
        self.find_due_range_from(0, now_s, max_count)
    }

    /// The range from the first record after `min_hash` that is due by the Unix second `now_s` to the
    /// last of many that follow closely. It includes at most about `max_count` records.
    pub fn find_due_range_from(
        &self,
        min_hash: u64,
        now_s: u64,
        max_count: usize,
    ) -> Option<RangeInclusive<u64>> {
        /// Reading this many other keys costs less than another request.
        const MAX_GAP_COUNT: usize = 8;
        /// Storage's filters serve only a single prefix. A range costs a read in each section.
        const MIN_RANGE_DUE_COUNT: usize = 16;
        let is_due = |state: State| state.due_time_s() <= now_s;
        let mut records = (self.chunks[self.find_chunk(min_hash)..].iter())
            .filter(|chunk| chunk.due_time_s <= now_s)
            .find_map(|chunk| {
                let records = self.iter_from(chunk.first_hash.max(min_hash));
                let (hash, _) =
                    records.take(chunk.records.len()).find(|&(_, state)| is_due(state))?;
                Some(self.iter_from(hash))
            })?;
        let (first_hash, _) = records.next()?;
        let (mut last_hash, mut gap_count, mut due_count) = (first_hash, 0, 1);
        for (hash, state) in records.take(max_count) {
            if is_due(state) {
                (last_hash, gap_count, due_count) = (hash, 0, due_count + 1);
            } else if gap_count == MAX_GAP_COUNT {
                break;
            } else {
                gap_count += 1;
            }
        }
        let last_hash = if due_count < MIN_RANGE_DUE_COUNT { first_hash } else { last_hash };
        Some(first_hash..=last_hash | SUFFIX_MASK)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const NOW_S: u64 = 1_800_000_000;

    fn draw_state(random: &mut ChaCha8Rng, max_ttl_s: u64) -> State {
        match random.random_range(0..50) {
            0 => State::Unverified,
            1..20 => State::Persistent,
            _ => State::Expiring {
                deadline_s: NOW_S + random.random_range(0..max_ttl_s),
                has_key_deadline: random.random(),
            },
        }
    }

    #[test]
    fn matches_a_sorted_multiset_and_never_postpones_a_deadline() {
        for (seed, max_ttl_s) in [(0, 3600), (1, 100 * 86_400), (2, 1 << 50)] {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            let (mut actual, mut expected) = (Fingerprints::default(), BTreeMap::new());
            for index in 0..if cfg!(miri) { 100 } else { 20_000 } {
                // Few enough prefixes for collisions.
                let hash = random.random::<u64>() & (0xffff << 48 | SUFFIX_MASK);
                if random.random_bool(0.9) {
                    let state = draw_state(&mut random, max_ttl_s);
                    actual.insert(hash, state);
                    expected.insert((hash & !SUFFIX_MASK, index), state);
                } else {
                    let last_hash = hash.saturating_add(random.random_range(0..1 << 53));
                    actual.remove_range(hash..=last_hash);
                    let removed = (hash & !SUFFIX_MASK, 0)..=(last_hash, i32::MAX);
                    expected.extract_if(removed, |_, _| true).for_each(drop);
                }
            }
            let mut totals = Totals::default();
            assert_eq!(actual.iter_from(0).count(), expected.len());
            for ((hash, state), (&(expected_hash, _), &exact)) in actual.iter_from(0).zip(&expected)
            {
                assert_eq!(hash, expected_hash);
                assert!(actual.iter_matches(hash | 1).any(|other| other == state));
                assert!((actual.due_time_s()..=exact.due_time_s()).contains(&state.due_time_s()));
                match max_ttl_s {
                    3600 => assert_eq!(state, exact),
                    ..1_000_000_000 => assert!(exact.due_time_s() - state.due_time_s() < 256),
                    _ => {}
                }
                totals.update(state, 1);
            }
            assert_eq!(actual.totals(), totals);
            while let Some(range) = actual.find_due_range(NOW_S + max_ttl_s / 50, 100) {
                actual.remove_range(range);
            }
            assert!(
                actual.iter_from(0).all(|(_, state)| state.due_time_s() > NOW_S + max_ttl_s / 50)
            );
        }
    }

    #[test]
    #[cfg_attr(miri, ignore = "slow")]
    fn takes_less_than_eight_bytes_per_key() {
        let (mut random, mut fingerprints) =
            (ChaCha8Rng::seed_from_u64(0), Fingerprints::default());
        for key_count in 1..100_000 {
            fingerprints.insert(random.random(), draw_state(&mut random, 3600));
            assert!(fingerprints.heap_bytes() < 8 * key_count + 64, "key_count {key_count}");
        }
    }
}
