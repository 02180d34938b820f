//! The libraries that Redis adds to Lua.

mod bit;
mod json;
mod json_decoder;
mod json_encoder;
mod message_pack;
mod random;
mod structs;

use std::ffi::c_int;

use crate::lua::{GLOBALS, Lua, NativeFunction};

/// The deepest nesting that an encoder or decoder accepts, which bounds its recursion.
const MAX_DEPTH: usize = 1000;

/// Only the error for `configured_depth`, which Redis has too, can be caught.
fn check_depth(
    lua: Lua,
    depth: usize,
    configured_depth: usize,
    describe_error: impl Fn() -> String,
) {
    if depth > configured_depth {
        lua.raise(describe_error());
    } else if depth > MAX_DEPTH {
        lua.abort_at_limit(describe_error());
    }
}

pub(crate) fn open_libraries(lua: Lua) {
    let libraries: [(&str, &[(&str, NativeFunction)]); 4] = [
        ("bit", bit::FUNCTIONS),
        ("cmsgpack", message_pack::FUNCTIONS),
        ("struct", structs::FUNCTIONS),
        ("os", &[("clock", read_clock)]),
    ];
    for (name, functions) in libraries {
        lua.push_table(0);
        lua.set_functions(functions);
        lua.set_field(GLOBALS, name);
    }
    json::push_module(lua);
    lua.set_field(GLOBALS, "cjson");
    random::replace_generator(lua);
}

/// `os.clock`: monotonic seconds. Process CPU time would count the other event loops.
extern "C-unwind" fn read_clock(lua: Lua) -> c_int {
    static ORIGIN: std::sync::LazyLock<std::time::Instant> =
        std::sync::LazyLock::new(std::time::Instant::now);
    lua.push_number(ORIGIN.elapsed().as_secs_f64());
    1
}

/// Returns `(largest key, key count)` if every key of `table` is a positive integer.
fn measure_array(lua: Lua, table: c_int) -> Option<(usize, usize)> {
    let (mut max_index, mut count) = (0, 0);
    lua.push_nil();
    while lua.push_next_entry(table) {
        lua.poll_interrupt(0);
        let key =
            if lua.get_type(-2) == crate::lua::Type::Number { lua.get_number(-2) } else { 0.0 };
        if key < 1.0 || key != f64::from(key as i32) {
            lua.pop(2);
            return None;
        }
        lua.pop(1);
        max_index = max_index.max(key as usize);
        count += 1;
    }
    Some((max_index, count))
}
