//! Bounds the memory of the changes that a command logs one by one. Each of their effects repeats the
//! key, so a record can be thousands of times as long as its request.

use tercet_data::stream::MAX_DELTA_ID_COUNT;
use tercet_data::{KeySize, SlotTable, ValueView};
use tercet_resp::parse_integer;

use crate::cost::{Extent, find_count, has_keyword};
use crate::handlers::sorted_set::range::{RangeKind, count_range_members};
use crate::handlers::stream::read::measure_reads;
use crate::handlers::stream::trim::estimate_deletion_count;
use crate::working_memory::{EFFECT_COPY_COUNT, ELEMENT_OVERHEAD_BYTES, STORED_COPY_COUNT};
use crate::{AclCategories, CommandSpec, MAX_COLLECTION_KEY_BYTES};

/// For the headers of an effect in each of its copies, and for the element in its collection.
const CHANGE_OVERHEAD_BYTES: usize = 160;
/// The same for a key, which also gets an undo log.
const KEY_OVERHEAD_BYTES: usize = 512;

/// `name_bytes` is the length of the names in each effect.
pub(crate) fn charge_changes(count: usize, name_bytes: usize) -> usize {
    count.saturating_mul(CHANGE_OVERHEAD_BYTES + EFFECT_COPY_COUNT * name_bytes)
}

impl CommandSpec {
    /// The length of the key, group and consumer that the effect of each changed element repeats.
    pub(crate) fn count_repeated_bytes(&self, arguments: &[&[u8]]) -> usize {
        let name_count = match self.name {
            "xreadgroup" | "xclaim" | "xautoclaim" => 2,
            "xack" | "xackdel" | "xnack" => 1,
            "copy" | "rename" | "renamenx" | "bitfield" => 0,
            _ if matches!(self.group, "hash" | "set" | "sorted-set" | "geo" | "stream") => 0,
            _ => return 0,
        };
        let key_bytes = self.get_keys(arguments).map(<[u8]>::len).max().unwrap_or(0);
        // The options of XREADGROUP can precede `GROUP`.
        let first_index = match self.name {
            "xreadgroup" => arguments.iter().position(|word| has_keyword(&[word], "group")),
            _ => None,
        };
        let names = arguments.iter().skip(first_index.unwrap_or(1) + 1).take(name_count);
        // A command refuses longer names.
        (names.map(|name| name.len()).chain([key_bytes]))
            .map(|length| length.min(MAX_COLLECTION_KEY_BYTES))
            .sum()
    }

    /// Excludes the copies of the arguments, which the limit on a request covers.
    pub(crate) fn estimate_change_bytes(
        &self,
        table: &SlotTable,
        now_ms: u64,
        arguments: &[&[u8]],
    ) -> usize {
        let name_bytes = self.count_repeated_bytes(arguments);
        // The member of a removal is in its effect, and in a list of those to remove.
        let charge_removals = |size: KeySize, count: usize| {
            let member_bytes = count.saturating_mul(size.element_bytes).min(size.memory_bytes);
            charge_changes(count.min(size.element_count), name_bytes)
                + member_bytes * (EFFECT_COPY_COUNT + 1)
        };
        let mut sizes = self.get_keys(arguments).filter_map(|key| table.measure_key(key, now_ms));
        let charge_arguments = |step: usize| charge_changes(arguments.len() / step, name_bytes);
        // The index of deadlines has two copies of each field's name.
        let charge_deadlines = || 2 * arguments.iter().map(|field| field.len()).sum::<usize>();
        let write_bytes = match (self.name, self.extent) {
            _ if !self.is_write() => 0,
            ("mset" | "msetnx" | "msetex", _) => arguments.len() / 2 * KEY_OVERHEAD_BYTES,
            ("del" | "unlink", _) => arguments.len().min(table.key_count()) * KEY_OVERHEAD_BYTES,
            ("sadd" | "srem" | "hdel" | "hgetdel" | "zrem", _) => charge_arguments(1),
            ("xdel" | "xdelex" | "xclaim" | "xnack", _) => charge_arguments(1),
            ("xackdel" | "zmovemember", _) => 2 * charge_arguments(1),
            ("hset" | "hmset" | "zadd", _) => charge_arguments(2),
            ("hsetex", _) => charge_arguments(2) + charge_deadlines(),
            ("bitfield", _) => charge_arguments(4),
            ("lmove" | "blmove" | "rpoplpush" | "brpoplpush" | "lmovem" | "blmovem", _) => {
                let count = match arguments {
                    [_, _, _, _, _, .., _, count, _] => parse_integer(count).unwrap_or(0).max(0),
                    _ => 1,
                };
                // The elements share their effects, and the destination has another copy.
                table.measure_key(arguments[1], now_ms).map_or(0, |size| {
                    let count = size.element_count.min(count as usize);
                    let bytes = count.saturating_mul(size.element_bytes).min(size.memory_bytes);
                    bytes * STORED_COPY_COUNT + count * ELEMENT_OVERHEAD_BYTES
                })
            }
            ("geoadd", _) => charge_arguments(3),
            ("hexpire" | "hexpireat" | "hpexpire" | "hpexpireat" | "hpersist" | "hgetex", _) => {
                let value_bytes = sizes.next().map_or(0, |size| sum_value_bytes(size, arguments));
                charge_arguments(1) + charge_deadlines() + value_bytes * (EFFECT_COPY_COUNT + 1)
            }
            ("spop" | "zpopmin" | "zpopmax", _) => {
                let count = arguments.get(2).and_then(|count| parse_integer(count)).unwrap_or(1);
                sizes.next().map_or(0, |size| charge_removals(size, count.max(0) as usize))
            }
            ("zmpop" | "bzmpop", _) => {
                let count = find_count(&arguments[3..], 1);
                sizes.map(|size| charge_removals(size, count)).max().unwrap_or(0)
            }
            ("zmove" | "bzmove", _) => table
                .measure_key(arguments[1], now_ms)
                .map_or(0, |size| 2 * charge_removals(size, count_moved_members(size, arguments))),
            (name, Extent::SortedSetRange(form)) if name != "zrangestore" => {
                sizes.next().map_or(0, |size| {
                    let ValueView::SortedSet(set) = size.value else { return 0 };
                    // A removal of most members logs the others instead.
                    let count = count_range_members(set, &arguments[2..], form);
                    charge_removals(size, count.min(size.element_count.saturating_sub(count)))
                })
            }
            ("xautoclaim", _) => sizes.next().map_or(0, |size| {
                let ValueView::Stream(stream) = size.value else { return 0 };
                let group = stream.get_groups().get(arguments[2]);
                let pending_count = group.map_or(0, |group| group.pending_entries.len());
                charge_changes(find_count(&arguments[6..], 100).min(pending_count), name_bytes)
            }),
            ("xreadgroup", _) => (measure_reads(table, now_ms, arguments))
                .map(|read| {
                    // New entries share their effects.
                    let count = read.pending_count + read.new_count.div_ceil(MAX_DELTA_ID_COUNT);
                    charge_changes(count, name_bytes) + charge_changes(read.new_count, 0)
                })
                .sum(),
            ("xadd" | "xtrim", _) => sizes.next().map_or(0, |size| {
                let ValueView::Stream(stream) = size.value else { return 0 };
                charge_changes(estimate_deletion_count(stream, arguments), name_bytes)
            }),
            _ => 0,
        };
        // A hash without a live field is deleted with one effect.
        let expiry_bytes = (self.get_keys(arguments))
            .filter(|_| {
                self.categories.contains(AclCategories::HASH) || self.extent == Extent::AllKeys
            })
            .filter_map(|key| Some((key, table.measure_key(key, now_ms)?)))
            .filter(|(_, size)| size.expired_field_count < size.element_count)
            .map(|(key, size)| {
                charge_changes(size.expired_field_count, key.len() + sample_field_bytes(size))
            });
        expiry_bytes.fold(write_bytes, usize::saturating_add)
            + self.estimate_reference_bytes(table, now_ms, arguments)
    }

    /// With `DELREF`, the deletion of an entry also logs an effect for each group that has it pending.
    pub(crate) fn estimate_reference_bytes(
        &self,
        table: &SlotTable,
        now_ms: u64,
        arguments: &[&[u8]],
    ) -> usize {
        let has_references = matches!(self.name, "xadd" | "xtrim" | "xdelex" | "xackdel")
            && has_keyword(&arguments[2..], "delref");
        let size = has_references.then(|| table.measure_key(arguments[1], now_ms)).flatten();
        let Some(KeySize { value: ValueView::Stream(stream), .. }) = size else { return 0 };
        let count = match self.extent {
            Extent::StreamTrim => estimate_deletion_count(stream, arguments),
            _ => arguments.len(),
        };
        (stream.get_groups().iter())
            .map(|(name, group)| {
                charge_changes(
                    count.min(group.pending_entries.len()),
                    arguments[1].len() + name.len(),
                )
            })
            .sum()
    }
}

/// The length of a typical field name.
fn sample_field_bytes(size: KeySize) -> usize {
    const SAMPLE_COUNT: usize = 16;
    let ValueView::Hash(hash) = size.value else { return 0 };
    hash.iter().take(SAMPLE_COUNT).map(|(field, _)| field.len()).sum::<usize>() / SAMPLE_COUNT
}

/// A change of a field's deadline logs its value again, once for each command.
fn sum_value_bytes(size: KeySize, fields: &[&[u8]]) -> usize {
    let ValueView::Hash(hash) = size.value else { return 0 };
    let values = fields.iter().filter_map(|field| hash.get(field));
    values.map(<[u8]>::len).sum::<usize>().min(size.memory_bytes)
}

fn count_moved_members(size: KeySize, arguments: &[&[u8]]) -> usize {
    match (size.value, &arguments[3..]) {
        (ValueView::SortedSet(set), [option, min, max, options @ ..])
            if has_keyword(&[option], "byscore") =>
        {
            let form = Some((RangeKind::Score, tercet_data::End::Front));
            count_range_members(set, &[min, max], form).min(find_count(options, usize::MAX))
        }
        (_, options) => find_count(options, 1),
    }
}
