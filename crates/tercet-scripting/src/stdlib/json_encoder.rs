//! `cjson.encode`. Strings are bytes, and need not be UTF-8.

use std::ffi::c_int;

use super::json::Setting;
use super::{check_depth, measure_array};
use crate::lua::{Lua, Type};

pub(super) extern "C-unwind" fn encode_json(lua: Lua) -> c_int {
    lua.check_argument(lua.get_top() == 1, 1, c"expected 1 argument");
    let mut encoder = Encoder { lua, output: Vec::with_capacity(256) };
    encoder.write_value(1, 1);
    lua.push_buffer(encoder.output);
    1
}

struct Encoder<'a> {
    lua: Lua<'a>,
    output: Vec<u8>,
}

impl Encoder<'_> {
    fn reject_value(&self, index: c_int, reason: &str) -> ! {
        self.lua.raise(format!("Cannot serialise {}: {reason}", self.lua.get_type_name(index)))
    }

    fn write_text(&mut self, text: &str) {
        self.output.extend_from_slice(text.as_bytes());
    }

    fn write_value(&mut self, index: c_int, depth: usize) {
        match self.lua.get_type(index) {
            Type::Nil | Type::JsonNull => self.write_text("null"),
            Type::Boolean => {
                self.write_text(if self.lua.is_truthy(index) { "true" } else { "false" })
            }
            Type::Number => self.write_number(index),
            Type::String => self.write_string(index),
            Type::Table => self.write_table(index, depth),
            Type::Function | Type::Other => self.reject_value(index, "type not supported"),
        }
        self.lua.check_buffer(&mut self.output, 0, 0);
    }

    fn write_number(&mut self, index: c_int) {
        let value = self.lua.get_number(index);
        if !value.is_finite() {
            match Setting::EncodeInvalidNumbers.get_value(self.lua) {
                0 => self.reject_value(index, "must not be NaN or Inf"),
                1 if value.is_nan() => return self.write_text("nan"),
                1 => {}
                _ => return self.write_text("null"),
            }
        }
        let precision = Setting::NumberPrecision.get_value(self.lua);
        let integer = value as i64;
        if (integer as f64).to_bits() == value.to_bits()
            && integer.unsigned_abs() < 10u64.pow(precision as u32)
        {
            return self.write_text(itoa::Buffer::new().format(integer));
        }
        let mut text = [0u8; 32];
        // SAFETY: the arguments match the format, and `snprintf` writes at most `text.len()` bytes.
        let length = unsafe {
            libc::snprintf(
                text.as_mut_ptr().cast(),
                text.len(),
                c"%.*g".as_ptr(),
                precision as c_int,
                value,
            )
        };
        self.output.extend_from_slice(&text[..length as usize]);
    }

    fn write_string(&mut self, index: c_int) {
        self.output.push(b'"');
        for chunk in self.lua.check_string(index).chunks(256) {
            for &byte in chunk {
                match byte {
                    b'"' | b'\\' | b'/' => self.output.extend([b'\\', byte]),
                    8 => self.write_text("\\b"),
                    b'\t' => self.write_text("\\t"),
                    b'\n' => self.write_text("\\n"),
                    12 => self.write_text("\\f"),
                    b'\r' => self.write_text("\\r"),
                    0..32 | 127 => self.write_text(&format!("\\u{byte:04x}")),
                    _ => self.output.push(byte),
                }
            }
            self.lua.check_buffer(&mut self.output, 0, 0);
            self.lua.poll_interrupt(chunk.len());
        }
        self.output.push(b'"');
    }

    /// Returns the length of `table` if it is encoded as an array. An empty table is an object.
    fn get_array_length(&self, table: c_int) -> Option<usize> {
        let (length, count) = measure_array(self.lua, table)?;
        let ratio = Setting::SparseRatio.get_value(self.lua);
        let is_sparse = ratio > 0
            && length > count * ratio
            && length > Setting::SparseSafeLength.get_value(self.lua);
        if is_sparse && Setting::ConvertSparseArrays.get_value(self.lua) == 0 {
            self.reject_value(table, "excessively sparse array");
        }
        (length > 0 && !is_sparse).then_some(length)
    }

    fn write_table(&mut self, table: c_int, depth: usize) {
        let lua = self.lua;
        check_depth(lua, depth, Setting::EncodeMaxDepth.get_value(lua), || {
            format!("Cannot serialise, excessive nesting ({depth})")
        });
        if let Some(length) = self.get_array_length(table) {
            for index in 1..=length {
                self.output.push(if index == 1 { b'[' } else { b',' });
                lua.push_element(table, index);
                self.write_value(lua.get_top(), depth + 1);
                lua.pop(1);
            }
            return self.output.push(b']');
        }
        self.output.push(b'{');
        let mut separator = "";
        lua.for_each_entry(table, |key, value| {
            self.write_text(std::mem::replace(&mut separator, ","));
            match lua.get_type(key) {
                Type::String => self.write_string(key),
                Type::Number => {
                    self.output.push(b'"');
                    self.write_number(key);
                    self.output.push(b'"');
                }
                _ => self.reject_value(key, "table key must be a number or string"),
            }
            self.output.push(b':');
            self.write_value(value, depth + 1);
        });
        self.output.push(b'}');
    }
}
