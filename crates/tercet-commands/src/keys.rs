//! Extraction of a command's keys and slot from its arguments.

use std::ops::Range;

use tercet_resp::{hash_slot, parse_integer};

use crate::arguments::check_length;
use crate::handlers::exec_conditions::{Condition, parse_conditions};
use crate::{CommandError, CommandResult, CommandSpec, KeyFlags};

pub const MAX_COLLECTION_KEY_BYTES: usize = 4096;

/// Where a group of keys is in the arguments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum KeyLocator {
    Index(usize),
    /// From `first` to `last` inclusive, where -1 is the last argument.
    Range {
        first: usize,
        last: isize,
        step: usize,
    },
    /// A key count at this index, followed by the keys.
    Counted(usize),
    /// A pair count at this index, followed by the keys, each with its value.
    CountedPairs(usize),
    /// The argument after the last occurrence of a keyword at or after this index.
    AfterKeyword(&'static str, usize),
    /// The first half of the arguments after `STREAMS`, which is at or after this index.
    Streams(usize),
    /// The `STORE` argument of SORT.
    SortDestination,
    /// The keys that SORT derives from `BY` and `GET` patterns, which it does not declare.
    SortPatterns,
    /// Argument 3 of MIGRATE or, if that is empty, the arguments after `KEYS`.
    Migrate,
    /// The key of each condition of EXEC.
    Conditions,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct KeySpec {
    pub(crate) locator: KeyLocator,
    pub(crate) flags: KeyFlags,
}

impl KeyLocator {
    /// Returns no index if `arguments` is malformed, which the handler reports.
    fn find_indexes(self, arguments: &[&[u8]]) -> impl Iterator<Item = usize> {
        let range = self.find_range(arguments).filter(|range| range.end <= arguments.len());
        let mut range = range.unwrap_or_default();
        std::iter::from_fn(move || {
            let index = range.next()?;
            range.start += match self {
                Self::Range { step, .. } => step - 1,
                Self::CountedPairs(_) => 1,
                Self::Conditions => Condition::parse(&arguments[index - 1..])?.count_words() - 1,
                _ => 0,
            };
            Some(index)
        })
    }

    fn find_range(self, arguments: &[&[u8]]) -> Option<Range<usize>> {
        let (first, count) = match self {
            Self::Index(index) => (index, 1),
            Self::Range { first, last: last @ 0.., .. } => return Some(first..last as usize + 1),
            Self::Range { first, last, .. } => {
                return Some(first..arguments.len().checked_add_signed(last + 1)?);
            }
            Self::Counted(index) => {
                (index + 1, parse_integer(arguments.get(index)?)?.try_into().ok()?)
            }
            Self::CountedPairs(index) => {
                (index + 1, parse_integer(arguments.get(index)?)?.checked_mul(2)?.try_into().ok()?)
            }
            Self::AfterKeyword(keyword, start) => {
                let operand_counts = [("STORE", 1), ("STOREDIST", 1), ("COUNT", 1)];
                (find_option(arguments, start, keyword, &operand_counts).last()? + 1, 1)
            }
            Self::Streams(_) => {
                let operand_counts = [("BLOCK", 1), ("CLAIM", 1), ("COUNT", 1), ("GROUP", 2)];
                let first = find_option(arguments, 1, "STREAMS", &operand_counts).next()? + 1;
                let remaining_count = arguments.len() - first;
                (first, remaining_count.is_multiple_of(2).then_some(remaining_count / 2)?)
            }
            Self::SortDestination => {
                let operand_counts = [("STORE", 1), ("LIMIT", 2), ("GET", 1), ("BY", 1)];
                (find_option(arguments, 2, "STORE", &operand_counts).last()? + 1, 1)
            }
            Self::SortPatterns => return None,
            Self::Conditions => return parse_conditions(arguments).map(|_| 2..arguments.len()),
            Self::Migrate if !arguments[3].is_empty() => (3, 1),
            Self::Migrate => {
                let index =
                    find_option(arguments, 6, "KEYS", &[("AUTH", 1), ("AUTH2", 2)]).next()?;
                return Some(index + 1..arguments.len());
            }
        };
        Some(first..first + count)
    }
}

/// Yields each index of `keyword` that has an operand and is not itself the operand of an option.
fn find_option<'a>(
    arguments: &'a [&[u8]],
    start: usize,
    keyword: &'a str,
    operand_counts: &'a [(&str, usize)],
) -> impl Iterator<Item = usize> + 'a {
    let is_option = |index: usize, name: &str| {
        arguments.get(index).is_some_and(|argument| argument.eq_ignore_ascii_case(name.as_bytes()))
    };
    std::iter::successors(Some(start), move |&index| {
        let option = operand_counts.iter().find(|option| is_option(index, option.0));
        Some(index + 1 + option.map_or(0, |option| option.1))
    })
    .take_while(|index| index + 1 < arguments.len())
    .filter(move |&index| is_option(index, keyword))
}

/// These methods require arguments that passed [`CommandSpec::check_arity`].
impl CommandSpec {
    /// Returns the slot of the command's keys or shard channels, or `None` if it has none.
    #[inline]
    pub fn get_slot(&self, arguments: &[&[u8]]) -> CommandResult<Option<u16>> {
        if self.has_single_key {
            return Ok(Some(hash_slot(arguments[1])));
        }
        let indexes = self.key_specs.iter().flat_map(|spec| spec.locator.find_indexes(arguments));
        let mut slots = indexes.map(|index| hash_slot(arguments[index]));
        let first_slot = slots.next();
        if slots.all(|slot| Some(slot) == first_slot) {
            Ok(first_slot)
        } else {
            Err(CommandError::CrossSlot)
        }
    }

    /// Returns the declared keys. Shard channels are not keys.
    #[inline]
    pub fn get_keys<'a>(&self, arguments: &[&'a [u8]]) -> impl Iterator<Item = &'a [u8]> {
        self.get_keys_with_static_flags(arguments).map(|(key, _)| key)
    }

    /// Returns the declared keys and how this invocation uses each.
    pub fn get_keys_with_flags<'a>(
        &self,
        arguments: &[&'a [u8]],
    ) -> impl Iterator<Item = (&'a [u8], KeyFlags)> {
        self.get_keys_with_static_flags(arguments).map(|(key, flags)| {
            let is_variable = flags.contains(KeyFlags::VARIABLE_FLAGS);
            (key, if is_variable { self.resolve_key_flags(arguments) } else { flags })
        })
    }

    #[inline]
    fn get_keys_with_static_flags<'a>(
        &self,
        arguments: &[&'a [u8]],
    ) -> impl Iterator<Item = (&'a [u8], KeyFlags)> {
        let specs = self.key_specs.iter().filter(|spec| !spec.flags.contains(KeyFlags::NOT_KEY));
        specs.flat_map(|spec| {
            spec.locator.find_indexes(arguments).map(|index| (arguments[index], spec.flags))
        })
    }

    /// Refuses a long key in a command that can log many effects, each of which repeats the key.
    #[inline]
    pub(crate) fn check_key_lengths(&self, arguments: &[&[u8]]) -> CommandResult {
        if !self.is_write()
            || (self.has_single_key && arguments[1].len() <= MAX_COLLECTION_KEY_BYTES)
        {
            return Ok(());
        }
        let stores_collection =
            matches!(self.name, "copy" | "rename" | "renamenx" | "restore" | "sort");
        if matches!(self.group, "string" | "generic") && !stores_collection {
            return Ok(());
        }
        self.get_keys_with_static_flags(arguments)
            .filter(|(_, flags)| flags.intersects(KeyFlags::INSERT | KeyFlags::UPDATE))
            .try_for_each(|(key, _)| {
                check_length("key of this command", key, MAX_COLLECTION_KEY_BYTES)
            })
    }

    /// Returns the key flags of SET or BITFIELD, which depend on the options.
    fn resolve_key_flags(&self, arguments: &[&[u8]]) -> KeyFlags {
        let has_option = |start: usize, name: &str| {
            arguments[start..].iter().any(|argument| argument.eq_ignore_ascii_case(name.as_bytes()))
        };
        match self.name {
            "set"
                if !["GET", "IFEQ", "IFNE", "IFDEQ", "IFDNE"]
                    .iter()
                    .any(|name| has_option(3, name)) =>
            {
                KeyFlags::OW | KeyFlags::UPDATE
            }
            "bitfield" if !has_option(2, "SET") && !has_option(2, "INCRBY") => {
                KeyFlags::RO | KeyFlags::ACCESS
            }
            _ => KeyFlags::RW | KeyFlags::ACCESS | KeyFlags::UPDATE,
        }
    }
}
