//! Conversion between RESP replies and Lua values, by Redis's rules.

use std::ffi::c_int;

use tercet_resp::{Frame, Protocol, ReplyWriter, parse_frame};

use crate::lua::{Lua, Type};

const MAX_REPLY_DEPTH: usize = 1000;

/// Pushes the reply at the start of `input`, and advances `input` past it.
pub(crate) fn push_reply(lua: Lua, input: &mut &[u8], protocol: Protocol) {
    let (frame, length) =
        parse_frame(input).ok().flatten().expect("the host wrote a malformed reply");
    *input = &input[length..];
    match frame {
        Frame::Integer(value) => lua.push_number(value as f64),
        Frame::Bulk(bytes) => lua.push_string(bytes),
        Frame::Null if protocol == Protocol::Resp3 => lua.push_nil(),
        Frame::Null => lua.push_boolean(false),
        Frame::Boolean(value) => lua.push_boolean(value),
        Frame::Simple(text) => push_tagged_string(lua, "ok", text),
        Frame::Error(message) => push_tagged_string(lua, "err", message),
        Frame::BigNumber(digits) => push_tagged_string(lua, "big_number", digits),
        Frame::Double(value) => {
            lua.push_number(value);
            lua.wrap_in_table("double");
        }
        Frame::Verbatim { format, text } => {
            push_tagged_string(lua, "string", text);
            lua.push_string(format);
            lua.set_field(-2, "format");
            lua.wrap_in_table("verbatim_string");
        }
        Frame::Array(count) | Frame::Push(count) => {
            lua.push_table(count);
            for index in 1..=count {
                lua.poll_interrupt(0);
                push_reply(lua, input, protocol);
                lua.set_element(-2, index);
            }
        }
        Frame::Map(count) | Frame::Set(count) => {
            let is_map = matches!(frame, Frame::Map(_));
            lua.push_table(0);
            for _ in 0..count {
                lua.poll_interrupt(0);
                push_reply(lua, input, protocol);
                if is_map {
                    push_reply(lua, input, protocol)
                } else {
                    lua.push_boolean(true)
                }
                lua.set_entry(-3);
            }
            lua.wrap_in_table(if is_map { "map" } else { "set" });
        }
    }
}

/// Pushes the table `{tag = text}`.
pub(crate) fn push_tagged_string(lua: Lua, tag: &str, text: &[u8]) {
    lua.push_string(text);
    lua.wrap_in_table(tag);
}

/// Writes the top value as a reply.
pub(crate) fn write_reply(lua: Lua, reply: &mut ReplyWriter) {
    let start_offset = reply.get_offset();
    ReplyEncoder { lua, reply, start_offset }.write_value(lua.get_top(), 0);
}

struct ReplyEncoder<'a, 'b> {
    lua: Lua<'a>,
    reply: &'a mut ReplyWriter<'b>,
    start_offset: usize,
}

impl ReplyEncoder<'_, '_> {
    fn write_value(&mut self, index: c_int, depth: usize) {
        let lua = self.lua;
        match lua.get_type(index) {
            Type::String => self.write_string(index, |reply, bytes| reply.write_bulk(bytes)),
            Type::Number => self.reply.write_integer(truncate_number(lua.get_number(index))),
            Type::Boolean if lua.get_script_state().protocol.get() == Protocol::Resp3 => {
                self.reply.write_boolean(lua.is_truthy(index));
            }
            Type::Boolean if lua.is_truthy(index) => self.reply.write_integer(1),
            Type::Table if depth >= MAX_REPLY_DEPTH => {
                self.reply.write_error("ERR reached lua stack limit")
            }
            Type::Table => {
                let top = lua.get_top();
                self.write_table(index, depth + 1);
                lua.set_top(top);
            }
            _ => self.reply.write_null(),
        }
        // Shared references let a small table expand to an exponentially larger reply.
        lua.check_buffer(self.reply.buffer, self.start_offset, 0);
    }

    /// Calls `write` with the string at `index`, which may be long.
    fn write_string(&mut self, index: c_int, write: impl FnOnce(&mut ReplyWriter, &[u8]) + Send) {
        let (bytes, reply) = (&*self.lua.check_string(index), &mut *self.reply);
        self.lua.check_buffer(reply.buffer, self.start_offset, bytes.len());
        self.lua.run_step(bytes.len(), || write(reply, bytes));
    }

    fn write_table(&mut self, table: c_int, depth: usize) {
        let lua = self.lua;
        let push_typed_field = |table, name: &str, expected_type| {
            let is_match = lua.push_field(table, name) == expected_type;
            if !is_match {
                lua.pop(1);
            }
            is_match
        };
        if push_typed_field(table, "err", Type::String) {
            return self.write_string(-1, |reply, text| reply.write_error(trim_line_ending(text)));
        }
        if push_typed_field(table, "ok", Type::String) {
            return self.write_string(-1, |reply, text| reply.write_simple(text));
        }
        if push_typed_field(table, "double", Type::Number) {
            return self.reply.write_double(lua.get_number(-1));
        }
        if push_typed_field(table, "big_number", Type::String) {
            return self.write_string(-1, |reply, digits| {
                let digits =
                    digits.iter().map(|&byte| if b"\r\n".contains(&byte) { b' ' } else { byte });
                reply.write_big_number(&digits.collect::<Vec<_>>());
            });
        }
        if push_typed_field(table, "verbatim_string", Type::Table)
            && push_typed_field(-1, "format", Type::String)
            && push_typed_field(-2, "string", Type::String)
        {
            let format = std::array::from_fn(|index| {
                lua.check_string(-2).get(index).copied().unwrap_or(b' ')
            });
            return self.write_string(-1, |reply, text| reply.write_verbatim(&format, text));
        }
        let is_map = push_typed_field(table, "map", Type::Table);
        let mut count = 0;
        if is_map || push_typed_field(table, "set", Type::Table) {
            lua.for_each_entry(-1, |_, _| count += 1);
            if is_map {
                self.reply.write_map_header(count)
            } else {
                self.reply.write_set_header(count)
            }
            return lua.for_each_entry(-1, |key, value| {
                self.write_value(key, depth);
                if is_map {
                    self.write_value(value, depth);
                }
            });
        }
        let (length, header_start) = (lua.get_length(table), self.reply.get_offset());
        self.reply.write_array_header(length);
        let header = header_start..self.reply.get_offset();
        // An array ends at its first nil, which the length operator does not always find.
        while lua.push_element(table, count + 1) != Type::Nil {
            self.write_value(lua.get_top(), depth);
            lua.pop(1);
            count += 1;
        }
        if count != length {
            let (moved_bytes, reply) = (self.reply.get_offset() - header_start, &mut *self.reply);
            lua.poll_interrupt(moved_bytes);
            lua.run_step(moved_bytes, || {
                reply.buffer.drain(header);
                reply.insert_array_header(header_start, count);
            });
        }
    }
}

/// Converts like a C cast on x86-64, where NaN and values out of range become `i64::MIN`.
pub(crate) fn truncate_number(value: f64) -> i64 {
    if value < i64::MAX as f64 { value as i64 } else { i64::MIN }
}

pub(crate) fn trim_line_ending(mut text: &[u8]) -> &[u8] {
    while let [rest @ .., b'\r' | b'\n'] = text {
        text = rest;
    }
    text
}
