//! Estimates whether a command would take milliseconds, from its arguments and then from its keys.

use std::sync::LazyLock;

use tercet_commands::{CommandSpec, KeyFlags, get_all_commands};
use tercet_data::{SortedSetView, Transaction, ValueView};
use tercet_resp::parse_integer;

use super::Execution;

/// Each threshold is about a millisecond of work, which dwarfs the two thread wake-ups.
const MIN_KEY_BYTES: usize = 512 << 10;
const MIN_PAYLOAD_BYTES: usize = 256 << 10;
const MIN_ELEMENT_COUNT: usize = 10_000;
/// An intersection with a limit is estimated by doing this fraction of its work.
const SAMPLING_DIVISOR: usize = 32;

/// What limits the work of a command.
#[derive(Clone, Copy)]
enum Extent {
    ArgumentCount,
    /// The length of the argument at this index.
    Payload(usize),
    /// An optional count at this argument index.
    Count(usize),
    /// Two bounds from this argument index: ranks, scores, members or stream IDs.
    Range(usize),
    AllSources,
    FirstSource,
    SmallestSource,
}

/// Indexed by [`CommandSpec::index`].
static EXTENTS: LazyLock<Vec<Extent>> = LazyLock::new(|| {
    let get_extent = |spec: &&CommandSpec| match spec.name {
        "sunion" | "sunionstore" | "zunion" | "zunionstore" | "bitop" | "lcs" => Extent::AllSources,
        "hgetall" | "hkeys" | "hvals" | "smembers" | "sdiff" | "sdiffstore" | "zdiff"
        | "zdiffstore" | "sort" | "sort_ro" | "dump" | "copy" | "rename" | "renamenx" => {
            Extent::FirstSource
        }
        "sinter" | "sinterstore" | "sintercard" | "zinter" | "zinterstore" | "zintercard" => {
            Extent::SmallestSource
        }
        "lpop" | "rpop" | "spop" | "zpopmin" | "zpopmax" | "srandmember" | "hrandfield"
        | "zrandmember" => Extent::Count(2),
        "lrange" | "zrange" | "zrevrange" | "zrangebyscore" | "zrevrangebyscore"
        | "zrangebylex" | "zrevrangebylex" | "zremrangebyrank" | "zremrangebyscore"
        | "zremrangebylex" | "xrange" | "xrevrange" => Extent::Range(2),
        "zrangestore" => Extent::Range(3),
        "restore" => Extent::Payload(3),
        _ => Extent::ArgumentCount,
    };
    get_all_commands().iter().map(get_extent).collect()
});

impl Execution {
    #[inline]
    pub fn is_long_running(&mut self, spec: &CommandSpec, arguments: &[&[u8]]) -> bool {
        classify_arguments(spec, arguments).unwrap_or_else(|| {
            self.get_locked_slot().table.memory_bytes() >= MIN_KEY_BYTES
                && self.with_transaction(|transaction| classify_keys(transaction, spec, arguments))
        })
    }
}

/// Returns whether the command is long-running, or `None` if that depends on its keys.
#[inline]
fn classify_arguments(spec: &CommandSpec, arguments: &[&[u8]]) -> Option<bool> {
    match EXTENTS[spec.index] {
        Extent::ArgumentCount => Some(arguments.len() >= MIN_ELEMENT_COUNT),
        Extent::Payload(index) => Some(arguments[index].len() >= MIN_PAYLOAD_BYTES),
        Extent::Count(index) => {
            let count = arguments.get(index).and_then(|count| parse_integer(count));
            Some(count.is_some_and(|count| count.unsigned_abs() as usize >= MIN_ELEMENT_COUNT))
        }
        Extent::Range(index) => is_short_range(spec, &arguments[index..]).then_some(false),
        _ => None,
    }
}

/// `operands` are two bounds and the options.
fn is_score_range(spec: &CommandSpec, operands: &[&[u8]]) -> bool {
    spec.name.ends_with("byscore")
        || operands[2..].iter().any(|option| option.eq_ignore_ascii_case(b"byscore"))
}

fn is_short_range(spec: &CommandSpec, operands: &[&[u8]]) -> bool {
    // The only integers among the options are those of LIMIT and COUNT.
    let limits = operands[2..].iter().filter_map(|option| Some(parse_integer(option)? as usize));
    let length = match parse_integer(operands[0]).zip(parse_integer(operands[1])) {
        _ if is_score_range(spec, operands) => usize::MAX,
        Some((first, last)) if (first < 0) == (last < 0) => first.abs_diff(last) as usize,
        // A range of members or stream IDs is assumed to be short unless it is unbounded.
        None if !operands[..2].iter().all(|bound| matches!(*bound, b"-" | b"+")) => 0,
        _ => usize::MAX,
    };
    length.min(limits.max().unwrap_or(usize::MAX)) < MIN_ELEMENT_COUNT
}

fn classify_keys(transaction: &mut Transaction, spec: &CommandSpec, arguments: &[&[u8]]) -> bool {
    let get_sources = || {
        let keys = spec.get_keys_with_flags(arguments);
        keys.filter_map(|(key, flags)| flags.contains(KeyFlags::ACCESS).then_some(key))
    };
    let mut sizes = get_sources().map(|key| {
        transaction.get_metadata(key).ok().flatten().map_or(0, |metadata| metadata.memory_bytes)
    });
    let extent = EXTENTS[spec.index];
    let size_bytes = match extent {
        Extent::AllSources => sizes.sum(),
        Extent::SmallestSource => sizes.min().unwrap_or(0),
        _ => sizes.next().unwrap_or(0),
    };
    match (extent, arguments) {
        _ if size_bytes < MIN_KEY_BYTES => false,
        (Extent::Range(index), _) if !spec.name.starts_with('x') => {
            let value = transaction.get_value(arguments[index - 1]).ok().flatten();
            let share = value.and_then(|value| measure_range(value, spec, &arguments[index..]));
            size_bytes as f64 * share.unwrap_or(1.0) >= MIN_KEY_BYTES as f64
        }
        (Extent::SmallestSource, [.., option, limit]) if option.eq_ignore_ascii_case(b"limit") => {
            let values = transaction.get_values(Vec::from_iter(get_sources())).unwrap_or_default();
            let Some(limit @ 1..) = parse_integer(limit) else { return true };
            !reaches_limit_early(values.into_iter().flatten().collect(), limit as usize)
        }
        _ => true,
    }
}

fn count_elements(value: &ValueView) -> usize {
    match value {
        ValueView::List(list) => list.len(),
        ValueView::Set(set) => set.len(),
        ValueView::SortedSet(set) => set.len(),
        _ => 0,
    }
}

/// Returns about which share of `value` a range of ranks or scores covers.
fn measure_range(value: ValueView, spec: &CommandSpec, operands: &[&[u8]]) -> Option<f64> {
    let length = count_elements(&value) as i64;
    let parse_rank = |bound| {
        parse_integer(bound).map(|rank| (rank + if rank < 0 { length } else { 0 }).clamp(0, length))
    };
    let element_count = match value {
        ValueView::SortedSet(set) if is_score_range(spec, operands) => {
            count_score_range(set, operands)? as i64
        }
        _ => parse_rank(operands[1])? - parse_rank(operands[0])?,
    };
    Some(element_count as f64 / length as f64)
}

fn count_score_range(set: SortedSetView, bounds: &[&[u8]]) -> Option<usize> {
    let parse_score =
        |bound| str::from_utf8(bound).ok()?.trim_start_matches('(').parse::<f64>().ok();
    let (first, last) = (parse_score(bounds[0])?, parse_score(bounds[1])?);
    let end = set.partition_point(|score, _| score <= first.max(last));
    end.checked_sub(set.partition_point(|score, _| score < first.min(last)))
}

/// Whether `limit` of the first [`MIN_ELEMENT_COUNT`] candidates are likely to be in all `values`.
fn reaches_limit_early(mut values: Vec<ValueView>, limit: usize) -> bool {
    values.sort_by_key(count_elements);
    let candidates: &mut dyn Iterator<Item = &[u8]> = match values.first() {
        Some(ValueView::Set(set)) => &mut set.iter(),
        Some(ValueView::SortedSet(set)) => &mut set.iter().map(|(member, _)| member),
        _ => return true,
    };
    let is_in_all = |member: &&[u8]| {
        values[1..].iter().all(|value| match value {
            ValueView::Set(set) => set.contains(member),
            ValueView::SortedSet(set) => set.get_score(member).is_some(),
            _ => true,
        })
    };
    let mut matches = candidates.take(MIN_ELEMENT_COUNT / SAMPLING_DIVISOR).filter(is_in_all);
    matches.nth(limit / SAMPLING_DIVISOR).is_some()
}

#[cfg(test)]
mod tests {
    use tercet_commands::resolve_command;
    use tercet_data::{KeyHasher, SlotTable};

    use super::*;

    #[test]
    fn command_is_long_running_only_if_it_visits_much_of_a_large_key() {
        let (mut table, mut effects) = (SlotTable::new(KeyHasher::new(1)), Vec::new());
        let transaction = &mut table.begin(1, &mut effects);
        transaction.write_set(b"small").unwrap().insert(b"1");
        for index in 0..100_000_u32 {
            let member = index.to_string();
            transaction.write_set(b"large").unwrap().insert(member.as_bytes());
            transaction.write_set(b"disjoint").unwrap().insert(format!("x{member}").as_bytes());
            transaction.write_sorted_set(b"board").unwrap().insert(member.as_bytes(), index.into());
        }
        for (command, expected) in [
            ("SINTER large small", false),
            ("SINTER large disjoint", true),
            ("SDIFF small large", false),
            ("SDIFF large small", true),
            ("SUNIONSTORE large small", false),
            ("SUNION small large", true),
            ("RENAME small large", false),
            ("RENAME large small", true),
            ("SINTERCARD 2 large large LIMIT 100", false),
            ("ZINTERCARD 2 board large LIMIT 100", false),
            ("SINTERCARD 2 large large LIMIT 0", true),
            ("SINTERCARD 2 large large LIMIT 50000", true),
            ("SINTERCARD 2 large disjoint LIMIT 1", true),
            ("ZRANGE board 0 99", false),
            ("ZRANGE board -10 -1", false),
            ("ZRANGE board 0 -1", true),
            ("ZREMRANGEBYRANK board 0 -99990", false),
            ("ZRANGEBYSCORE board 99990 5000000", false),
            ("ZRANGEBYSCORE board -inf +inf LIMIT 0 10", false),
            ("ZRANGEBYSCORE board -inf +inf LIMIT 0 -1", true),
            ("ZRANGE board 90000.5 (7 BYSCORE REV", true),
            ("ZRANGEBYLEX board - +", true),
            ("ZRANGEBYLEX board [1 [11", false),
        ] {
            let arguments = Vec::from_iter(command.split(' ').map(str::as_bytes));
            let spec = resolve_command(&arguments).unwrap();
            let actual = classify_arguments(spec, &arguments)
                .unwrap_or_else(|| classify_keys(transaction, spec, &arguments));
            assert_eq!(actual, expected, "{command}");
        }
    }
}
