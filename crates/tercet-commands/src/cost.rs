//! Bounds the cost of a command before it executes, because a handler cannot be interrupted.
//!
//! A command is charged for all of its keys, unless [`Extent::from_name`] knows a lower bound. So an
//! omission makes a command slower, and never blocks an event loop.

use tercet_data::{End, KeySize, MAX_STRING_BYTES, SlotTable, ValueView};
use tercet_resp::parse_integer;

use crate::arguments::resolve_index_range;
use crate::handlers::json::cost::JsonExtent;
use crate::handlers::sorted_set::range::{RangeKind, count_range_members};
use crate::handlers::standby;
use crate::handlers::stream::read::measure_reads;
use crate::key_parts::KeyPart;
use crate::{AclCategories, CommandFlags, CommandSpec, KeyFlags, UNRESERVED_BYTES};

/// The unit of cost is about the time to copy a byte into new memory, so this is about 1 ms. A cost
/// also bounds the length of a write's reply.
pub const MAX_INLINE_COST: usize = 512 << 10;
/// If the arguments alone cost more, the keys are not measured.
const MAX_MEASURED_COST: usize = 64 * MAX_INLINE_COST;
const READ_ELEMENT_COST: usize = 64;
const WRITE_ELEMENT_COST: usize = 256;
/// [`WRITE_ELEMENT_COST`] includes the names in an effect, unless an argument is longer than this.
const MAX_SHORT_NAME_BYTES: usize = 128;
/// For the decompression and the parsing of each byte of a serialized value.
const PAYLOAD_BYTE_COST: usize = 16;
/// A read of so few elements is charged without a lookup. Its caller limits the reply's length.
const MAX_UNMEASURED_COUNT: usize = 1024;
/// For executing one blocked command and waking its connection.
const WAITER_COST: usize = 1024;
/// An intersection of longer members is charged in full.
const MAX_CANDIDATE_BYTES: usize = 192;
const ALL: usize = usize::MAX;

/// The stored data that a command visits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Extent {
    AllKeys,
    /// None that it does not copy into the reply of a read. Replaced values are freed elsewhere.
    Nothing,
    /// `Nothing`, unless SET has the option `GET` or compares a digest.
    SetOptions,
    /// At most one element for each argument.
    ElementPerArgument,
    /// The same, and the reply has a copy of an element for each time that it is named.
    CopyPerArgument,
    /// An optional count in argument 2, which may exceed the length if it is negative.
    Count,
    /// The option `COUNT` after `first_index`, times `factor` for each key.
    CountOption {
        first_index: usize,
        default: usize,
        factor: usize,
    },
    StreamRead,
    StreamTrim,
    ListRange {
        is_complement: bool,
    },
    SortedSetRange(Option<(RangeKind, End)>),
    Intersection,
    Difference,
    /// The padding and reallocation of a string that grows.
    StringGrowth,
    Payload,
    Effects,
    /// The product of two strings' lengths.
    Product,
    /// Each element, once for each argument. A pattern can name any key of the slot.
    Sort,
    Json(JsonExtent),
    Part(KeyPart),
}

impl Extent {
    #[rustfmt::skip]
    pub(crate) fn from_name(name: &str) -> Self {
        use RangeKind::{Lex, Rank, Score};
        let count_option = |first_index, default, factor| Self::CountOption { first_index, default, factor };
        match name {
            "del" | "unlink" | "exists" | "touch" | "type" | "memory|usage" | "object|encoding"
            | "object|freq" | "object|idletime" | "object|refcount" | "expire" | "expireat"
            | "pexpire" | "pexpireat" | "persist" | "ttl" | "pttl" | "expiretime" | "pexpiretime"
            | "get" | "mget" | "getrange" | "substr" | "strlen" | "getbit" | "bitfield_ro" | "setex"
            | "psetex" | "setnx" | "mset" | "msetnx" | "msetex" | "incr" | "incrby" | "increx" | "decr" | "decrby"
            | "hget" | "hmget" | "hexists" | "hlen" | "hstrlen" | "httl" | "hpttl" | "hexpiretime"
            | "hpexpiretime" | "hset" | "hmset" | "hsetnx" | "hsetex" | "hdel" | "hincrby"
            | "hincrbyfloat" | "llen" | "lindex" | "lpush" | "lpushx" | "rpush" | "rpushx" | "scard"
            | "sismember" | "smismember" | "sadd" | "srem" | "smove" | "zcard" | "zcount"
            | "zlexcount" | "zscore" | "zmscore" | "zrank" | "zrevrank" | "zadd" | "zincrby" | "zrem"
            | "geoadd" | "geodist" | "geohash" | "geopos" | "xlen" | "xack" | "xidmprecord" => Self::Nothing,
            "set" => Self::SetOptions,
            "hexpire" | "hexpireat" | "hpexpire" | "hpexpireat" | "hpersist" | "hgetdel"
            | "lset" | "lmove" | "blmove" | "rpoplpush" | "brpoplpush" | "blpop" | "brpop"
            | "bzpopmin" | "bzpopmax" | "xdel" | "xdelex" | "xackdel" | "xnack" | "zmovemember" => Self::ElementPerArgument,
            "hgetex" | "xclaim" => Self::CopyPerArgument,
            "lpop" | "rpop" | "spop" | "zpopmin" | "zpopmax" | "srandmember" | "hrandfield"
            | "zrandmember" => Self::Count,
            "lmpop" | "blmpop" | "zmpop" | "bzmpop" => count_option(3, 1, 1),
            "hscan" | "sscan" | "zscan" => count_option(3, 10, 2),
            "xrange" | "xrevrange" => count_option(4, ALL, 1),
            "xautoclaim" => count_option(6, 100, 10),
            "xread" | "xreadgroup" => Self::StreamRead,
            "xadd" | "xtrim" => Self::StreamTrim,
            "lrange" | "ltrim" => Self::ListRange { is_complement: name == "ltrim" },
            "zrange" | "zrangestore" => Self::SortedSetRange(None),
            "zrevrange" => Self::SortedSetRange(Some((Rank, End::Back))),
            "zremrangebyrank" => Self::SortedSetRange(Some((Rank, End::Front))),
            "zrangebyscore" | "zremrangebyscore" => Self::SortedSetRange(Some((Score, End::Front))),
            "zrevrangebyscore" => Self::SortedSetRange(Some((Score, End::Back))),
            "zrangebylex" | "zremrangebylex" => Self::SortedSetRange(Some((Lex, End::Front))),
            "zrevrangebylex" => Self::SortedSetRange(Some((Lex, End::Back))),
            "sinter" | "sinterstore" | "sintercard" | "zinter" | "zinterstore" | "zintercard" => Self::Intersection,
            "sdiff" | "sdiffstore" | "zdiff" | "zdiffstore" => Self::Difference,
            "append" | "setrange" | "setbit" | "bitfield" => Self::StringGrowth,
            "restore" => Self::Payload,
            "standby|apply" => Self::Effects,
            "lcs" => Self::Product,
            "sort" | "sort_ro" => Self::Sort,
            _ => (JsonExtent::from_name(name).map(Self::Json))
                .or(KeyPart::from_name(name).map(Self::Part))
                .unwrap_or(Self::AllKeys),
        }
    }
}

/// The blocked commands that a write may serve.
#[derive(Clone, Copy, Debug)]
pub(crate) enum ServedWaiters {
    All,
    /// Each takes an element, and the write adds at most one for each argument.
    OnePerArgument,
    /// Each gets a copy of what the write adds.
    AllWithCopy,
}

impl ServedWaiters {
    pub(crate) fn from_name(name: &str) -> Self {
        match name {
            "lpush" | "lpushx" | "rpush" | "rpushx" | "linsert" | "lmove" | "blmove"
            | "rpoplpush" | "brpoplpush" | "zadd" | "zincrby" | "geoadd" => Self::OnePerArgument,
            "xadd" => Self::AllWithCopy,
            _ => Self::All,
        }
    }
}

impl CommandSpec {
    /// The cost of serving the blocked commands that this write may enable. `waiter_count` commands
    /// wait for its keys, and `cost` is its own.
    pub fn estimate_waiter_cost(
        &self,
        arguments: &[&[u8]],
        cost: usize,
        waiter_count: usize,
    ) -> usize {
        match self.served_waiters {
            ServedWaiters::All => waiter_count * WAITER_COST,
            ServedWaiters::OnePerArgument => waiter_count.min(arguments.len()) * WAITER_COST,
            ServedWaiters::AllWithCopy => waiter_count.saturating_mul(cost.max(WAITER_COST)),
        }
    }

    /// Whether this is not a read, and is known to return no stored data, however much it costs.
    pub fn has_short_reply(&self, arguments: &[&[u8]]) -> bool {
        match self.extent {
            _ if self.flags.contains(CommandFlags::READONLY) => false,
            Extent::SetOptions => !arguments[3..].iter().any(|option| is_keyword(option, "get")),
            Extent::AllKeys | Extent::Part(_) => {
                self.name.ends_with("store")
                    || matches!(
                        self.name,
                        "rename" | "renamenx" | "copy" | "bitop" | "lrem" | "linsert"
                    )
            }
            Extent::Nothing
            | Extent::StreamTrim
            | Extent::ListRange { .. }
            | Extent::SortedSetRange(_)
            | Extent::Intersection
            | Extent::Difference
            | Extent::StringGrowth
            | Extent::Payload
            | Extent::Effects => true,
            Extent::Json(extent) => extent.has_short_reply(),
            _ => false,
        }
    }

    /// Returns an upper bound of the cost, except that of copying the reply of a pure read.
    #[inline]
    pub fn estimate_cost(&self, table: &SlotTable, now_ms: u64, arguments: &[&[u8]]) -> usize {
        let element_cost = if self.is_write() { WRITE_ELEMENT_COST } else { READ_ELEMENT_COST };
        if arguments.len() > MAX_MEASURED_COST / element_cost {
            return arguments.len() * element_cost;
        }
        let has_long_name = arguments.iter().any(|argument| argument.len() > MAX_SHORT_NAME_BYTES);
        let name_bytes = if has_long_name { self.count_repeated_bytes(arguments) } else { 0 };
        let change_cost = WRITE_ELEMENT_COST + name_bytes;
        let element_cost = if self.is_write() { change_cost } else { element_cost };
        let argument_cost = arguments.iter().map(|argument| argument.len() + element_cost).sum();
        // An access to a hash's fields deletes the expired ones.
        let uses_fields = self.categories.contains(AclCategories::HASH);
        let needs_no_lookup = match self.extent {
            Extent::Nothing => !uses_fields || table.memory_bytes() < MAX_INLINE_COST / 8,
            Extent::SetOptions => !arguments[3..].iter().any(|option| {
                ["get", "ifdeq", "ifdne"].iter().any(|name| is_keyword(option, name))
            }),
            _ => false,
        };
        if needs_no_lookup || argument_cost > MAX_MEASURED_COST {
            return argument_cost;
        }
        let estimate = Estimate { spec: self, table, now_ms, arguments, element_cost, change_cost };
        let reference_cost = self.estimate_reference_bytes(table, now_ms, arguments);
        estimate.get_key_cost().saturating_add(argument_cost + reference_cost)
    }
}

struct Estimate<'a> {
    spec: &'a CommandSpec,
    table: &'a SlotTable,
    now_ms: u64,
    arguments: &'a [&'a [u8]],
    element_cost: usize,
    /// For an element that is logged, even by a read.
    change_cost: usize,
}

impl<'a> Estimate<'a> {
    fn get_key_cost(&self) -> usize {
        let arguments = self.arguments;
        match self.spec.extent {
            Extent::AllKeys | Extent::SetOptions => self.charge_each_key(|_| ALL),
            Extent::Nothing => {
                self.table.count_expired_fields(arguments[1], self.now_ms) * self.change_cost
            }
            Extent::ElementPerArgument => self.charge_each_key(|_| arguments.len()),
            Extent::CopyPerArgument => self.measure_key(arguments[1]).map_or(0, |size| {
                self.charge_elements(size, 0)
                    + arguments.len() * (self.element_cost + size.element_bytes)
            }),
            Extent::Count => match arguments.get(2).and_then(|count| parse_integer(count)) {
                Some(count @ ..0) => (self.measure_key(arguments[1]))
                    .map_or(0, |size| self.element_cost + size.element_bytes)
                    .saturating_mul(count.unsigned_abs() as usize),
                count => self.charge_each_key(|_| count.map_or(1, |count| count as usize)),
            },
            Extent::CountOption { first_index, default, factor } => {
                let count = find_count(arguments.get(first_index..).unwrap_or(&[]), default);
                self.charge_each_key(|_| count.saturating_mul(factor))
            }
            Extent::StreamRead => (measure_reads(self.table, self.now_ms, arguments))
                .map(|read| {
                    let entry_count = read.new_count + read.pending_count;
                    self.charge_elements(read.size, entry_count)
                        + read.scanned_count * READ_ELEMENT_COST
                })
                .sum(),
            Extent::StreamTrim => {
                self.charge_each_key(|size| count_trimmed_entries(size, arguments))
            }
            Extent::ListRange { is_complement } => self.charge_range(1, |size| {
                let bounds = parse_integer(arguments[2]).zip(parse_integer(arguments[3]));
                let length = bounds.map_or(0, |(start, stop)| {
                    resolve_index_range(start, stop, size.element_count).len()
                });
                if is_complement { size.element_count - length } else { length }
            }),
            Extent::SortedSetRange(form) => {
                let key_index = 1 + usize::from(self.spec.name == "zrangestore");
                self.charge_range(key_index, |size| match size.value {
                    ValueView::SortedSet(set) => {
                        count_range_members(set, &arguments[key_index + 1..], form)
                    }
                    _ => 0,
                })
            }
            Extent::Intersection => self.charge_intersection(),
            Extent::Difference => {
                let first = self.measure_sources().next().flatten();
                let cost = first.map_or(0, |size| self.charge_elements(size, ALL));
                cost.saturating_mul(self.measure_sources().count())
            }
            Extent::StringGrowth => self.charge_string_growth(),
            Extent::Payload => arguments[3].len() * PAYLOAD_BYTE_COST,
            Extent::Effects => standby::estimate_cost(self.table, self.now_ms, arguments),
            Extent::Product => (self.measure_sources())
                .map(|size| size.map_or(1, |size| size.memory_bytes))
                .fold(2, usize::saturating_mul),
            Extent::Part(part) => self.charge_part(part),
            Extent::Sort => self.charge_sort(),
            Extent::Json(extent) => extent.estimate_cost(self.table, self.now_ms, arguments),
        }
    }

    fn measure_key(&self, key: &[u8]) -> Option<KeySize<'a>> {
        self.table.measure_key(key, self.now_ms)
    }

    fn measure_sources(&self) -> impl Iterator<Item = Option<KeySize<'a>>> {
        // The destination of SINTERSTORE has no flag `ACCESS`, and is only replaced.
        let keys = self.spec.get_keys_with_flags(self.arguments);
        keys.filter(|(_, flags)| flags.contains(KeyFlags::ACCESS))
            .map(|(key, _)| self.measure_key(key))
    }

    fn charge_elements(&self, size: KeySize, count: usize) -> usize {
        let bytes = count.saturating_mul(size.element_bytes).min(size.memory_bytes);
        bytes
            + count.min(size.element_count) * self.element_cost
            + size.expired_field_count * self.change_cost
    }

    fn charge_each_key(&self, count_elements: impl Fn(KeySize) -> usize) -> usize {
        let sizes = self.spec.get_keys(self.arguments).filter_map(|key| self.measure_key(key));
        sizes
            .map(|size| self.charge_elements(size, count_elements(size)))
            .fold(0, usize::saturating_add)
    }

    /// `count_elements` may search the key, so it is called only if all of that is expensive.
    fn charge_range(&self, key_index: usize, count_elements: impl Fn(KeySize) -> usize) -> usize {
        let Some(size) = self.measure_key(self.arguments[key_index]) else { return 0 };
        if size.element_count <= MAX_UNMEASURED_COUNT && self.spec.is_pure_read() {
            return size.element_count * self.element_cost;
        }
        self.charge_elements(size, count_elements(size))
    }

    /// Finding the part can take as long as the command, so that is skipped for a small key.
    fn charge_part(&self, part: KeyPart) -> usize {
        let Some(size) = self.measure_key(self.arguments[part.get_key_index()]) else { return 0 };
        let charge_elements = |count| self.charge_elements(size, count);
        let whole_cost = charge_elements(ALL);
        if whole_cost <= MAX_INLINE_COST / 2 {
            return whole_cost;
        }
        part.estimate_cost(size, self.arguments, charge_elements).unwrap_or(ALL).min(whole_cost)
    }

    fn charge_intersection(&self) -> usize {
        let Some(sizes) = self.measure_sources().collect::<Option<Vec<_>>>() else { return 0 };
        let Some(&smallest) = sizes.iter().min_by_key(|size| size.element_count) else { return 0 };
        let cost = self.charge_elements(smallest, ALL).saturating_mul(sizes.len());
        let has_limit = matches!(self.arguments, [_, _, _, .., option, limit]
            if is_keyword(option, "limit") && parse_integer(limit) > Some(0));
        // See `get_max_candidate_count`.
        if has_limit
            && self.spec.name.ends_with("card")
            && smallest.element_bytes <= MAX_CANDIDATE_BYTES
        {
            cost.min(MAX_INLINE_COST / 8)
        } else {
            cost
        }
    }

    fn charge_sort(&self) -> usize {
        let pattern_count =
            self.arguments[2..].iter().filter(|argument| argument.contains(&b'*')).count();
        let element_count =
            self.measure_key(self.arguments[1]).map_or(0, |size| size.element_count);
        let pattern_cost =
            (pattern_count * element_count).saturating_mul(self.table.memory_bytes());
        let cost = self.charge_each_key(|_| ALL).saturating_mul(self.arguments.len());
        // The cost is also reserved for a write's reply, so a loose bound only selects the thread.
        cost.saturating_add(pattern_cost.min(MAX_INLINE_COST))
    }

    fn charge_string_growth(&self) -> usize {
        let (length, capacity) = match self.measure_key(self.arguments[1]) {
            Some(KeySize { value: ValueView::String(bytes), memory_bytes, .. }) => {
                (bytes.len(), memory_bytes)
            }
            _ => (0, 0),
        };
        let parse_offset =
            |argument: &[u8]| parse_integer(argument).map_or(0, |offset| offset.max(0) as usize);
        // A command refuses an offset past the limit before it allocates.
        let check_offset = |offset: usize| if offset < MAX_STRING_BYTES { offset } else { 0 };
        let end = match (self.spec.name, self.arguments) {
            ("append", [_, _, bytes]) => length + bytes.len(),
            ("setrange", [_, _, offset, bytes]) => check_offset(parse_offset(offset)) + bytes.len(),
            ("setbit", [_, _, offset, _]) => check_offset(parse_offset(offset) / 8) + 1,
            // In BITFIELD, an offset follows a type, and `#` multiplies it by the type's width.
            (_, arguments) => (arguments[2..].windows(2))
                .filter(|pair| matches!(pair[0], [b'i' | b'u' | b'I' | b'U', b'0'..=b'9', ..]))
                .map(|pair| match pair[1] {
                    [b'#', index @ ..] => {
                        parse_offset(index).saturating_mul(parse_offset(&pair[0][1..]))
                    }
                    offset => parse_offset(offset),
                })
                .map(|bit_offset| check_offset(bit_offset / 8) + 9)
                .fold(0, usize::max),
        };
        // The memory includes headers and the key.
        let may_reallocate =
            end > length && end.saturating_add(self.arguments[1].len() + 256) > capacity;
        if may_reallocate { end } else { end.saturating_sub(length) }
    }
}

fn is_keyword(argument: &[u8], keyword: &str) -> bool {
    argument.eq_ignore_ascii_case(keyword.as_bytes())
}

/// Returns the largest operand of `keyword` among `options`.
fn find_operand(options: &[&[u8]], keyword: &str) -> Option<usize> {
    let pairs = options.windows(2).filter(|pair| is_keyword(pair[0], keyword));
    // A count of 0 or less means no limit, or an error.
    pairs
        .filter_map(|pair| parse_integer(pair[1]))
        .map(|count| if count > 0 { count as usize } else { ALL })
        .max()
}

pub(crate) fn has_keyword(options: &[&[u8]], keyword: &str) -> bool {
    options.iter().any(|option| is_keyword(option, keyword))
}

pub(crate) fn find_count(options: &[&[u8]], default: usize) -> usize {
    find_operand(options, "count").unwrap_or(default)
}

fn count_trimmed_entries(size: KeySize, arguments: &[&[u8]]) -> usize {
    // These examine the entries one by one, and can spare any number of them.
    if has_keyword(&arguments[2..], "acked") || has_keyword(&arguments[2..], "delref") {
        return ALL;
    }
    let count_entries = |index: usize| match &arguments[index..] {
        [keyword, ..] if !is_keyword(keyword, "maxlen") && !is_keyword(keyword, "minid") => 0,
        // Without LIMIT, this drops at most 100 chunks.
        [_, b"~", ..] if find_operand(arguments, "limit").is_none() => 0,
        [keyword, b"=", length, ..] | [keyword, length, ..] if is_keyword(keyword, "maxlen") => {
            size.element_count.saturating_sub(parse_integer(length).unwrap_or(0) as usize)
        }
        _ => ALL,
    };
    (2..arguments.len()).map(count_entries).find(|&count| count > 0).unwrap_or(0)
}

/// How many members SINTERCARD or ZINTERCARD may look up in `key_count` keys. Whether it reaches its
/// `limit` early is known only by trying. If it does not, it asks for more `spare_bytes`, and so is
/// repeated outside the event loop.
pub(crate) fn get_max_candidate_count(spare_bytes: usize, key_count: usize, limit: usize) -> usize {
    if spare_bytes > UNRESERVED_BYTES || limit == ALL {
        return ALL;
    }
    MAX_INLINE_COST / (READ_ELEMENT_COST + MAX_CANDIDATE_BYTES) / key_count
}
