//! The `struct` library: packing of binary records.

use std::ffi::c_int;

use crate::lua::{Lua, NativeFunction, Type};

pub(super) const FUNCTIONS: &[(&str, NativeFunction)] =
    &[("pack", pack_values), ("unpack", unpack_values), ("size", compute_size)];

const MAX_INTEGER_BYTES: usize = 32;
const NATIVE_ALIGNMENT: usize = 8;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Signed,
    Unsigned,
    Float,
    Padding,
    /// A size of 0 means the whole string when packing, and the previous value when unpacking.
    FixedString,
    TerminatedString,
}

struct Field {
    kind: Kind,
    size: usize,
    /// The field's offset, after alignment.
    offset: usize,
}

struct Format<'a> {
    lua: Lua<'a>,
    remaining: &'a [u8],
    is_big_endian: bool,
    max_alignment: usize,
}

impl<'a> Format<'a> {
    fn new(lua: Lua<'a>, text: &'a [u8]) -> Self {
        Self { lua, remaining: text, is_big_endian: cfg!(target_endian = "big"), max_alignment: 1 }
    }

    fn parse_size(&mut self, default: usize) -> usize {
        let digit_count = self.remaining.iter().take_while(|byte| byte.is_ascii_digit()).count();
        self.lua.poll_interrupt(digit_count);
        let digits = self.remaining.split_off(..digit_count).unwrap_or_default();
        let size = digits
            .iter()
            .try_fold(0i32, |size, digit| size.checked_mul(10)?.checked_add((digit - b'0').into()));
        let size = size.unwrap_or_else(|| self.lua.raise("integral size overflow"));
        if digits.is_empty() { default } else { size as usize }
    }

    /// Returns the next field, given the `offset` at which the previous one ended.
    fn parse_field(&mut self, offset: usize) -> Option<Field> {
        loop {
            self.lua.poll_interrupt(0);
            let option = *self.remaining.split_off_first()?;
            let integer = if option.is_ascii_lowercase() { Kind::Signed } else { Kind::Unsigned };
            let (kind, size) = match option {
                b'b' | b'B' => (integer, 1),
                b'h' | b'H' => (integer, 2),
                b'l' | b'L' | b'T' => (integer, 8),
                b'i' | b'I' => (integer, self.parse_size(4)),
                b'f' => (Kind::Float, 4),
                b'd' => (Kind::Float, 8),
                b'x' => (Kind::Padding, 1),
                b'c' => (Kind::FixedString, self.parse_size(1)),
                b's' => (Kind::TerminatedString, 0),
                _ => {
                    self.apply_control_option(option);
                    continue;
                }
            };
            if kind == integer && size > MAX_INTEGER_BYTES {
                self.lua.raise(format!(
                    "integral size {size} is larger than limit of {MAX_INTEGER_BYTES}"
                ));
            }
            let alignment =
                if kind == Kind::FixedString { 1 } else { size.clamp(1, self.max_alignment) };
            let mask = alignment - 1;
            return Some(Field {
                kind,
                size,
                offset: offset + ((alignment - (offset & mask)) & mask),
            });
        }
    }

    fn apply_control_option(&mut self, option: u8) {
        match option {
            b' ' => {}
            b'<' | b'>' => self.is_big_endian = option == b'>',
            b'!' => {
                self.max_alignment = self.parse_size(NATIVE_ALIGNMENT);
                if !self.max_alignment.is_power_of_two() {
                    self.lua.raise(format!("alignment {} is not a power of 2", self.max_alignment));
                }
            }
            _ => self.lua.raise(format!("invalid format option '{}'", option.escape_ascii())),
        }
    }

    /// Converts between little-endian and the format's byte order.
    fn reorder_bytes(&self, bytes: &mut [u8]) {
        if self.is_big_endian {
            bytes.reverse();
        }
    }
}

extern "C-unwind" fn pack_values(lua: Lua) -> c_int {
    let text = lua.check_string(1);
    let mut format = Format::new(lua, &text);
    let mut output = Vec::new();
    let mut index = 1;
    while let Some(Field { kind, size, offset }) = format.parse_field(output.len()) {
        output.resize(offset, 0);
        index += c_int::from(kind != Kind::Padding);
        match kind {
            Kind::Padding => output.push(0),
            Kind::FixedString | Kind::TerminatedString => {
                let bytes = &*lua.check_string(index);
                lua.check_argument(bytes.len() >= size, index, c"string too short");
                lua.extend_buffer(&mut output, if size == 0 { bytes } else { &bytes[..size] });
                output.extend((kind == Kind::TerminatedString).then_some(0));
            }
            Kind::Signed | Kind::Unsigned | Kind::Float => {
                let value = lua.check_number(index);
                let bits = match (kind, size) {
                    (Kind::Float, 4) => (value as f32).to_bits().into(),
                    (Kind::Float, _) => value.to_bits(),
                    _ if value < 0.0 => value as i64 as u64,
                    _ => value as u64,
                };
                output.extend(bits.to_le_bytes());
                output.resize(offset + size, 0);
                format.reorder_bytes(&mut output[offset..]);
            }
        }
        lua.check_buffer(&mut output, 0, 0);
    }
    lua.push_buffer(output);
    1
}

extern "C-unwind" fn unpack_values(lua: Lua) -> c_int {
    let text = lua.check_string(1);
    let mut format = Format::new(lua, &text);
    let input = lua.check_string(2);
    let position = lua.check_optional_integer(3).unwrap_or(1);
    lua.check_argument(position >= 1, 3, c"offset must be 1 or greater");
    lua.set_top(2);
    let mut end = position as usize - 1;
    while let Some(Field { kind, mut size, offset }) = format.parse_field(end) {
        if kind == Kind::FixedString && size == 0 {
            if lua.get_type(-1) != Type::Number {
                lua.raise("format 'c0' needs a previous size");
            }
            size = lua.get_number(-1) as i64 as usize;
            lua.pop(1);
        }
        lua.check_argument(offset.saturating_add(size) <= input.len(), 2, c"data string too short");
        let remaining = &input[offset..];
        match kind {
            Kind::Padding => {}
            Kind::FixedString => lua.push_string(&remaining[..size]),
            Kind::TerminatedString => {
                let length = remaining
                    .iter()
                    .position(|&byte| byte == 0)
                    .unwrap_or_else(|| lua.raise("unfinished string in data"));
                lua.push_string(&remaining[..length]);
                size = length + 1;
            }
            Kind::Signed | Kind::Unsigned | Kind::Float => {
                let mut bytes = [0; MAX_INTEGER_BYTES];
                bytes[..size].copy_from_slice(&remaining[..size]);
                format.reorder_bytes(&mut bytes[..size]);
                let bits = u64::from_le_bytes(std::array::from_fn(|index| bytes[index]));
                let unused_bit_count = 64 - 8 * size.clamp(1, 8);
                lua.push_number(match (kind, size) {
                    (Kind::Float, 4) => f32::from_bits(bits as u32).into(),
                    (Kind::Float, _) => f64::from_bits(bits),
                    (Kind::Signed, _) => {
                        ((bits << unused_bit_count) as i64 >> unused_bit_count) as f64
                    }
                    _ => bits as f64,
                });
            }
        }
        end = offset + size;
    }
    lua.push_number(end as f64 + 1.0);
    lua.get_top() - 2
}

extern "C-unwind" fn compute_size(lua: Lua) -> c_int {
    let text = lua.check_string(1);
    let mut format = Format::new(lua, &text);
    let mut end = 0;
    while let Some(Field { kind, size, offset }) = format.parse_field(end) {
        lua.check_argument(kind != Kind::TerminatedString, 1, c"option 's' has no fixed size");
        lua.check_argument(
            kind != Kind::FixedString || size > 0,
            1,
            c"option 'c0' has no fixed size",
        );
        end = offset + size;
    }
    lua.push_number(end as f64);
    1
}
