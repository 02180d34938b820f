//! When the libraries, the users or the settings last changed.
//!
//! The times are a suffix of the stored value, so a backup that misses a change can still date it.

const TIME_COUNT: usize = 16;
const MAGIC: [u8; 8] = *b"\xffTRCT\xfe\x00\x01";
/// Little-endian: the times, the change count and [`MAGIC`], of 8 bytes each.
const SUFFIX_LENGTH: usize = 8 * (TIME_COUNT + 2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChangeTimes {
    /// The latest first. 0 is unknown.
    pub times_ms: [u64; TIME_COUNT],
    /// 0 for a value without the suffix.
    pub change_count: u64,
}

impl ChangeTimes {
    /// Returns `stored_value` without its suffix, and the suffix.
    pub fn split_value(stored_value: &[u8]) -> (&[u8], Self) {
        let parts = stored_value.split_last_chunk::<SUFFIX_LENGTH>();
        let Some((value, suffix)) = parts.filter(|(_, suffix)| suffix.ends_with(&MAGIC)) else {
            return (stored_value, Self::default());
        };
        let read_word = |index: usize| u64::from_le_bytes(suffix.as_chunks().0[index]);
        (
            value,
            Self { times_ms: std::array::from_fn(read_word), change_count: read_word(TIME_COUNT) },
        )
    }

    /// Appends the suffix to `value`, which at `time_ms` replaces the one that had these times.
    pub fn append_suffix(self, value: &mut Vec<u8>, time_ms: u64) {
        let times_ms = [time_ms].into_iter().chain(self.times_ms).take(TIME_COUNT);
        value.extend(times_ms.chain([self.change_count + 1]).flat_map(u64::to_le_bytes));
        value.extend(MAGIC);
    }
}
