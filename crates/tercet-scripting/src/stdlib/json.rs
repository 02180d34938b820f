//! The `cjson` module and its settings.
//!
//! Settings last until the script ends. In Redis they persist, which here would make a result depend
//! on the interpreter that ran the script.

use std::ffi::c_int;
use std::ops::RangeInclusive;

use super::{MAX_DEPTH, json_decoder, json_encoder};
use crate::lua::{Lua, NativeFunction, REGISTRY, Type};

/// The registry field that maps each module instance to an array of its changed settings.
const SETTINGS_FIELD: &str = "json_settings";
const SWITCH_NAMES: [&str; 3] = ["off", "on", "null"];

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Setting {
    ConvertSparseArrays = 1,
    SparseRatio,
    SparseSafeLength,
    EncodeMaxDepth,
    DecodeMaxDepth,
    NumberPrecision,
    KeepBuffer,
    /// An index into `SWITCH_NAMES`.
    EncodeInvalidNumbers,
    DecodeInvalidNumbers,
}

impl Setting {
    /// Returns the value for the module instance that the running function belongs to.
    pub(super) fn get_value(self, lua: Lua) -> usize {
        if lua.get_script_state().has_json_settings.get() {
            push_settings(lua);
            let value =
                (lua.push_element(-1, self as usize) == Type::Number).then(|| lua.get_number(-1));
            lua.pop(3);
            if let Some(value) = value {
                return value as usize;
            }
        }
        match self {
            Self::ConvertSparseArrays | Self::EncodeInvalidNumbers => 0,
            Self::KeepBuffer | Self::DecodeInvalidNumbers => 1,
            Self::SparseRatio => 2,
            Self::SparseSafeLength => 10,
            Self::NumberPrecision => 14,
            Self::EncodeMaxDepth | Self::DecodeMaxDepth => MAX_DEPTH,
        }
    }

    fn set_value(self, lua: Lua, value: usize) {
        if !lua.get_script_state().has_json_settings.get() {
            lua.push_table(0);
            lua.set_field(REGISTRY, SETTINGS_FIELD);
            lua.get_script_state().has_json_settings.set(true);
        }
        push_settings(lua);
        lua.push_number(value as f64);
        lua.set_element(-2, self as usize);
        lua.pop(2);
    }

    /// Returns the valid values of a numeric setting, or `None` for a switch.
    fn get_range(self) -> Option<RangeInclusive<i64>> {
        match self {
            Self::SparseRatio | Self::SparseSafeLength => Some(0..=i32::MAX.into()),
            Self::EncodeMaxDepth | Self::DecodeMaxDepth => Some(1..=i32::MAX.into()),
            Self::NumberPrecision => Some(1..=14),
            _ => None,
        }
    }

    fn parse_argument(self, lua: Lua, index: c_int) -> usize {
        if let Some(range) = self.get_range() {
            let value = lua.check_number(index) as i64;
            if !range.contains(&value) {
                lua.raise(format!(
                    "bad argument #{index} (expected integer between {} and {})",
                    range.start(),
                    range.end()
                ));
            }
            return value as usize;
        }
        if lua.get_type(index) == Type::Boolean {
            return lua.is_truthy(index).into();
        }
        let names = &SWITCH_NAMES[..if self == Self::EncodeInvalidNumbers { 3 } else { 2 }];
        let name = lua.check_string(index);
        let value = names.iter().position(|candidate| candidate.as_bytes() == &*name);
        value.unwrap_or_else(|| {
            lua.raise(format!("bad argument #{index} (invalid option '{}')", name.escape_ascii()))
        })
    }
}

/// Pushes the table of all instances, and above it the settings of the running function's instance.
fn push_settings(lua: Lua) {
    lua.push_field(REGISTRY, SETTINGS_FIELD);
    lua.push_upvalue();
    if lua.look_up_key(-2) == Type::Nil {
        lua.pop(1);
        lua.push_table(0);
        lua.push_upvalue();
        lua.push_copy(-2);
        lua.set_entry(-4);
    }
}

/// Sets each of `settings` whose argument is not nil, and returns their values.
fn configure_settings(lua: Lua, settings: &[Setting]) -> c_int {
    let count = settings.len() as c_int;
    lua.check_argument(lua.get_top() <= count, count + 1, c"found too many arguments");
    lua.set_top(count);
    for (index, setting) in (1..).zip(settings) {
        if lua.get_type(index) != Type::Nil {
            setting.set_value(lua, setting.parse_argument(lua, index));
        }
        match (setting.get_range(), setting.get_value(lua)) {
            (Some(_), value) => lua.push_number(value as f64),
            (None, value @ (0 | 1)) => lua.push_boolean(value == 1),
            (None, value) => lua.push_string(SWITCH_NAMES[value]),
        }
    }
    count
}

macro_rules! define_accessor {
    ($($setting:ident),+) => {{
        extern "C-unwind" fn configure(lua: Lua) -> c_int {
            configure_settings(lua, &[$(Setting::$setting),+])
        }
        configure
    }};
}

/// Pushes a new module instance. This is also `cjson.new`.
pub(super) extern "C-unwind" fn push_module(lua: Lua) -> c_int {
    let functions: [(&str, NativeFunction); 10] = [
        ("new", push_module),
        ("encode", json_encoder::encode_json),
        ("decode", json_decoder::decode_json),
        (
            "encode_sparse_array",
            define_accessor!(ConvertSparseArrays, SparseRatio, SparseSafeLength),
        ),
        ("encode_max_depth", define_accessor!(EncodeMaxDepth)),
        ("decode_max_depth", define_accessor!(DecodeMaxDepth)),
        ("encode_number_precision", define_accessor!(NumberPrecision)),
        ("encode_keep_buffer", define_accessor!(KeepBuffer)),
        ("encode_invalid_numbers", define_accessor!(EncodeInvalidNumbers)),
        ("decode_invalid_numbers", define_accessor!(DecodeInvalidNumbers)),
    ];
    lua.push_json_null();
    lua.wrap_in_table("null");
    for (name, function) in functions {
        lua.push_copy(-1);
        lua.push_closure(function, 1);
        lua.set_field(-2, name);
    }
    1
}
