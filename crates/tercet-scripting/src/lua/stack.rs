//! Operations on the stack of a running Lua function.

use std::ffi::{CStr, c_int};
use std::marker::PhantomData;

use mlua_sys as ffi;

use super::LuaString;

pub(crate) const GLOBALS: c_int = ffi::LUA_GLOBALSINDEX;
pub(crate) const REGISTRY: c_int = ffi::LUA_REGISTRYINDEX;

/// Takes its arguments from the stack, and returns the number of results that it pushed.
pub(crate) type NativeFunction = extern "C-unwind" fn(Lua) -> c_int;

unsafe extern "C-unwind" {
    /// Makes room for one value, and for those that raising an error pushes.
    fn lua_reserve(state: *mut ffi::lua_State);
    fn lua_setreadonly(state: *mut ffi::lua_State, index: c_int, is_read_only: c_int);
    fn lua_pollinterrupt(state: *mut ffi::lua_State, size: usize);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Type {
    /// Also an absent argument.
    Nil,
    Boolean,
    Number,
    String,
    Table,
    Function,
    /// `cjson.null`, the only light userdata that scripts can reach.
    JsonNull,
    Other,
}

/// The stack of a native function, valid for the duration `'a` of its call.
///
/// Pushes grow the stack, and any method may raise a Lua error. A method panics where the C API
/// would have undefined behaviour: on an invalid index, a missing operand or one of the wrong type.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub(crate) struct Lua<'a>(*mut ffi::lua_State, PhantomData<&'a ()>);

/// Calls a C API function on the state.
macro_rules! call_api {
    ($lua:ident, $function:path $(, $argument:expr)*) => {
        // SAFETY: the state is valid for `'a`, and each method checks its indexes and operands.
        unsafe { $function($lua.0 $(, $argument)*) }
    };
}

/// Calls a C API function that pushes one value.
macro_rules! push_value {
    ($lua:ident, $($call:tt)*) => {{
        call_api!($lua, lua_reserve);
        call_api!($lua, $($call)*)
    }};
}

impl<'a> Lua<'a> {
    /// # Safety
    /// `state` must belong to a live [`super::State`] for `'a`.
    pub(super) unsafe fn from_raw(state: *mut ffi::lua_State) -> Self {
        Self(state, PhantomData)
    }

    pub(super) fn as_raw(self) -> *mut ffi::lua_State {
        self.0
    }

    pub(crate) fn get_top(self) -> c_int {
        call_api!(self, ffi::lua_gettop)
    }

    fn require_operands(self, count: c_int) {
        assert!((0..=self.get_top()).contains(&count), "the stack lacks {count} operands");
    }

    /// Returns `index` if it can be read. A positive index above the top reads as nil.
    fn validate_index(self, index: c_int) -> c_int {
        if index > 0 || index == REGISTRY || index == GLOBALS {
            index
        } else {
            self.validate_position(index)
        }
    }

    /// Returns `index` if it names a value on the stack.
    fn validate_position(self, index: c_int) -> c_int {
        let is_valid = (1..=self.get_top().unsigned_abs()).contains(&index.unsigned_abs());
        assert!(is_valid, "index {index} is not on the stack");
        index
    }

    /// Returns `index` if it names a table.
    fn validate_table(self, index: c_int) -> c_int {
        assert!(self.get_type(index) == Type::Table, "index {index} is not a table");
        index
    }

    pub(crate) fn set_top(self, length: c_int) {
        assert!(length >= 0, "length {length} is negative");
        (self.get_top()..length).for_each(|_| self.push_nil());
        call_api!(self, ffi::lua_settop, length);
    }

    pub(crate) fn pop(self, count: c_int) {
        self.require_operands(count);
        call_api!(self, ffi::lua_settop, -count - 1);
    }

    /// Moves the top value to `index`.
    pub(crate) fn insert(self, index: c_int) {
        call_api!(self, ffi::lua_insert, self.validate_position(index));
    }

    /// Pops the top value into `index`.
    pub(crate) fn replace(self, index: c_int) {
        call_api!(self, ffi::lua_replace, self.validate_position(index));
    }

    pub(crate) fn get_type(self, index: c_int) -> Type {
        match call_api!(self, ffi::lua_type, self.validate_index(index)) {
            ffi::LUA_TNONE | ffi::LUA_TNIL => Type::Nil,
            ffi::LUA_TBOOLEAN => Type::Boolean,
            ffi::LUA_TNUMBER => Type::Number,
            ffi::LUA_TSTRING => Type::String,
            ffi::LUA_TTABLE => Type::Table,
            ffi::LUA_TFUNCTION => Type::Function,
            ffi::LUA_TLIGHTUSERDATA => Type::JsonNull,
            _ => Type::Other,
        }
    }

    pub(crate) fn get_type_name(self, index: c_int) -> &'static str {
        // SAFETY: type names are static C strings.
        unsafe { CStr::from_ptr(ffi::luaL_typename(self.0, self.validate_index(index))) }
            .to_str()
            .expect("type names are ASCII")
    }

    pub(crate) fn is_truthy(self, index: c_int) -> bool {
        call_api!(self, ffi::lua_toboolean, self.validate_index(index)) != 0
    }

    /// Returns a number or the value of a numeric string, and otherwise 0.
    pub(crate) fn get_number(self, index: c_int) -> f64 {
        call_api!(self, ffi::lua_tonumber, self.validate_index(index))
    }

    /// Returns the bytes of a string. Numbers are not converted.
    pub(crate) fn get_string(self, index: c_int) -> Option<LuaString<'a>> {
        (self.get_type(index) == Type::String).then(|| self.check_string(index))
    }

    /// Returns a string argument. A number is converted in place.
    pub(crate) fn check_string(self, index: c_int) -> LuaString<'a> {
        let mut length = 0;
        let bytes =
            call_api!(self, ffi::luaL_checklstring, self.validate_index(index), &mut length);
        // SAFETY: `luaL_checklstring` returns the result of `lua_tolstring`, or raises an error.
        unsafe { LuaString::pin(bytes, length) }
    }

    pub(crate) fn check_number(self, index: c_int) -> f64 {
        call_api!(self, ffi::luaL_checknumber, self.validate_index(index))
    }

    pub(crate) fn check_optional_integer(self, index: c_int) -> Option<i64> {
        (self.get_type(index) != Type::Nil).then(|| self.check_number(index) as i64)
    }

    pub(crate) fn check_argument(self, is_valid: bool, index: c_int, message: &CStr) {
        if !is_valid {
            call_api!(self, ffi::luaL_argerror, index, message.as_ptr());
        }
    }

    pub(crate) fn push_nil(self) {
        push_value!(self, ffi::lua_pushnil);
    }

    pub(crate) fn push_json_null(self) {
        push_value!(self, ffi::lua_pushlightuserdata, std::ptr::null_mut());
    }

    pub(crate) fn push_boolean(self, value: bool) {
        push_value!(self, ffi::lua_pushboolean, value.into());
    }

    pub(crate) fn push_number(self, value: f64) {
        push_value!(self, ffi::lua_pushnumber, value);
    }

    pub(crate) fn push_string(self, bytes: impl AsRef<[u8]>) {
        let bytes = bytes.as_ref();
        push_value!(self, ffi::lua_pushlstring_, bytes.as_ptr().cast(), bytes.len());
    }

    pub(crate) fn push_copy(self, index: c_int) {
        push_value!(self, ffi::lua_pushvalue, self.validate_index(index));
    }

    pub(crate) fn push_table(self, array_capacity: usize) {
        push_value!(self, ffi::lua_createtable, array_capacity.try_into().unwrap_or(0), 0);
    }

    /// Pops `upvalue_count` values and pushes a closure over them.
    pub(crate) fn push_closure(self, function: NativeFunction, upvalue_count: u8) {
        self.require_operands(upvalue_count.into());
        // SAFETY: `Lua` is a transparent wrapper of the state pointer, so the ABIs are equal.
        let function =
            unsafe { std::mem::transmute::<NativeFunction, ffi::lua_CFunction>(function) };
        push_value!(self, ffi::lua_pushcclosure, function, upvalue_count.into());
    }

    /// Pushes the running closure's first upvalue.
    pub(crate) fn push_upvalue(self) {
        push_value!(self, ffi::lua_pushvalue, ffi::lua_upvalueindex(1));
    }

    /// Returns `#table`, which is at least the number of elements before the first nil.
    pub(crate) fn get_length(self, table: c_int) -> usize {
        call_api!(self, ffi::lua_objlen, self.validate_index(table))
    }

    /// Pushes `table[index]`, without metamethods.
    pub(crate) fn push_element(self, table: c_int, index: usize) -> Type {
        push_value!(self, ffi::lua_rawgeti_, self.validate_table(table), index as c_int);
        self.get_type(-1)
    }

    /// Replaces the key at the top with `table[key]`, without metamethods.
    pub(crate) fn look_up_key(self, table: c_int) -> Type {
        self.require_operands(1);
        call_api!(self, ffi::lua_rawget_, self.validate_table(table));
        self.get_type(-1)
    }

    /// Pushes `table[name]`, without metamethods.
    pub(crate) fn push_field(self, table: c_int, name: impl AsRef<[u8]>) -> Type {
        self.push_string(name);
        self.look_up_key(shift_index(table))
    }

    /// Replaces the key at the top with the next key and value of `table`, or pops it at the end.
    pub(crate) fn push_next_entry(self, table: c_int) -> bool {
        self.require_operands(1);
        push_value!(self, ffi::lua_next, self.validate_table(table)) != 0
    }

    /// Calls `visit` with the stack indexes of each key and value in `table`.
    pub(crate) fn for_each_entry(self, table: c_int, mut visit: impl FnMut(c_int, c_int)) {
        self.push_nil();
        let key = self.get_top();
        while self.push_next_entry(shift_index(table)) {
            self.poll_interrupt(0);
            visit(key, key + 1);
            self.set_top(key);
        }
    }

    /// Pops a value into `table[index]`.
    pub(crate) fn set_element(self, table: c_int, index: usize) {
        self.require_operands(1);
        call_api!(self, ffi::lua_rawseti_, self.validate_table(table), index as c_int);
    }

    /// Pops a value and the key below it into `table`.
    pub(crate) fn set_entry(self, table: c_int) {
        self.require_operands(2);
        call_api!(self, ffi::lua_rawset, self.validate_table(table));
    }

    /// Pops a value into `table[name]`.
    pub(crate) fn set_field(self, table: c_int, name: impl AsRef<[u8]>) {
        self.push_string(name);
        self.insert(-2);
        self.set_entry(shift_index(table));
    }

    /// Adds `functions` to the table at the top.
    pub(crate) fn set_functions(self, functions: &[(&str, NativeFunction)]) {
        for &(name, function) in functions {
            self.push_closure(function, 0);
            self.set_field(-2, name);
        }
    }

    /// Replaces the top value with the table `{name = value}`.
    pub(crate) fn wrap_in_table(self, name: &str) {
        self.push_table(0);
        self.insert(-2);
        self.set_field(-2, name);
    }

    /// Pushes the metatable of the value at `index`, if it has one.
    pub(crate) fn push_metatable(self, index: c_int) -> bool {
        push_value!(self, ffi::lua_getmetatable, self.validate_index(index)) != 0
    }

    /// Pops a table and makes it the metatable of `table`.
    pub(crate) fn set_metatable(self, table: c_int) {
        self.validate_table(-1);
        call_api!(self, ffi::lua_setmetatable, self.validate_table(table));
    }

    /// Pops a table and makes it the environment of `function`.
    pub(crate) fn set_environment(self, function: c_int) {
        self.validate_table(-1);
        call_api!(self, ffi::lua_setfenv, self.validate_position(function));
    }

    pub(crate) fn set_read_only(self, table: c_int, is_read_only: bool) {
        call_api!(self, lua_setreadonly, self.validate_table(table), is_read_only.into());
    }

    /// Pops a value into `table[name]`, where `table` is the absolute index of a read-only table.
    pub(crate) fn set_read_only_field(self, table: c_int, name: &str) {
        // Restores the protection even if the assignment raises a memory error.
        struct Guard<'a>(Lua<'a>, c_int);
        impl Drop for Guard<'_> {
            fn drop(&mut self) {
                self.0.set_read_only(self.1, true);
            }
        }
        let _guard = Guard(self, table);
        self.set_read_only(table, false);
        self.set_field(table, name);
    }

    /// Opens the base, coroutine, table, string and math libraries.
    pub(crate) fn open_standard_libraries(self) {
        for open in [ffi::luaopen_base, ffi::luaopen_table, ffi::luaopen_string, ffi::luaopen_math]
        {
            push_value!(self, ffi::lua_pushcclosure, open, 0);
            self.call(0, 0);
        }
    }

    /// Pushes the compiled `source`, or raises its syntax error.
    pub(crate) fn compile(self, source: &[u8], chunk_name: &CStr) {
        if push_value!(
            self,
            ffi::luaL_loadbuffer,
            source.as_ptr().cast(),
            source.len(),
            chunk_name.as_ptr()
        ) != 0
        {
            self.raise_value();
        }
    }

    /// The function's own position has room for one result.
    fn validate_call(self, argument_count: c_int, result_count: c_int) {
        assert!(
            (0..self.get_top()).contains(&argument_count),
            "argument_count is {argument_count}"
        );
        assert!((0..=1).contains(&result_count), "result_count is {result_count}");
    }

    pub(crate) fn call(self, argument_count: c_int, result_count: c_int) {
        self.validate_call(argument_count, result_count);
        call_api!(self, ffi::lua_call, argument_count, result_count);
    }

    /// Calls a function, keeping all results if `result_count` is `None`. On failure, pushes the
    /// error as transformed by the function at index `handler` and returns false.
    pub(crate) fn try_call(
        self,
        argument_count: c_int,
        result_count: Option<c_int>,
        handler: Option<c_int>,
    ) -> bool {
        self.validate_call(argument_count, result_count.unwrap_or(0));
        call_api!(
            self,
            ffi::lua_pcall,
            argument_count,
            result_count.unwrap_or(ffi::LUA_MULTRET),
            handler.map_or(0, |handler| self.validate_position(handler))
        ) == 0
    }

    /// Returns `source:line` of the innermost Lua function near the top of the call stack.
    pub(crate) fn find_source_location(self) -> Option<String> {
        // SAFETY: `lua_Debug` is plain data, and option `S` sets `source` to a live C string.
        (1..=3).find_map(|level| unsafe {
            let mut frame: ffi::lua_Debug = std::mem::zeroed();
            let is_lua_function = ffi::lua_getstack(self.0, level, &mut frame) != 0
                && ffi::lua_getinfo(self.0, c"Sl".as_ptr(), &mut frame) != 0
                && frame.currentline > 0;
            is_lua_function.then(|| {
                format!("{}:{}", CStr::from_ptr(frame.source).to_string_lossy(), frame.currentline)
            })
        })
    }

    /// Raises the top value as an error.
    pub(crate) fn raise_value(self) -> ! {
        self.require_operands(1);
        call_api!(self, ffi::lua_error)
    }

    /// Raises `message`, prefixed with the caller's source location.
    pub(crate) fn raise(self, message: impl AsRef<[u8]>) -> ! {
        push_value!(self, ffi::luaL_where, 1);
        self.push_string(message);
        call_api!(self, ffi::lua_concat, 2);
        self.raise_value()
    }

    /// Accounts for work on `byte_count` bytes, and raises an error if the host aborts the script.
    pub(crate) fn poll_interrupt(self, byte_count: usize) {
        call_api!(self, lua_pollinterrupt, byte_count);
    }
}

/// Returns the index that names the same value after one push.
fn shift_index(index: c_int) -> c_int {
    if index < 0 && index > REGISTRY { index - 1 } else { index }
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use super::*;
    use crate::lua::State;

    #[test]
    fn invalid_indexes_and_operands_panic() {
        let operations: [fn(Lua); 12] = [
            |lua| lua.pop(2),
            |lua| lua.pop(-1),
            |lua| lua.insert(REGISTRY),
            |lua| lua.replace(GLOBALS),
            |lua| lua.push_copy(-2),
            |lua| _ = lua.get_type(0),
            |lua| _ = lua.push_element(1, 1),
            |lua| _ = lua.push_next_entry(2),
            |lua| lua.set_entry(GLOBALS),
            |lua| lua.set_metatable(GLOBALS),
            |lua| lua.call(1, 0),
            |lua| lua.call(0, 1000),
        ];
        for (index, operation) in operations.into_iter().enumerate() {
            let result = catch_unwind(|| {
                State::new(1 << 20).enter(|lua| {
                    lua.push_number(1.0);
                    operation(lua);
                })
            });
            assert!(result.is_err(), "operation {index} returned {result:?}");
        }
    }

    #[test]
    fn excessive_result_count_is_an_error() {
        extern "C-unwind" fn return_absent_results(_: Lua) -> c_int {
            1000
        }
        let result = State::new(1 << 20).enter(|lua| {
            lua.push_closure(return_absent_results, 0);
            lua.call(0, 1);
        });
        assert_eq!(result, Err("invalid result count".to_owned()));
    }
}
