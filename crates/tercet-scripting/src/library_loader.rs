//! Execution of a library's top-level code, which registers its functions.

use std::ffi::c_int;
use std::time::{Duration, Instant};

use tercet_commands::CommandSpec;
use tercet_resp::ReplyWriter;

use crate::libraries::Function;
use crate::lua::{GLOBALS, Lua, LuaString, REGISTRY, State, Type};
use crate::redis_api::{push_common_api_table, raise_error};
use crate::sandbox::{
    call_user_function, forbid_undefined_names, freeze_recursively, set_api_names,
};
use crate::shebang::{parse_library, validate_name};
use crate::{Abort, ScriptError, ScriptFlags, ScriptHost};

pub(crate) const LOAD_TIMEOUT: Duration = Duration::from_millis(500);

/// Enforces `timeout`. Top-level code may not execute commands.
struct LoadHost {
    start: Instant,
    timeout: Duration,
}

impl ScriptHost for LoadHost {
    fn call(
        &mut self,
        _: &'static CommandSpec,
        _: &[&[u8]],
        reply: &mut ReplyWriter,
    ) -> Result<(), Abort> {
        reply.write_error("ERR Commands are not allowed while a library loads");
        Ok(())
    }

    fn check_interrupt(&mut self) -> Result<(), Abort> {
        if self.start.elapsed() < self.timeout { Ok(()) } else { Err(Abort) }
    }

    fn is_permitted(&mut self, _: &'static CommandSpec, _: &[&[u8]]) -> bool {
        false
    }
}

/// Runs `source`, and stores its callbacks in the registry from `first_registry_index` on.
pub(crate) fn load_library(
    state: &mut State,
    source: &[u8],
    first_registry_index: usize,
    timeout: Duration,
) -> Result<Vec<Function>, ScriptError> {
    let (_, code) = parse_library(source)?;
    let result = state.enter_with_host(&mut LoadHost { start: Instant::now(), timeout }, |lua| {
        // The library's environment is an empty table. Its metatable first refers to the
        // registration API, and afterwards to the globals.
        let metatable = 1;
        push_load_globals(lua, first_registry_index);
        lua.wrap_in_table("__index");
        lua.compile(code, c"@user_function");
        lua.push_table(0);
        lua.push_copy(metatable);
        lua.set_metatable(-2);
        lua.set_read_only(-1, true);
        lua.set_environment(-2);

        let registered_functions = &lua.get_script_state().registered_functions;
        registered_functions.replace(Some(Vec::new()));
        let result = call_user_function(lua, 0);
        let functions = registered_functions.take().unwrap_or_default();
        lua.push_copy(GLOBALS);
        lua.set_field(metatable, "__index");
        result.map(|()| functions)
    });
    let message = match result {
        Ok(Ok(Ok(functions))) if !functions.is_empty() => return Ok(functions),
        Ok(Ok(Ok(_))) => "No functions registered".to_owned(),
        Ok(Ok(Err(message))) => {
            format!("Error registering functions: {}", String::from_utf8_lossy(&message))
        }
        Ok(Err(message)) => format!("Error compiling function: {message}"),
        Err(Abort) => {
            let describe = |reason: &str| format!("Error registering functions: ERR {reason}");
            match state.take_limit_error() {
                Some(reason) => return Err(ScriptError::Limit(describe(&reason))),
                None => describe("FUNCTION LOAD timeout"),
            }
        }
    };
    Err(ScriptError::new(message))
}

fn push_load_globals(lua: Lua, first_registry_index: usize) {
    lua.push_table(0);
    let globals = lua.get_top();
    push_common_api_table(lua);
    lua.push_number(first_registry_index as f64);
    lua.push_closure(register_function, 1);
    lua.set_field(-2, "register_function");
    forbid_undefined_names(lua);
    set_api_names(lua, globals);
    forbid_undefined_names(lua);
    freeze_recursively(lua);
}

extern "C-unwind" fn register_function(lua: Lua) -> c_int {
    let Some(functions) = &mut *lua.get_script_state().registered_functions.borrow_mut() else {
        raise_error(lua, "redis.register_function can only be called on FUNCTION LOAD command");
    };
    let function = parse_registration(lua).unwrap_or_else(|message| raise_error(lua, message));
    lua.poll_interrupt(functions.len() * 64);
    if functions.iter().any(|other| other.name.eq_ignore_ascii_case(&function.name)) {
        raise_error(lua, "Function already exists in the library");
    }
    lua.push_upvalue();
    let registry_index = lua.get_number(-1) as usize + functions.len();
    lua.pop(1);
    lua.set_element(REGISTRY, registry_index);
    functions.push(function);
    0
}

/// Parses the arguments of `redis.register_function`, and leaves the callback at the top.
fn parse_registration(lua: Lua) -> Result<Function, &'static str> {
    let mut function =
        Function { name: String::new(), description: None, flags: ScriptFlags::empty() };
    let name = match (lua.get_top(), lua.get_type(1)) {
        (1, Type::Table) => parse_named_arguments(lua, &mut function)?,
        (1, _) => {
            return Err(
                "calling redis.register_function with a single argument is only applicable to Lua table (representing named arguments).",
            );
        }
        (2, Type::String | Type::Number) if lua.get_type(2) == Type::Function => {
            lua.check_string(1)
        }
        (2, Type::String | Type::Number) => {
            return Err("second argument to redis.register_function must be a function");
        }
        (2, _) => return Err("first argument to redis.register_function must be a string"),
        _ => return Err("wrong number of arguments to redis.register_function"),
    };
    function.name = validate_name(&name)?.to_owned();
    Ok(function)
}

/// Returns the name.
fn parse_named_arguments<'a>(
    lua: Lua<'a>,
    function: &mut Function,
) -> Result<LuaString<'a>, &'static str> {
    let mut name = None;
    lua.push_nil();
    while lua.push_next_entry(1) {
        let text = lua.get_string(-1);
        match lua
            .get_string(-2)
            .ok_or("unknown argument given to redis.register_function")?
            .to_ascii_lowercase()
            .as_slice()
        {
            b"function_name" => {
                name = Some(text.ok_or(
                    "function_name argument given to redis.register_function must be a string",
                )?)
            }
            b"description" => {
                function.description = Some(
                    text.ok_or(
                        "description argument given to redis.register_function must be a string",
                    )?
                    .to_vec(),
                )
            }
            b"callback" if lua.get_type(-1) == Type::Function => {}
            b"callback" => {
                return Err(
                    "callback argument given to redis.register_function must be a function",
                );
            }
            b"flags" => function.flags = parse_flags(lua)?,
            _ => return Err("unknown argument given to redis.register_function"),
        }
        lua.set_top(2);
    }
    let name = name.ok_or("redis.register_function must get a function name argument")?;
    if lua.push_field(1, "callback") != Type::Function {
        return Err("redis.register_function must get a callback argument");
    }
    Ok(name)
}

fn parse_flags(lua: Lua) -> Result<ScriptFlags, &'static str> {
    if lua.get_type(-1) != Type::Table {
        return Err(
            "flags argument to redis.register_function must be a table representing function flags",
        );
    }
    let (mut flags, mut index) = (ScriptFlags::empty(), 1);
    while lua.push_element(-1, index) != Type::Nil {
        flags |= lua
            .get_string(-1)
            .as_deref()
            .and_then(ScriptFlags::parse_name)
            .ok_or("unknown flag given")?;
        lua.pop(1);
        index += 1;
    }
    Ok(flags)
}
