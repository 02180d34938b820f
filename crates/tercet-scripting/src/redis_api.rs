//! The `redis` table.

use std::ffi::c_int;

use smallvec::SmallVec;
use tercet_commands::{CommandError, CommandFlags, resolve_command};
use tercet_resp::{Arguments, DoubleBuffer, Protocol, ReplyWriter};

use crate::cache::compute_digest;
use crate::conversion::{push_reply, push_tagged_string, trim_line_ending};
use crate::lua::{Lua, LuaString, Type};

const MAX_RETAINED_BUFFER_BYTES: usize = 64 << 10;
const MAX_LOG_MESSAGE_BYTES: usize = 1024;
/// Commands without the write flag that a read-only script may not call.
const COMMANDS_WITH_SIDE_EFFECTS: [&str; 3] = ["publish", "spublish", "pfcount"];

/// Pushes the part of the API that is also available while a library loads.
pub(crate) fn push_common_api_table(lua: Lua) {
    lua.push_string("7.4.0");
    lua.wrap_in_table("REDIS_VERSION");
    lua.set_functions(&[("log", write_log)]);
    set_constants(
        lua,
        &[
            ("REDIS_VERSION_NUM", 0x07_04_00),
            ("LOG_DEBUG", 0),
            ("LOG_VERBOSE", 1),
            ("LOG_NOTICE", 2),
            ("LOG_WARNING", 3),
        ],
    );
}

pub(crate) fn push_api_table(lua: Lua) {
    push_common_api_table(lua);
    set_constants(
        lua,
        &[
            ("REPL_NONE", 0),
            ("REPL_AOF", 1),
            ("REPL_SLAVE", 2),
            ("REPL_REPLICA", 2),
            ("REPL_ALL", 3),
        ],
    );
    lua.set_functions(&[
        ("call", call_command),
        ("pcall", call_command_protected),
        ("acl_check_cmd", check_permission),
        ("error_reply", create_error_reply),
        ("status_reply", create_status_reply),
        ("sha1hex", compute_sha1),
        ("setresp", set_protocol),
        ("set_repl", check_replication_mode),
        ("replicate_commands", confirm_effect_replication),
        ("breakpoint", ignore_breakpoint),
        ("debug", ignore_debug_message),
    ]);
}

fn set_constants(lua: Lua, constants: &[(&str, u32)]) {
    for &(name, value) in constants {
        lua.push_number(value.into());
        lua.set_field(-2, name);
    }
}

fn push_error(lua: Lua, message: &str) {
    push_tagged_string(lua, "err", format!("ERR {message}").as_bytes());
}

pub(crate) fn raise_error(lua: Lua, message: &str) -> ! {
    push_error(lua, message);
    lua.raise_value()
}

fn parse_arguments(lua: Lua<'_>) -> Result<SmallVec<[LuaString<'_>; 8]>, &'static str> {
    if lua.get_top() == 0 {
        return Err("Please specify at least one argument for this redis lib call");
    }
    let mut arguments = SmallVec::new();
    for index in 1..=lua.get_top() {
        match lua.get_type(index) {
            Type::String => {}
            // Lua's own conversion keeps only 14 digits.
            Type::Number => {
                lua.push_string(DoubleBuffer::new().format(lua.get_number(index) + 0.0));
                lua.replace(index);
            }
            _ => return Err("Lua redis lib command arguments must be strings or integers"),
        }
        arguments.push(lua.check_string(index));
    }
    Ok(arguments)
}

/// Executes the command in the arguments and pushes its reply. Returns whether it succeeded.
fn execute_command(lua: Lua) -> Result<bool, &'static str> {
    let state = lua.get_script_state();
    let strings = parse_arguments(lua)?;
    let arguments: Arguments = strings.iter().map(AsRef::as_ref).collect();
    let command = resolve_command(&arguments).map_err(|error| match error {
        CommandError::WrongArity(_) => "Wrong number of args calling Redis command from script",
        _ => "Unknown Redis command called from script",
    })?;
    if command.flags.contains(CommandFlags::NOSCRIPT) {
        return Err("This Redis command is not allowed from script");
    }
    if state.is_read_only.get()
        && (command.is_write() || COMMANDS_WITH_SIDE_EFFECTS.contains(&command.name))
    {
        return Err("Write commands are not allowed from read-only scripts.");
    }
    lua.check_arguments(arguments.iter().map(|argument| argument.len()).sum());
    let protocol = state.protocol.get();
    let mut buffer = state.reply_buffer.take();
    buffer.clear();
    lua.with_host(|host| {
        host.call(command, &arguments, &mut ReplyWriter::new(&mut buffer, protocol))
    });
    lua.set_top(0);
    // A command costs about as much as 32 jumps.
    lua.poll_interrupt(buffer.len() + 2048);
    push_reply(lua, &mut buffer.as_slice(), protocol);
    let is_success = buffer[0] != b'-';
    if buffer.capacity() <= MAX_RETAINED_BUFFER_BYTES {
        state.reply_buffer.set(buffer);
    } else {
        lua.drop_buffer(buffer);
    }
    Ok(is_success)
}

extern "C-unwind" fn call_command(lua: Lua) -> c_int {
    match execute_command(lua) {
        Ok(true) => 1,
        Ok(false) => lua.raise_value(),
        Err(message) => raise_error(lua, message),
    }
}

extern "C-unwind" fn call_command_protected(lua: Lua) -> c_int {
    if let Err(message) = execute_command(lua) {
        push_error(lua, message);
    }
    1
}

extern "C-unwind" fn check_permission(lua: Lua) -> c_int {
    let strings = parse_arguments(lua).unwrap_or_else(|message| raise_error(lua, message));
    let arguments: Arguments = strings.iter().map(AsRef::as_ref).collect();
    let command = resolve_command(&arguments).unwrap_or_else(|error| match error {
        CommandError::WrongArity(_) => {
            raise_error(lua, "Wrong number of args for redis.acl_check_cmd()")
        }
        _ => raise_error(lua, "Invalid command passed to redis.acl_check_cmd()"),
    });
    lua.push_boolean(lua.with_host(|host| Ok(host.is_permitted(command, &arguments))));
    1
}

fn get_only_string(lua: Lua<'_>) -> Option<LuaString<'_>> {
    let text = lua.get_string(1).filter(|_| lua.get_top() == 1);
    if text.is_none() {
        push_error(lua, "wrong number or type of arguments");
    }
    text
}

extern "C-unwind" fn create_error_reply(lua: Lua) -> c_int {
    if let Some(text) = get_only_string(lua) {
        let text = trim_line_ending(text.strip_prefix(b"-").unwrap_or(&text));
        let code: &[u8] = if text.contains(&b' ') { b"" } else { b"ERR " };
        push_tagged_string(lua, "err", &[code, text].concat());
    }
    1
}

extern "C-unwind" fn create_status_reply(lua: Lua) -> c_int {
    if get_only_string(lua).is_some() {
        lua.wrap_in_table("ok");
    }
    1
}

extern "C-unwind" fn compute_sha1(lua: Lua) -> c_int {
    if lua.get_top() != 1 {
        raise_error(lua, "wrong number of arguments");
    }
    let string =
        matches!(lua.get_type(1), Type::String | Type::Number).then(|| lua.check_string(1));
    let bytes = string.as_deref().unwrap_or_default();
    lua.poll_interrupt(bytes.len());
    lua.push_string(lua.run_step(bytes.len(), || compute_digest(bytes)));
    1
}

extern "C-unwind" fn set_protocol(lua: Lua) -> c_int {
    if lua.get_top() != 1 {
        raise_error(lua, "redis.setresp() requires one argument.");
    }
    lua.get_script_state().protocol.set(match lua.get_number(1) as i32 {
        2 => Protocol::Resp2,
        3 => Protocol::Resp3,
        _ => raise_error(lua, "RESP version must be 2 or 3."),
    });
    0
}

/// `redis.set_repl` validates its argument and has no effect, because every write is logged.
extern "C-unwind" fn check_replication_mode(lua: Lua) -> c_int {
    if lua.get_top() != 1 {
        raise_error(lua, "redis.set_repl() requires one argument.");
    }
    if !(0.0..4.0).contains(&lua.get_number(1)) {
        raise_error(
            lua,
            "Invalid replication flags. Use REPL_AOF, REPL_REPLICA, REPL_ALL or REPL_NONE.",
        );
    }
    0
}

extern "C-unwind" fn confirm_effect_replication(lua: Lua) -> c_int {
    lua.push_boolean(true);
    1
}

/// As in Redis without a debugging session.
extern "C-unwind" fn ignore_breakpoint(lua: Lua) -> c_int {
    lua.push_boolean(false);
    1
}

extern "C-unwind" fn ignore_debug_message(_: Lua) -> c_int {
    0
}

extern "C-unwind" fn write_log(lua: Lua) -> c_int {
    if lua.get_top() < 2 {
        raise_error(lua, "redis.log() requires two arguments or more.");
    }
    if lua.get_type(1) != Type::Number {
        raise_error(lua, "First argument must be a number");
    }
    let strings: Vec<_> = (2..=lua.get_top())
        .filter(|&index| matches!(lua.get_type(index), Type::String | Type::Number))
        .map(|index| lua.check_string(index))
        .collect();
    let bytes: Vec<u8> = strings
        .iter()
        .flat_map(|string| b" ".iter().chain(string.iter()))
        .skip(1)
        .take(MAX_LOG_MESSAGE_BYTES)
        .copied()
        .collect();
    // As a field, the text is quoted and escaped, so a script cannot forge a log line.
    let text = &*String::from_utf8_lossy(&bytes);
    match lua.get_number(1) as i32 {
        0 => tracing::trace!(text, "script log"),
        1 => tracing::debug!(text, "script log"),
        2 => tracing::info!(text, "script log"),
        3 => tracing::warn!(text, "script log"),
        _ => raise_error(lua, "Invalid debug level."),
    }
    0
}
