//! The `cmsgpack` library.

use std::ffi::c_int;

use rmp::Marker;
use rmp::encode::{self, ByteBuf};

use super::{MAX_DEPTH, check_depth, measure_array};
use crate::conversion::truncate_number;
use crate::lua::{Lua, NativeFunction, Type};

pub(super) const FUNCTIONS: &[(&str, NativeFunction)] = &[
    ("pack", pack_values),
    ("unpack", unpack_all),
    ("unpack_one", unpack_one),
    ("unpack_limit", unpack_limit),
];

/// Deeper tables are encoded as nil, which also terminates cycles.
const MAX_ENCODING_DEPTH: usize = 16;

extern "C-unwind" fn pack_values(lua: Lua) -> c_int {
    lua.check_argument(lua.get_top() > 0, 0, c"MessagePack pack needs input.");
    let mut output = ByteBuf::new();
    for index in 1..=lua.get_top() {
        encode_value(lua, index, 0, &mut output);
    }
    lua.push_buffer(output.into_vec());
    1
}

/// Writes to a `ByteBuf` are infallible, so their results are discarded.
fn encode_value(lua: Lua, index: c_int, depth: usize, output: &mut ByteBuf) {
    match lua.get_type(index) {
        Type::Boolean => _ = encode::write_bool(output, lua.is_truthy(index)),
        Type::String => {
            let bytes = &*lua.check_string(index);
            _ = encode::write_str_len(output, bytes.len() as u32);
            lua.extend_buffer(output.as_mut_vec(), bytes);
        }
        Type::Number => match lua.get_number(index) {
            value if truncate_number(value) as f64 == value => {
                _ = encode::write_sint(output, value as i64)
            }
            value if f64::from(value as f32) == value => {
                _ = encode::write_f32(output, value as f32)
            }
            value => _ = encode::write_f64(output, value),
        },
        Type::Table if depth < MAX_ENCODING_DEPTH => match measure_array(lua, index) {
            Some((max_index, count)) if max_index == count => {
                _ = encode::write_array_len(output, count as u32);
                for element_index in 1..=count {
                    lua.push_element(index, element_index);
                    encode_value(lua, lua.get_top(), depth + 1, output);
                    lua.pop(1);
                }
            }
            _ => {
                let mut count = 0;
                lua.for_each_entry(index, |_, _| count += 1);
                _ = encode::write_map_len(output, count);
                lua.for_each_entry(index, |key, value| {
                    encode_value(lua, key, depth + 1, output);
                    encode_value(lua, value, depth + 1, output);
                });
            }
        },
        _ => _ = encode::write_nil(output),
    }
    lua.check_buffer(output.as_mut_vec(), 0, 0);
}

extern "C-unwind" fn unpack_all(lua: Lua) -> c_int {
    // Leaves out the first result, the offset.
    unpack_values(lua, i64::MAX, 0) - 1
}

extern "C-unwind" fn unpack_one(lua: Lua) -> c_int {
    unpack_values(lua, 1, lua.check_optional_integer(2).unwrap_or(0))
}

extern "C-unwind" fn unpack_limit(lua: Lua) -> c_int {
    match (lua.check_number(2) as i64, lua.check_optional_integer(3).unwrap_or(0)) {
        (0, 0) => unpack_all(lua),
        (limit, offset) => unpack_values(lua, limit, offset),
    }
}

/// Pushes the offset of the undecoded input (-1 at its end) and at most `limit` values.
fn unpack_values(lua: Lua, limit: i64, offset: i64) -> c_int {
    let input = lua.check_string(1);
    if offset < 0 || limit < 0 {
        lua.raise(format!(
            "Invalid request to unpack with offset of {offset} and limit of {limit}."
        ));
    }
    let Some(remaining) = input.get(offset as usize..) else {
        lua.raise(format!("Start offset {offset} greater than input length {}.", input.len()));
    };
    lua.set_top(1);
    let mut decoder = Decoder { lua, remaining };
    while !decoder.remaining.is_empty() && i64::from(lua.get_top()) <= limit {
        decoder.push_value(0);
    }
    lua.push_number(if decoder.remaining.is_empty() {
        -1.0
    } else {
        (input.len() - decoder.remaining.len()) as f64
    });
    lua.insert(2);
    lua.get_top() - 1
}

struct Decoder<'a> {
    lua: Lua<'a>,
    remaining: &'a [u8],
}

impl<'a> Decoder<'a> {
    fn read_bytes(&mut self, length: u64) -> &'a [u8] {
        self.remaining
            .split_off(..length as usize)
            .unwrap_or_else(|| self.lua.raise("Missing bytes in input."))
    }

    fn push_value(&mut self, depth: usize) {
        use Marker::*;
        let lua = self.lua;
        lua.poll_interrupt(0);
        check_depth(lua, depth, usize::MAX, || {
            format!("Input exceeds the maximum nesting depth of {MAX_DEPTH}.")
        });
        let marker = Marker::from_u8(self.read_bytes(1)[0]);
        let mut read_unsigned = |length| {
            self.read_bytes(length).iter().fold(0, |value, &byte| value << 8 | u64::from(byte))
        };
        // The value of a number, or the length of a string, array or map.
        let operand = match marker {
            FixPos(operand) | FixStr(operand) | FixArray(operand) | FixMap(operand) => {
                operand.into()
            }
            FixNeg(operand) => operand as u64,
            U8 | I8 | Str8 => read_unsigned(1),
            U16 | I16 | Str16 | Array16 | Map16 => read_unsigned(2),
            U32 | I32 | F32 | Str32 | Array32 | Map32 => read_unsigned(4),
            U64 | I64 | F64 => read_unsigned(8),
            _ => 0,
        };
        match marker {
            Null => lua.push_nil(),
            True | False => lua.push_boolean(marker == True),
            FixPos(_) | U8 | U16 | U32 | U64 => lua.push_number(operand as f64),
            FixNeg(_) | I8 => lua.push_number((operand as i8).into()),
            I16 => lua.push_number((operand as i16).into()),
            I32 => lua.push_number((operand as i32).into()),
            I64 => lua.push_number(operand as i64 as f64),
            F32 => lua.push_number(f32::from_bits(operand as u32).into()),
            F64 => lua.push_number(f64::from_bits(operand)),
            FixStr(_) | Str8 | Str16 | Str32 => lua.push_string(self.read_bytes(operand)),
            FixArray(_) | Array16 | Array32 => {
                // The declared length is untrusted, so it sizes only small tables.
                lua.push_table(operand.min(64) as usize);
                for index in 1..=operand as usize {
                    self.push_value(depth + 1);
                    lua.set_element(-2, index);
                }
            }
            FixMap(_) | Map16 | Map32 => {
                lua.push_table(0);
                for _ in 0..operand {
                    self.push_value(depth + 1);
                    self.push_value(depth + 1);
                    lua.set_entry(-3);
                }
            }
            _ => lua.raise("Bad data format in input."),
        }
    }
}
