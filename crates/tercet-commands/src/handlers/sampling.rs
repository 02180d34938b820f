//! Random selection for HRANDFIELD, SRANDMEMBER, SPOP and ZRANDMEMBER.

use ahash::{HashSet, HashSetExt};
use rand::seq::{IndexedRandom, SliceRandom};
use tercet_data::{HashView, MAX_PACKED_COUNT, MAX_STRING_BYTES, SetView, SortedSetView};
use tercet_resp::ReplyWriter;

use crate::arguments::{Options, parse_negatable_integer};
use crate::{CommandError, CommandResult};

/// A negative count repeats members, so without a limit a short request could exhaust memory.
const MAX_REPEATED_COUNT: u64 = 1 << 24;
const RANGE_MESSAGE: &str = "value is out of range";

/// A non-empty collection of members, each with a `Value`.
pub(super) trait Population<'a>: Copy {
    type Value: Copy;

    fn get_length(self) -> usize;
    fn iterate_entries(self) -> impl Iterator<Item = (&'a [u8], Self::Value)>;
    fn draw_entry(self) -> (&'a [u8], Self::Value);
    fn write_value(reply: &mut ReplyWriter, value: Self::Value);

    fn list_entries(self) -> Vec<(&'a [u8], Self::Value)> {
        let mut entries = Vec::with_capacity(self.get_length());
        self.iterate_entries().for_each(|entry| entries.push(entry));
        entries
    }

    /// Whether listing all entries costs less than `count` draws, each of which scans a packed value.
    fn is_listing_cheaper(self, count: usize) -> bool {
        count >= 4 && self.get_length() <= MAX_PACKED_COUNT
    }

    /// Selects up to `count` different entries uniformly.
    fn draw_distinct_entries(self, count: usize) -> Vec<(&'a [u8], Self::Value)> {
        // Rejection sampling needs few retries while `count` is a small share of the members.
        if count <= self.get_length() / 3 && !self.is_listing_cheaper(count) {
            let mut drawn_members = HashSet::with_capacity(count);
            let entries = std::iter::repeat_with(|| self.draw_entry());
            return entries.filter(|entry| drawn_members.insert(entry.0)).take(count).collect();
        }
        let mut entries = self.list_entries();
        if count >= entries.len() {
            entries
        } else {
            entries.partial_shuffle(&mut rand::rng(), count).0.to_vec()
        }
    }
}

macro_rules! implement_population {
    ($view:ident, $value:ty, $to_entry:expr, $write_value:expr) => {
        impl<'a> Population<'a> for $view<'a> {
            type Value = $value;

            fn get_length(self) -> usize {
                self.len()
            }

            fn iterate_entries(self) -> impl Iterator<Item = (&'a [u8], $value)> {
                self.iter().map($to_entry)
            }

            fn draw_entry(self) -> (&'a [u8], $value) {
                $to_entry(self.get_random(&mut rand::random::<u64>))
            }

            fn write_value(reply: &mut ReplyWriter, value: $value) {
                $write_value(reply, value)
            }
        }
    };
}

implement_population!(HashView, &'a [u8], std::convert::identity, ReplyWriter::write_bulk);
implement_population!(SetView, (), |member| (member, ()), |_, ()| ());
implement_population!(SortedSetView, f64, std::convert::identity, ReplyWriter::write_double);

/// The `[count [WITHVALUES]]` arguments.
pub(super) struct SampleRequest {
    count: Option<i64>,
    includes_values: bool,
}

impl SampleRequest {
    pub(super) fn parse(options: &[&[u8]], values_keyword: &str) -> CommandResult<Self> {
        let mut options = Options::new(options);
        let count = options.take_operand().ok().map(parse_negatable_integer).transpose()?;
        let includes_values = options.take_flag(values_keyword);
        options.expect_end()?;
        if includes_values && count.is_some_and(|count| count.abs() > i64::MAX / 2) {
            return Err(RANGE_MESSAGE.into());
        }
        Ok(Self { count, includes_values })
    }

    pub(super) fn write_sample<'a, P: Population<'a>>(
        &self,
        reply: &mut ReplyWriter,
        population: Option<P>,
    ) -> CommandResult {
        match (self.count, population) {
            (None, _) => {
                reply.write_optional_bulk(population.map(|population| population.draw_entry().0))
            }
            (Some(_), None) => reply.write_array_header(0),
            (Some(count @ 0..), Some(population)) => {
                let entries = population.draw_distinct_entries(count as usize);
                self.write_entries::<P>(reply, entries.into_iter(), usize::MAX)?;
            }
            (Some(count), Some(population)) if count.unsigned_abs() <= MAX_REPEATED_COUNT => {
                let (count, mut listed_entries) = (-count as usize, Vec::new());
                if population.is_listing_cheaper(count) {
                    listed_entries = population.list_entries();
                }
                let random = &mut rand::rng();
                let entries = (0..count).map(|_| {
                    listed_entries
                        .choose(random)
                        .copied()
                        .unwrap_or_else(|| population.draw_entry())
                });
                self.write_entries::<P>(reply, entries, MAX_STRING_BYTES)?;
            }
            _ => return Err(CommandError::Internal(RANGE_MESSAGE.into())),
        }
        Ok(())
    }

    fn write_entries<'a, P: Population<'a>>(
        &self,
        reply: &mut ReplyWriter,
        entries: impl ExactSizeIterator<Item = (&'a [u8], P::Value)>,
        max_reply_bytes: usize,
    ) -> CommandResult {
        let offset = reply.get_offset();
        let is_flat = self.includes_values && !reply.is_resp3();
        reply.write_array_header(entries.len() << u32::from(is_flat));
        for (member, value) in entries {
            if self.includes_values && !is_flat {
                reply.write_array_header(2);
            }
            reply.write_bulk(member);
            if self.includes_values {
                P::write_value(reply, value);
            }
            if reply.get_offset() - offset > max_reply_bytes {
                return Err(CommandError::Internal(RANGE_MESSAGE.into()));
            }
        }
        Ok(())
    }
}
