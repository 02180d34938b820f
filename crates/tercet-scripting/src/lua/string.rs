//! Borrowed Lua strings.

use std::cell::Cell;
use std::ffi::c_char;
use std::ops::Deref;

unsafe extern "C" {
    /// The collector does not free a string while this count is nonzero.
    fn lua_getpincount(bytes: *const c_char) -> *mut u8;
}

/// The bytes of a Lua string, which stay valid even if the string is removed from the stack.
pub(crate) struct LuaString<'a> {
    /// Not a reference, which would have to stay valid for all of `'a`.
    bytes: *const [u8],
    pin_count: *const Cell<u8>,
    state: std::marker::PhantomData<&'a ()>,
}

impl LuaString<'_> {
    /// # Safety
    /// `lua_tolstring` just returned `bytes` and `length`, for a state that outlives the result.
    pub(super) unsafe fn pin(bytes: *const c_char, length: usize) -> Self {
        let string = Self {
            bytes: std::ptr::slice_from_raw_parts(bytes.cast(), length),
            // SAFETY: `bytes` follows the header of a live string.
            pin_count: unsafe { lua_getpincount(bytes) }.cast(),
            state: std::marker::PhantomData,
        };
        string.get_pin_count().update(|count| count.saturating_add(1));
        string
    }

    fn get_pin_count(&self) -> &Cell<u8> {
        // SAFETY: the string is live, and only this thread uses its state.
        unsafe { &*self.pin_count }
    }
}

impl Deref for LuaString<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: Lua strings are immutable and do not move, and this one is pinned.
        unsafe { &*self.bytes }
    }
}

impl AsRef<[u8]> for LuaString<'_> {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Drop for LuaString<'_> {
    fn drop(&mut self) {
        // A saturated count is unknown, so that string lives as long as its state.
        self.get_pin_count().update(|count| if count == u8::MAX { count } else { count - 1 });
    }
}

#[cfg(test)]
mod tests {
    use crate::lua::{GLOBALS, State};

    #[test]
    fn borrowed_string_survives_its_removal_from_the_stack() {
        for borrow_count in [1, 2, 255, 256, 257] {
            let result = State::new(1 << 20).enter(|lua| {
                lua.open_standard_libraries();
                lua.push_string([b'a'; 100]);
                let mut borrows: Vec<_> = (0..borrow_count).map(|_| lua.check_string(1)).collect();
                borrows.truncate(1);
                lua.pop(1);
                for byte in b'b'..=b'z' {
                    lua.push_field(GLOBALS, "collectgarbage");
                    lua.call(0, 0);
                    lua.push_string([byte; 100]);
                }
                borrows[0].to_vec()
            });
            assert_eq!(result, Ok(vec![b'a'; 100]), "borrow_count {borrow_count}");
        }
    }
}
