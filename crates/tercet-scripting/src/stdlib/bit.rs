//! The `bit` library: operations on signed 32-bit integers.

use std::ffi::c_int;

use crate::lua::{Lua, NativeFunction};

/// Defines a native function that returns `$result` as a signed integer.
macro_rules! define_operation {
    (|$lua:ident| $result:expr) => {{
        extern "C-unwind" fn evaluate($lua: Lua) -> c_int {
            let result: i32 = $result;
            $lua.push_number(result.into());
            1
        }
        evaluate
    }};
}

#[rustfmt::skip]
pub(super) const FUNCTIONS: &[(&str, NativeFunction)] = &[
    ("tobit", define_operation!(|lua| check_bits(lua, 1))),
    ("bnot", define_operation!(|lua| !check_bits(lua, 1))),
    ("bswap", define_operation!(|lua| check_bits(lua, 1).swap_bytes())),
    ("band", define_operation!(|lua| fold_arguments(lua, |left, right| left & right))),
    ("bor", define_operation!(|lua| fold_arguments(lua, |left, right| left | right))),
    ("bxor", define_operation!(|lua| fold_arguments(lua, |left, right| left ^ right))),
    ("lshift", define_operation!(|lua| check_bits(lua, 1) << check_shift(lua))),
    ("rshift", define_operation!(|lua| (check_bits(lua, 1) as u32 >> check_shift(lua)) as i32)),
    ("arshift", define_operation!(|lua| check_bits(lua, 1) >> check_shift(lua))),
    ("rol", define_operation!(|lua| check_bits(lua, 1).rotate_left(check_shift(lua)))),
    ("ror", define_operation!(|lua| check_bits(lua, 1).rotate_right(check_shift(lua)))),
    ("tohex", format_hexadecimal),
];

/// Rounds an argument to an integer modulo 2^32. Adding 2^52 + 2^51 leaves that in the low bits.
fn check_bits(lua: Lua, index: c_int) -> i32 {
    (lua.check_number(index) + (3u64 << 51) as f64).to_bits() as i32
}

fn check_shift(lua: Lua) -> u32 {
    check_bits(lua, 2) as u32 % 32
}

fn fold_arguments(lua: Lua, combine: fn(i32, i32) -> i32) -> i32 {
    (2..=lua.get_top()).map(|index| check_bits(lua, index)).fold(check_bits(lua, 1), combine)
}

/// `bit.tohex(value, digit_count)`. A negative count selects uppercase digits.
extern "C-unwind" fn format_hexadecimal(lua: Lua) -> c_int {
    let value = check_bits(lua, 1);
    let digit_count = if lua.get_top() < 2 { 8 } else { check_bits(lua, 2) };
    let digits = if digit_count < 0 { format!("{value:08X}") } else { format!("{value:08x}") };
    lua.push_string(&digits[8 - digit_count.unsigned_abs().min(8) as usize..]);
    1
}
