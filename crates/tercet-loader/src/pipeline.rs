//! Encoded commands for one slot.

use tercet_rdb::{Dialect, MAX_FIELD_DEADLINE_MS, RdbValue, ValueFormat};
use tercet_resp::{DoubleBuffer, Protocol, ReplyWriter, encode_request};

use crate::document_commands::MAX_TEXT_RATIO;
use crate::stream_commands::estimate_payload_bytes;

/// A larger value is written in parts, so that no request exceeds the server's limit or
/// holds its slot for long. A server executes a part of many small elements off its event loops.
const PART_BYTES: usize = 2 << 20;
/// RESTORE always runs on an event loop.
const MAX_RESTORE_BYTES: usize = 256 << 10;
/// For a string, a stream or a document. A node of 1 GiB accepts three times as much.
const MAX_UNDIVIDED_BYTES: usize = 8 << 20;
const ELEMENT_OVERHEAD_BYTES: usize = 16;
/// The log repeats the key for each member, and the key, group and consumer for each pending entry. A
/// node reserves memory for those names, so they count towards a command's size at this fraction.
const REPEATED_NAME_DIVISOR: usize = 4;
/// An incomplete string, stream or document expires this much later, since its remaining commands
/// need the key.
const DEADLINE_MARGIN_MS: u64 = 24 * 3_600_000;

pub struct Pipeline {
    pub slot: u16,
    pub requests: Vec<u8>,
    /// The offset in `requests` after each command.
    end_offsets: Vec<usize>,
    /// The indexes of the commands that set a deadline of what the previous command wrote.
    deadline_indexes: Vec<usize>,
    pub(crate) part_bytes: usize,
    max_undivided_bytes: usize,
    /// `None` for Tercet.
    format: Option<ValueFormat>,
}

/// Returns how many of the leading elements, given by their lengths, make one part. An element
/// that exceeds a part is alone, since it can be as large as the server's limit.
fn count_part_elements(lengths: impl Iterator<Item = usize>, max_part_bytes: usize) -> usize {
    let mut part_bytes = 0;
    let has_space = |length: &usize| {
        let preceding_bytes = part_bytes;
        part_bytes += length + ELEMENT_OVERHEAD_BYTES;
        preceding_bytes == 0 || preceding_bytes < max_part_bytes && *length <= max_part_bytes
    };
    lengths.take_while(has_space).count()
}

fn add_margin(deadline_ms: Option<u64>) -> Option<u64> {
    deadline_ms.map(|time_ms| time_ms.saturating_add(DEADLINE_MARGIN_MS).min(i64::MAX as u64))
}

fn is_large_collection(value: &RdbValue) -> bool {
    fn is_large(lengths: impl Iterator<Item = usize>) -> bool {
        lengths.map(|length| length + ELEMENT_OVERHEAD_BYTES).sum::<usize>() > MAX_RESTORE_BYTES
    }
    match value {
        RdbValue::List(elements) | RdbValue::Set(elements) => {
            is_large(elements.iter().map(|element| element.len()))
        }
        RdbValue::SortedSet(entries) => is_large(entries.iter().map(|(member, _)| member.len())),
        RdbValue::Hash(fields) => {
            is_large(fields.iter().map(|field| field.name.len() + field.value.len()))
        }
        RdbValue::String(_) | RdbValue::Stream(_) | RdbValue::Json(_) => false,
    }
}

/// Whether [`Pipeline::add_replacement`] needs several commands to write `value` to Tercet.
pub fn needs_several_commands(key: &[u8], value: &RdbValue) -> bool {
    is_large_value(key, value, MAX_UNDIVIDED_BYTES)
        || matches!(value, RdbValue::Stream(stream) if stream.get_deduplication().is_some())
}

fn is_large_value(key: &[u8], value: &RdbValue, max_bytes: usize) -> bool {
    /// The estimate of a stream of tiny entries exceeds its payload by about this factor.
    const MAX_ESTIMATE_RATIO: usize = 16;
    match value {
        RdbValue::String(bytes) => bytes.len() > max_bytes,
        RdbValue::Stream(stream) => {
            let estimate = estimate_payload_bytes(stream);
            stream.count_repeated_bytes(key.len()) / REPEATED_NAME_DIVISOR > max_bytes
                || estimate > max_bytes
                    && (estimate > MAX_ESTIMATE_RATIO * max_bytes
                        || value.encode_payload(Dialect::Redis).len() > max_bytes)
        }
        RdbValue::Json(document) => document.as_bytes().len() * MAX_TEXT_RATIO > max_bytes,
        _ => is_large_collection(value),
    }
}

impl Pipeline {
    pub fn new(slot: u16) -> Self {
        Self {
            slot,
            requests: Vec::new(),
            end_offsets: Vec::new(),
            deadline_indexes: Vec::new(),
            part_bytes: PART_BYTES,
            max_undivided_bytes: MAX_UNDIVIDED_BYTES,
            format: None,
        }
    }

    /// For commands that form one transaction. Its limit covers all parts, which take more bytes.
    pub fn for_transaction(slot: u16) -> Self {
        Self { max_undivided_bytes: tercet_data::MAX_STRING_BYTES, ..Self::new(slot) }
    }

    /// For a server that needs other parts or payloads than Tercet.
    pub fn with_format(slot: u16, part_bytes: usize, format: ValueFormat) -> Self {
        Self { part_bytes, format: Some(format), ..Self::new(slot) }
    }

    pub fn from_command(slot: u16, arguments: &[&[u8]]) -> Self {
        let mut pipeline = Self::new(slot);
        pipeline.add_command(arguments);
        pipeline
    }

    pub fn add_command(&mut self, arguments: &[&[u8]]) {
        encode_request(&mut self.requests, arguments);
        self.end_offsets.push(self.requests.len());
    }

    /// Adds one encoded command.
    pub fn add_request(&mut self, request: &[u8]) {
        self.requests.extend_from_slice(request);
        self.end_offsets.push(self.requests.len());
    }

    pub(crate) fn add_deadline(
        &mut self,
        name: &[u8],
        key: &[u8],
        deadline_ms: Option<u64>,
        suffix: &[&[u8]],
    ) {
        let Some(deadline_ms) = deadline_ms else { return };
        self.deadline_indexes.push(self.count_commands());
        self.add_command(
            &[&[name, key, itoa::Buffer::new().format(deadline_ms).as_bytes()], suffix].concat(),
        );
    }

    /// Whether command `index` must be in the transaction of the previous one.
    pub(crate) fn is_deadline(&self, index: usize) -> bool {
        self.deadline_indexes.binary_search(&index).is_ok()
    }

    pub fn clear(&mut self) {
        self.requests.clear();
        self.end_offsets.clear();
        self.deadline_indexes.clear();
    }

    pub fn count_commands(&self) -> usize {
        self.end_offsets.len()
    }

    /// Returns the encoding of each command.
    pub fn iter_requests(&self) -> impl Iterator<Item = &[u8]> {
        let start_offsets = std::iter::once(&0).chain(&self.end_offsets);
        start_offsets.zip(&self.end_offsets).map(|(&start, &end)| &self.requests[start..end])
    }

    /// Adds commands that replace `key`.
    pub fn add_replacement(&mut self, key: &[u8], value: &RdbValue, deadline_ms: Option<u64>) {
        let mut buffer = itoa::Buffer::new();
        let deadline = buffer.format(deadline_ms.unwrap_or(0)).as_bytes();
        if is_large_collection(value)
            || self.format.is_none() && is_large_value(key, value, self.max_undivided_bytes)
        {
            self.add_parts(key, value, deadline_ms);
        } else if let RdbValue::String(value) = value {
            let arguments = [b"SET", key, value, b"PXAT", deadline];
            self.add_command(&arguments[..if deadline_ms.is_some() { 5 } else { 3 }]);
        } else {
            let payload = value.encode_payload(self.format.unwrap_or(Dialect::Redis.into()));
            if let RdbValue::Stream(stream) = value
                && self.format.is_none()
                && stream.get_deduplication().is_some()
            {
                let deadline = buffer.format(add_margin(deadline_ms).unwrap_or(0)).as_bytes();
                self.add_command(&[b"RESTORE", key, deadline, &payload, b"REPLACE", b"ABSTTL"]);
                // Before an upgrade is finalized, RESTORE drops the producers, and this fails.
                self.add_deduplication_limits(key, stream);
                self.add_deadline(b"PEXPIREAT", key, deadline_ms, &[]);
            } else {
                self.add_command(&[b"RESTORE", key, deadline, &payload, b"REPLACE", b"ABSTTL"]);
            }
        }
    }

    fn add_parts(&mut self, key: &[u8], value: &RdbValue, deadline_ms: Option<u64>) {
        let interim_deadline_ms = add_margin(deadline_ms);
        self.add_command(&[b"DEL", key]);
        match value {
            RdbValue::String(bytes) => self.add_string(key, bytes, interim_deadline_ms),
            RdbValue::Stream(stream) => self.add_stream(key, stream, interim_deadline_ms),
            RdbValue::Json(root) => self.add_document(key, root.as_value(), interim_deadline_ms),
            _ => return self.add_elements(key, value, deadline_ms),
        }
        self.add_deadline(b"PEXPIREAT", key, deadline_ms, &[]);
    }

    fn add_string(&mut self, key: &[u8], bytes: &[u8], interim_deadline_ms: Option<u64>) {
        let mut buffer = itoa::Buffer::new();
        // The server then allocates the string once. Growing it would need twice its memory.
        self.add_command(&[b"SETRANGE", key, buffer.format(bytes.len() - 1).as_bytes(), &[0]]);
        self.add_deadline(b"PEXPIREAT", key, interim_deadline_ms, &[]);
        for (offset, part) in (0..).step_by(self.part_bytes).zip(bytes.chunks(self.part_bytes)) {
            if part.iter().any(|&byte| byte != 0) {
                self.add_command(&[
                    b"SETRANGE",
                    key,
                    buffer.format::<usize>(offset).as_bytes(),
                    part,
                ]);
            }
        }
    }

    /// Adds commands that extend `key` by the elements of a list, set, sorted set or hash. Each part is
    /// followed by its deadlines, so that an interrupted or late write still expires.
    pub fn add_elements(&mut self, key: &[u8], value: &RdbValue, deadline_ms: Option<u64>) {
        let (mut index, name_bytes) = (0, key.len() / REPEATED_NAME_DIVISOR);
        loop {
            let count = match value {
                RdbValue::List(elements) | RdbValue::Set(elements) => self.add_part(
                    [if matches!(value, RdbValue::List(_)) { b"RPUSH" } else { b"SADD" }, key],
                    &elements[index..],
                    1,
                    |element| element.len() + name_bytes,
                    |writer, element| writer.write_bulk(element),
                ),
                RdbValue::SortedSet(entries) => self.add_part(
                    [b"ZADD", key],
                    &entries[index..],
                    2,
                    |(member, _)| member.len() + name_bytes,
                    |writer, (member, score)| {
                        writer.write_bulk(DoubleBuffer::new().format(*score).as_bytes());
                        writer.write_bulk(member);
                    },
                ),
                RdbValue::Hash(fields) => {
                    let count = self.add_part(
                        [b"HSET", key],
                        &fields[index..],
                        2,
                        |field| field.name.len() + field.value.len() + name_bytes,
                        |writer, field| {
                            writer.write_bulk(&field.name);
                            writer.write_bulk(&field.value);
                        },
                    );
                    for field in &fields[index..][..count] {
                        self.add_deadline(
                            b"HPEXPIREAT",
                            key,
                            field.deadline_ms.min(Some(MAX_FIELD_DEADLINE_MS)),
                            &[b"FIELDS", b"1", &field.name],
                        );
                    }
                    count
                }
                RdbValue::String(_) | RdbValue::Stream(_) | RdbValue::Json(_) => {
                    panic!("value is not a collection")
                }
            };
            if count == 0 {
                return;
            }
            self.add_deadline(b"PEXPIREAT", key, deadline_ms, &[]);
            index += count;
        }
    }

    /// Adds a command for the leading `elements`, if there are any, and returns their number.
    fn add_part<T>(
        &mut self,
        name_and_key: [&[u8]; 2],
        elements: &[T],
        arguments_per_element: usize,
        get_length: impl Fn(&T) -> usize,
        write_element: impl Fn(&mut ReplyWriter, &T),
    ) -> usize {
        let count = count_part_elements(elements.iter().map(get_length), self.part_bytes);
        if count > 0 {
            let mut writer = ReplyWriter::new(&mut self.requests, Protocol::Resp2);
            writer.write_array_header(name_and_key.len() + count * arguments_per_element);
            name_and_key.iter().for_each(|argument| writer.write_bulk(argument));
            elements[..count].iter().for_each(|element| write_element(&mut writer, element));
            self.end_offsets.push(writer.get_offset());
        }
        count
    }
}

#[cfg(test)]
mod tests;
