//! The global environment: an allowlist of libraries, all of it read-only.

use std::cell::{Cell, RefCell};
use std::ffi::c_int;

use tercet_resp::Protocol;

use crate::libraries::Function;
use crate::lua::{GLOBALS, Lua, Type};
use crate::{redis_api, stdlib};

/// These reach files, standard output, other scripts' environments, or finalizers.
const REMOVED_GLOBALS: [&str; 6] =
    ["dofile", "loadfile", "print", "getfenv", "setfenv", "newproxy"];

/// The Rust-side state of the native functions.
#[derive(Default)]
pub(crate) struct ScriptState {
    /// The protocol of replies to `redis.call`.
    pub(crate) protocol: Cell<Protocol>,
    pub(crate) is_read_only: Cell<bool>,
    pub(crate) has_json_settings: Cell<bool>,
    pub(crate) random_state: Cell<u64>,
    /// Replaces `random_state` from `math.randomseed` until the script ends.
    pub(crate) seeded_random_state: Cell<Option<u64>>,
    pub(crate) reply_buffer: Cell<Vec<u8>>,
    /// Where the last uncaught error was raised.
    pub(crate) error_location: Cell<Option<String>>,
    /// `Some` while a library's top-level code runs.
    pub(crate) registered_functions: RefCell<Option<Vec<Function>>>,
}

pub(crate) fn initialize_globals(lua: Lua) {
    lua.open_standard_libraries();
    for name in REMOVED_GLOBALS {
        lua.push_nil();
        lua.set_field(GLOBALS, name);
    }
    lua.push_closure(call_protected, 0);
    lua.set_field(GLOBALS, "pcall");
    stdlib::open_libraries(lua);
    redis_api::push_api_table(lua);
    set_api_names(lua, GLOBALS);

    lua.push_copy(GLOBALS);
    forbid_undefined_names(lua);
    freeze_recursively(lua);
    lua.push_string("");
    assert!(lua.push_metatable(-1), "the string library sets a metatable");
    lua.set_read_only(-1, true);
}

/// Pops the API table into `environment`, an absolute index, under Redis's name and Valkey's.
pub(crate) fn set_api_names(lua: Lua, environment: c_int) {
    lua.push_copy(-1);
    lua.set_field(environment, "redis");
    lua.set_field(environment, "server");
}

/// Makes reading an absent field of the table at the top an error.
pub(crate) fn forbid_undefined_names(lua: Lua) {
    extern "C-unwind" fn raise_undefined_name(lua: Lua) -> c_int {
        let name = String::from_utf8_lossy(&lua.check_string(2)).into_owned();
        lua.raise(format!("Script attempted to access nonexistent global variable '{name}'"))
    }
    lua.push_closure(raise_undefined_name, 0);
    lua.wrap_in_table("__index");
    lua.set_read_only(-1, true);
    lua.set_metatable(-2);
}

/// Makes the table at the top and every table in it read-only.
pub(crate) fn freeze_recursively(lua: Lua) {
    lua.set_read_only(-1, true);
    lua.for_each_entry(-1, |key, value| {
        if lua.get_type(value) == Type::Table && lua.get_string(key).as_deref() != Some(b"_G") {
            freeze_recursively(lua);
        }
    });
}

/// `pcall`, except that an error table from `redis.call` becomes its message, as in Redis.
extern "C-unwind" fn call_protected(lua: Lua) -> c_int {
    lua.check_argument(lua.get_top() > 0, 1, c"value expected");
    let is_success = lua.try_call(lua.get_top() - 1, None, None);
    if !is_success {
        if lua.get_type(1) == Type::Table && lua.push_field(1, "err") == Type::String {
            lua.insert(1);
        }
        lua.set_top(1);
    }
    lua.push_boolean(is_success);
    lua.insert(1);
    lua.get_top()
}

/// Calls the function below `argument_count` arguments and leaves its result at the top.
/// Returns the message of an uncaught error, with its code.
pub(crate) fn call_user_function(lua: Lua, argument_count: c_int) -> Result<(), Vec<u8>> {
    extern "C-unwind" fn handle_error(lua: Lua) -> c_int {
        lua.get_script_state().error_location.set(lua.find_source_location());
        if lua.get_type(1) != Type::Table {
            lua.push_field(GLOBALS, "tostring");
            lua.push_copy(1);
            lua.call(1, 1);
        }
        1
    }
    let handler = lua.get_top() - argument_count;
    lua.push_closure(handle_error, 0);
    lua.insert(handler);
    lua.get_script_state().error_location.set(None);
    if lua.try_call(argument_count, Some(1), Some(handler)) {
        return Ok(());
    }
    if lua.get_type(-1) == Type::Table && lua.push_field(-1, "err") == Type::String {
        return Err(lua.check_string(-1).to_vec());
    }
    Err([b"ERR ", lua.get_string(-1).as_deref().unwrap_or(b"unknown error")].concat())
}
