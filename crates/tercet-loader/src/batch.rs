//! Consecutive writes to one slot, and their encoding as commands.

use std::time::Instant;

use anyhow::{Context, Result};
use tercet_commands::{MAX_COLLECTION_KEY_BYTES, resolve_command};
use tercet_rdb::{PORTABLE_VERSION, RdbValue, decode_value, finish_payload};
use tercet_resp::RequestParser;

use crate::{Pipeline, quote_bytes};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Write {
    /// The data is an RDB value that creates the key.
    Create { deadline_ms: Option<u64> },
    /// The data is an RDB value with further elements of the key.
    Extend { deadline_ms: Option<u64>, is_commutative: bool },
    /// The data is a RESP request.
    Command,
    /// A command that a source has executed. If it fails, its keys become unconfirmed.
    ReplayedCommand,
    /// A command that may fail, because the caller replaces its keys afterwards.
    UncertainCommand,
}

struct Item {
    write: Write,
    key_length: u32,
    data_length: u32,
}

pub struct Batch {
    /// When the first write was queued.
    pub start_time: Instant,
    /// Whether the slot's keys are deleted before the writes.
    pub clears_slot: bool,
    /// Whether it must fail rather than be split into several transactions.
    pub is_atomic: bool,
    items: Vec<Item>,
    /// The key and data of each item.
    bytes: Vec<u8>,
}

fn decode_data(key: &[u8], data: &[u8]) -> Result<RdbValue<'static>> {
    decode_value(data).with_context(|| format!("cannot decode key {}", quote_bytes(key)))
}

impl Batch {
    pub fn new(clears_slot: bool) -> Self {
        let (items, bytes) = Default::default();
        Self { start_time: Instant::now(), clears_slot, is_atomic: false, items, bytes }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.bytes.len() + self.items.len() * size_of::<Item>()
    }

    /// Whether this batch can be reordered with other commutative batches.
    pub fn is_commutative(&self) -> bool {
        let has_one_commutative_write = matches!(
            self.items[..],
            [Item { write: Write::Extend { is_commutative: true, .. }, .. }]
        );
        has_one_commutative_write && !self.clears_slot
    }

    pub fn add_write(&mut self, write: Write, key: &[u8], data: &[u8]) {
        let convert = |length| u32::try_from(length).expect("readers limit the size of a write");
        let (key_length, data_length) = (convert(key.len()), convert(data.len()));
        self.items.push(Item { write, key_length, data_length });
        self.bytes.reserve(key.len() + data.len());
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(data);
    }

    /// Returns each write with its key and its data.
    fn iter_writes(&self) -> impl Iterator<Item = (Write, &[u8], &[u8])> {
        let mut bytes = &self.bytes[..];
        let mut take_bytes =
            move |length| bytes.split_off(..length as usize).expect("bytes were added");
        self.items.iter().map(move |item| {
            (item.write, take_bytes(item.key_length), take_bytes(item.data_length))
        })
    }

    pub fn count_writes(&self) -> usize {
        self.items.len()
    }

    /// Returns the writes in order, in at most `part_count` batches.
    pub fn split_writes(&self, part_count: usize) -> Vec<Self> {
        let writes = Vec::from_iter(self.iter_writes());
        let create_part = |writes: &[(Write, &[u8], &[u8])]| {
            let mut part = Self::new(false);
            writes.iter().for_each(|&(write, key, data)| part.add_write(write, key, data));
            part
        };
        writes.chunks(writes.len().div_ceil(part_count)).map(create_part).collect()
    }

    pub fn may_fail(&self, write_index: usize) -> bool {
        matches!(self.items[write_index].write, Write::ReplayedCommand | Write::UncertainCommand)
    }

    pub fn get_key(&self, write_index: usize) -> &[u8] {
        self.iter_writes().nth(write_index).expect("the batch has this write").1
    }

    pub fn list_created_keys(&self) -> Vec<&[u8]> {
        let writes = self.iter_writes().filter(|(write, ..)| matches!(write, Write::Create { .. }));
        writes.map(|(_, key, _)| key).collect()
    }

    /// Calls `visit` with the index, the kind and the keys of each command whose result is relied on.
    pub fn visit_commands(&self, mut visit: impl FnMut(usize, Write, &[&[u8]])) -> Result<()> {
        for (index, (write, _, request)) in self.iter_writes().enumerate() {
            if matches!(write, Write::Command | Write::ReplayedCommand) {
                let mut parser = RequestParser::default();
                let request = parser.parse(request)?.context("a queued request is truncated")?;
                let spec = resolve_command(&request.arguments)?;
                visit(index, write, &Vec::from_iter(spec.get_keys(&request.arguments)));
            }
        }
        Ok(())
    }

    /// Fails if RESTORE refuses one of the values.
    pub fn check_values(&self) -> Result<()> {
        let mut writes =
            self.iter_writes().filter(|(write, ..)| matches!(write, Write::Create { .. }));
        writes.try_for_each(|(_, key, data)| decode_data(key, data).map(drop))
    }

    /// Adds the commands to `pipeline`, and returns the index of each write's first command.
    pub fn encode_commands(&self, pipeline: &mut Pipeline, overwrites: bool) -> Result<Vec<usize>> {
        let mut payload = Vec::new();
        let mut command_indexes = Vec::with_capacity(self.items.len());
        pipeline.requests.reserve(self.bytes.len() + 80 * self.items.len() + 256);
        for (write, key, data) in self.iter_writes() {
            command_indexes.push(pipeline.count_commands());
            match write {
                // RESTORE refuses a long key, which only a string can have.
                Write::Create { deadline_ms } if key.len() > MAX_COLLECTION_KEY_BYTES => {
                    pipeline.add_replacement(key, &decode_data(key, data)?, deadline_ms);
                }
                Write::Create { deadline_ms } => {
                    data.clone_into(&mut payload);
                    // Tercet decodes a payload by its type byte, whatever its version.
                    finish_payload(&mut payload, PORTABLE_VERSION);
                    let mut buffer = itoa::Buffer::new();
                    let deadline = buffer.format(deadline_ms.unwrap_or(0)).as_bytes();
                    let arguments = [b"RESTORE", key, deadline, &payload, b"ABSTTL", b"REPLACE"];
                    pipeline.add_command(&arguments[..5 + usize::from(overwrites)]);
                }
                Write::Extend { deadline_ms, .. } => {
                    pipeline.add_elements(key, &decode_data(key, data)?, deadline_ms);
                }
                Write::Command | Write::ReplayedCommand | Write::UncertainCommand => {
                    pipeline.add_request(data)
                }
            }
        }
        Ok(command_indexes)
    }
}
