//! The commands that replace one key.

use std::borrow::Cow;

use tercet_rdb::{Bytes, RdbValue};
use tercet_resp::{Value, encode_request};

/// A larger collection is written in parts, so that no request exceeds the server's limit or
/// occupies an event loop for long.
const PART_BYTES: usize = 256 << 10;
const ELEMENT_OVERHEAD_BYTES: usize = 16;

pub struct KeyCommands {
    pub key: Vec<u8>,
    pub requests: Vec<u8>,
    pub command_count: usize,
    /// The length of a list that is written in parts.
    list_length: Option<i64>,
}

fn format_number(number: impl ToString) -> Bytes<'static> {
    Cow::Owned(number.to_string().into_bytes())
}

fn is_large(lengths: impl Iterator<Item = usize>) -> bool {
    lengths.map(|length| length + ELEMENT_OVERHEAD_BYTES).sum::<usize>() > PART_BYTES
}

impl KeyCommands {
    pub fn encode(key: &[u8], value: RdbValue<'_>, deadline_ms: Option<u64>) -> Self {
        let mut commands =
            Self { key: key.to_vec(), requests: Vec::new(), command_count: 0, list_length: None };
        let deadline = format_number(deadline_ms.unwrap_or(0));
        match value {
            RdbValue::String(value) => {
                let arguments = [b"SET", key, &value, b"PXAT", &deadline];
                commands.add_command(&arguments[..if deadline_ms.is_some() { 5 } else { 3 }]);
                return commands;
            }
            RdbValue::List(elements) if is_large(elements.iter().map(|element| element.len())) => {
                commands.list_length = Some(elements.len() as i64);
                commands.add_parts("RPUSH", key, elements.into_iter().map(|element| [element]));
            }
            RdbValue::Set(members) if is_large(members.iter().map(|member| member.len())) => {
                commands.add_parts("SADD", key, members.into_iter().map(|member| [member]));
            }
            RdbValue::SortedSet(elements)
                if is_large(elements.iter().map(|(member, _)| member.len())) =>
            {
                let pairs = elements
                    .into_iter()
                    .map(|(member, score)| [format_number(format_args!("{score:e}")), member]);
                commands.add_parts("ZADD", key, pairs);
            }
            RdbValue::Hash(fields)
                if is_large(fields.iter().map(|field| field.name.len() + field.value.len())) =>
            {
                commands.add_parts(
                    "HSET",
                    key,
                    fields.iter().map(|field| [&field.name[..], &field.value].map(Cow::Borrowed)),
                );
                for field in &fields {
                    if let Some(deadline) = field.deadline_ms.map(format_number) {
                        commands.add_command(&[
                            b"HPEXPIREAT",
                            key,
                            &deadline,
                            b"FIELDS",
                            b"1",
                            &field.name,
                        ]);
                    }
                }
            }
            value => {
                commands.add_command(&[
                    b"RESTORE",
                    key,
                    &deadline,
                    &value.encode_payload(),
                    b"REPLACE",
                    b"ABSTTL",
                ]);
                return commands;
            }
        }
        if deadline_ms.is_some() {
            commands.add_command(&[b"PEXPIREAT", key, &deadline]);
        }
        commands
    }

    fn add_command(&mut self, arguments: &[impl AsRef<[u8]>]) {
        encode_request(&mut self.requests, arguments);
        self.command_count += 1;
    }

    fn add_parts<'a, const WIDTH: usize>(
        &mut self,
        name: &'a str,
        key: &'a [u8],
        elements: impl Iterator<Item = [Bytes<'a>; WIDTH]>,
    ) {
        self.add_command(&[b"DEL", key]);
        let mut elements = elements.peekable();
        while elements.peek().is_some() {
            let mut arguments = vec![Cow::Borrowed(name.as_bytes()), Cow::Borrowed(key)];
            let mut part_bytes = 0;
            while part_bytes < PART_BYTES
                && let Some(element) = elements.next()
            {
                part_bytes += element
                    .iter()
                    .map(|argument| argument.len() + ELEMENT_OVERHEAD_BYTES)
                    .sum::<usize>();
                arguments.extend(element);
            }
            self.add_command(&arguments);
        }
    }

    /// `RPUSH` is not idempotent, and an abandoned connection can still deliver one.
    pub fn has_unexpected_length(&self, replies: &[Value]) -> bool {
        // The replies after that of `DEL` are lengths, and then possibly the 1 of `PEXPIREAT`.
        self.list_length.is_some()
            && replies[1..].iter().filter_map(Value::as_integer).max() != self.list_length
    }
}
