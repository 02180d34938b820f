//! Reading of an RDB snapshot, from a file or a replication stream.

use std::borrow::Cow;
use std::io::BufRead;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tercet_commands::MAX_COLLECTION_KEY_BYTES;
use tercet_loader::{BATCH_BYTES, ReplacementWriter, Write, needs_several_commands};
use tercet_migration::Libraries;
use tercet_migration::rdb_input::read_snapshot;
use tercet_migration::topology::SlotSet;
use tercet_rdb::{FileReader, KeyHeader, RdbValue, decode_value};
use tercet_resp::hash_slot;
use xxhash_rust::xxh3::xxh3_128;

use crate::session::{Sink, check_slot};

/// RESTORE inserts this much of a collection, in a few milliseconds on an event loop.
const FIRST_PART_BYTES: usize = 64 << 10;
/// Only full batches are written concurrently. They also have enough small elements that the server
/// inserts them on another thread.
const PART_BYTES: usize = BATCH_BYTES;
/// The log repeats the key for each element, so parts shrink with each multiple of this key length.
const LONG_KEY_BYTES: usize = 128;
/// The type byte and the length.
const EMPTY_STRING_VALUE: &[u8] = &[0, 0];

/// Returns the last part of the current value unless it can be queued undecoded.
fn find_divided_value<R: BufRead>(
    reader: &FileReader<R>,
) -> Result<Option<Cow<'_, RdbValue<'static>>>> {
    // Compression can make a string 88 times smaller.
    let max_undecoded_bytes = if reader.is_string() { FIRST_PART_BYTES } else { 2 * PART_BYTES };
    let value = match (reader.get_decoded_value(), reader.get_value_part()) {
        (Some(value), _) => Cow::Borrowed(value),
        (None, part) if part.len() > max_undecoded_bytes => Cow::Owned(decode_value(part)?),
        (None, _) => return Ok(None),
    };
    Ok(needs_several_commands(&reader.get_key().name, &value).then_some(value))
}

/// Verifies the checksum, and that Tercet can decode and store every key. Calls `handle_key` for
/// each key that has elements.
pub fn check_snapshot(
    input: impl BufRead,
    slots: Option<&SlotSet>,
    libraries: &Mutex<Libraries>,
    mut handle_key: impl FnMut(&KeyHeader) -> Result<()>,
) -> Result<()> {
    read_snapshot(input, libraries, |reader| {
        let (mut is_empty, mut has_more) = (true, true);
        // Only one part is in memory at a time. Hashes of 128 bits do not collide by chance.
        let mut member_hashes = Vec::new();
        while has_more {
            has_more = reader.read_value_part(PART_BYTES)?;
            reader.check_part(|member| member_hashes.push(xxh3_128(member)))?;
            is_empty &= reader.is_part_empty();
        }
        member_hashes.sort_unstable();
        ensure!(member_hashes.is_sorted_by(u128::lt), "it has a member or field twice");
        if is_empty {
            return Ok(());
        }
        slots.map_or(Ok(()), |slots| slots.check_contains(hash_slot(&reader.get_key().name)))?;
        let length = reader.get_key().name.len();
        ensure!(
            length <= MAX_COLLECTION_KEY_BYTES || reader.is_string(),
            "its name has {length} bytes, but the limit for its type is {MAX_COLLECTION_KEY_BYTES}"
        );
        handle_key(reader.get_key())
    })
    .map(drop)
}

/// Queues every key. `slots` are those of the source primary, or `None` for a file. Returns the
/// result of [`read_snapshot`].
pub fn import_snapshot(input: impl BufRead, slots: Option<&SlotSet>, sink: &Sink) -> Result<u64> {
    // A live source's libraries can change, so they are copied at the cut-over.
    let libraries = if slots.is_some() { &Mutex::default() } else { &sink.libraries };
    let mut reported_offset = 0;
    read_snapshot(input, libraries, |reader| {
        let (slot, deadline_ms) = (hash_slot(&reader.get_key().name), reader.get_key().deadline_ms);
        sink.slot_coverage.add_slot(slot);
        if slots.is_some() && reader.is_valkey_hash_with_deadlines() {
            sink.uncertain_keys.expiring_hashes.lock().add_key(&reader.get_key().name);
        }
        let is_expired = deadline_ms.is_some_and(|deadline_ms| deadline_ms <= sink.expiry_time_ms);
        let (mut write, mut has_more) = (Write::Create { deadline_ms }, true);
        let part_bytes = PART_BYTES.div_ceil(1 + reader.get_key().name.len() / LONG_KEY_BYTES);
        while has_more {
            let is_first = matches!(write, Write::Create { .. });
            has_more = reader.read_value_part(if is_first {
                FIRST_PART_BYTES.min(part_bytes)
            } else {
                part_bytes
            })?;
            sink.snapshot_bytes.fetch_add(reader.get_offset() - reported_offset, Relaxed);
            reported_offset = reader.get_offset();
            if reader.is_part_empty() {
                continue;
            }
            slots.map_or(Ok(()), |slots| slots.check_contains(slot))?;
            if !is_expired {
                check_slot(sink.slots.as_ref(), slot)?;
            }
            let key = &reader.get_key().name;
            if is_expired {
                // It is only counted.
            } else if let Some(value) = find_divided_value(reader)? {
                let mut writer = ReplacementWriter::new(&sink.queue);
                if is_first {
                    // Only a creation is checked for a duplicate key.
                    sink.queue.push_write(slot, write, key, EMPTY_STRING_VALUE);
                    writer.replace_key(key, &value, deadline_ms);
                } else {
                    writer.extend_key(key, &value, deadline_ms);
                }
            } else {
                sink.queue.push_write(slot, write, key, reader.get_value_part());
            }
            write = Write::Extend { deadline_ms, is_commutative: !reader.is_list() };
        }
        let count = match write {
            Write::Create { .. } => &sink.empty_key_count,
            _ if is_expired => &sink.expired_key_count,
            _ => &sink.key_count,
        };
        count.fetch_add(1, Relaxed);
        Ok(())
    })
}
