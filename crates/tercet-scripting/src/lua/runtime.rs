//! Ownership of a Lua state: its allocator, error propagation and interrupts.

use std::alloc::{self, Layout};
use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_uint, c_void};
use std::mem::MaybeUninit;
use std::panic::{self, AssertUnwindSafe};
use std::ptr::{self, NonNull};
use std::rc::Rc;
use std::sync::atomic::AtomicPtr;
use std::time::{Duration, Instant};

use mlua_sys as ffi;

use super::Lua;
use crate::sandbox::ScriptState;
use crate::{Abort, REQUIRED_STACK_BYTES, ScriptHost};

/// The number of jumps and calls between two readings of the clock.
const POLL_BUDGET: isize = 512;
const INTERRUPT_INTERVAL: Duration = Duration::from_micros(100);
/// The largest alignment of any field in Lua's objects.
const ALLOCATION_ALIGNMENT: usize = 8;

/// Work on this many bytes takes up to about a millisecond.
const MAX_INLINE_BYTES: usize = 1 << 20;
const MIN_PAGE_BYTES: usize = 4096;
/// More than an encoder appends between two calls of [`Lua::check_buffer`], strings aside.
const BUFFER_MARGIN_BYTES: usize = 4096;
/// The limit of a command's arguments, relative to that of the heap.
const MAX_ARGUMENT_RATIO: usize = 4;

type ProtectedBody = unsafe extern "C-unwind" fn(Lua, *mut c_void);

unsafe extern "C" {
    fn lua_resetcollector(state: *mut ffi::lua_State);
    /// The allocator may suspend its coroutine, which unwinds if it is dropped.
    fn lua_newstate(
        allocator: unsafe extern "C-unwind" fn(*mut c_void, *mut u8, usize, usize) -> *mut u8,
        user_data: *mut c_void,
    ) -> *mut ffi::lua_State;
}

/// Mirrors `TercetHooks` in build/tercet.h.
#[repr(C)]
struct Hooks {
    budget: Cell<isize>,
    last_serial: Cell<c_uint>,
    is_collector_changed: Cell<bool>,
    should_abort: extern "C-unwind" fn(Lua) -> c_int,
    reserve_stack: extern "C-unwind" fn(Lua),
    abort_script: unsafe extern "C-unwind" fn(Lua, *const c_char),
    throw_error: extern "C-unwind" fn(),
    catch_error: unsafe extern "C-unwind" fn(ProtectedBody, Lua, *mut c_void),
}

/// The Rust data of one Lua state, reachable through the allocator's user data.
#[repr(C)]
struct Runtime {
    hooks: Hooks,
    used_bytes: Cell<usize>,
    limit_bytes: usize,
    /// The size of the last buffer outside the heap that the running script has checked.
    buffer_bytes: Cell<usize>,
    /// The whole stack, once the running script has recursed deeply.
    stack_bytes: Cell<usize>,
    /// What the host permits for the heap, that buffer and the stack together.
    reserved_bytes: Cell<usize>,
    host: Cell<Option<NonNull<dyn ScriptHost>>>,
    last_interrupt_time: Cell<Option<Instant>>,
    is_aborted: Cell<bool>,
    /// Lua does not restore a table whose resizing fails, so the state must then be replaced.
    has_failed_allocation: Cell<bool>,
    /// The message of the limit that aborted the running script.
    limit_error: Cell<Option<String>>,
    script_state: ScriptState,
}

/// The unwind payload of a Lua error, whose value stays on the Lua stack.
struct LuaError;

/// An owned Lua state.
pub(crate) struct State {
    main_thread: *mut ffi::lua_State,
    /// An `Rc`, because a `Box` must not be aliased by the pointer that Lua holds.
    runtime: Rc<Runtime>,
}

// SAFETY: a Lua state uses no thread-local data. The other references to `runtime`, and the pointer
// to the host, exist only during a call that borrows the state.
unsafe impl Send for State {}

impl State {
    pub(crate) fn new(limit_bytes: usize) -> Self {
        let runtime = Rc::new(Runtime {
            hooks: Hooks {
                budget: Cell::new(POLL_BUDGET),
                last_serial: Cell::new(0),
                is_collector_changed: Cell::new(false),
                should_abort,
                reserve_stack,
                abort_script,
                throw_error,
                catch_error,
            },
            used_bytes: Cell::new(0),
            limit_bytes,
            buffer_bytes: Cell::new(0),
            stack_bytes: Cell::new(0),
            reserved_bytes: Cell::new(usize::MAX),
            host: Cell::new(None),
            last_interrupt_time: Cell::new(None),
            is_aborted: Cell::new(false),
            has_failed_allocation: Cell::new(false),
            limit_error: Cell::new(None),
            script_state: ScriptState::default(),
        });
        // SAFETY: `runtime` starts with `Hooks` and outlives the state, which `drop` closes.
        let main_thread =
            unsafe { lua_newstate(reallocate, Rc::as_ptr(&runtime).cast_mut().cast()) };
        assert!(!main_thread.is_null(), "limit_bytes {limit_bytes} is too small for a Lua state");
        Self { main_thread, runtime }
    }

    /// Includes garbage.
    pub(crate) fn get_heap_bytes(&self) -> usize {
        self.runtime.used_bytes.get()
    }

    pub(crate) fn has_failed_allocation(&self) -> bool {
        self.runtime.has_failed_allocation.get()
    }

    /// After an abort, returns its message if the cause was a limit and not the host.
    pub(crate) fn take_limit_error(&self) -> Option<String> {
        self.runtime.limit_error.take()
    }

    /// Runs `body` on an empty stack, and returns the message of any Lua error that it raises.
    pub(crate) fn enter<T>(&mut self, body: impl FnOnce(Lua) -> T) -> Result<T, String> {
        unsafe extern "C-unwind" fn call_closure(state: *mut ffi::lua_State) -> c_int {
            // SAFETY: `lua_cpcall` passes the pointer to `closure` below, which outlives the call.
            unsafe {
                let closure = ffi::lua_touserdata(state, 1).cast::<&mut dyn FnMut(Lua)>();
                ffi::lua_settop(state, 0);
                (*closure)(Lua::from_raw(state));
            }
            0
        }
        self.runtime.hooks.budget.set(POLL_BUDGET);
        let (mut body, mut result) = (Some(body), None);
        let mut closure: &mut dyn FnMut(Lua) =
            &mut |lua| result = body.take().map(|body| body(lua));
        // SAFETY: the state is valid and `&mut self` shows that it is not running.
        let (status, lua) = unsafe {
            (
                ffi::lua_cpcall(self.main_thread, call_closure, (&raw mut closure).cast()),
                Lua::from_raw(self.main_thread),
            )
        };
        if self.runtime.hooks.is_collector_changed.take() {
            // SAFETY: the state is valid.
            unsafe { lua_resetcollector(self.main_thread) };
        }
        result.ok_or_else(|| {
            let message = match status {
                ffi::LUA_ERRMEM => describe_memory_error(self.runtime.limit_bytes),
                _ => String::from_utf8_lossy(
                    lua.get_string(-1).as_deref().unwrap_or(b"unknown error"),
                )
                .into_owned(),
            };
            lua.set_top(0);
            message
        })
    }

    /// Like [`Self::enter`], with `host` available to [`Lua::with_host`] and polled for interrupts.
    pub(crate) fn enter_with_host<T>(
        &mut self,
        host: &mut dyn ScriptHost,
        body: impl FnOnce(Lua) -> T,
    ) -> Result<Result<T, String>, Abort> {
        struct HostGuard(Rc<Runtime>);
        impl Drop for HostGuard {
            fn drop(&mut self) {
                self.0.host.set(None);
                self.0.buffer_bytes.set(0);
                self.0.stack_bytes.set(0);
                self.0.reserved_bytes.set(usize::MAX);
            }
        }
        // SAFETY: only the lifetime changes, and the guard removes the pointer before it ends.
        let host = unsafe {
            std::mem::transmute::<NonNull<dyn ScriptHost + '_>, NonNull<dyn ScriptHost>>(
                NonNull::from(host),
            )
        };
        let _guard = HostGuard(Rc::clone(&self.runtime));
        self.runtime.host.set(Some(host));
        self.runtime.last_interrupt_time.set(None);
        self.runtime.reserved_bytes.set(0);
        self.runtime.reserve_memory(self.get_heap_bytes());
        let result = self.enter(body);
        if self.runtime.is_aborted.take() { Err(Abort) } else { Ok(result) }
    }
}

impl Drop for State {
    fn drop(&mut self) {
        // SAFETY: the state is not used again. Scripts cannot create finalizers, so no Lua code runs.
        unsafe { ffi::lua_close(self.main_thread) }
        // The allocator trusts the size that Lua passes with each block.
        debug_assert_eq!(self.get_heap_bytes(), 0, "Lua leaked a block, or passed a wrong size");
    }
}

impl<'a> Lua<'a> {
    fn get_runtime(self) -> &'a Runtime {
        let mut user_data = ptr::null_mut();
        // SAFETY: every state is created by `State::new`, with a `Runtime` that outlives it.
        unsafe {
            ffi::lua_getallocf(self.as_raw(), &mut user_data);
            &*user_data.cast::<Runtime>()
        }
    }

    pub(crate) fn get_script_state(self) -> &'a ScriptState {
        &self.get_runtime().script_state
    }

    /// Calls the host, and raises an uncatchable error if it aborts the script.
    pub(crate) fn with_host<T>(
        self,
        call: impl FnOnce(&mut dyn ScriptHost) -> Result<T, Abort>,
    ) -> T {
        self.get_runtime().call_host(call).unwrap_or_else(|| self.raise("the script was aborted"))
    }

    /// Raises an uncatchable error, for a limit that Redis does not have.
    pub(crate) fn abort_at_limit(self, message: String) -> ! {
        self.get_runtime().abort_at_limit(message);
        self.raise("the script was aborted")
    }

    /// Runs `step`, which works on `byte_count` bytes without the Lua state.
    pub(crate) fn run_step<T: Send>(self, byte_count: usize, step: impl FnOnce() -> T + Send) -> T {
        self.get_runtime().run_step(byte_count, step)
    }

    /// Applies the memory limits to a buffer outside the Lua heap that is about to grow by
    /// `added_bytes`, and polls for interrupts. Its first `ignored_bytes` are not the script's.
    pub(crate) fn check_buffer(
        self,
        buffer: &mut Vec<u8>,
        ignored_bytes: usize,
        added_bytes: usize,
    ) {
        let (runtime, length) = (self.get_runtime(), buffer.len() - ignored_bytes + added_bytes);
        self.reserve_buffer(length, runtime.limit_bytes);
        let margin_bytes = added_bytes + BUFFER_MARGIN_BYTES;
        if length > MAX_INLINE_BYTES && buffer.capacity() - buffer.len() < margin_bytes {
            runtime.run_step(buffer.len(), || buffer.reserve(margin_bytes));
        }
        self.poll_interrupt(added_bytes);
    }

    /// Applies the memory limits to the arguments of a command, which the host may copy. They may
    /// repeat one string, so the heap's limit does not bound them.
    pub(crate) fn check_arguments(self, total_bytes: usize) {
        let runtime = self.get_runtime();
        self.reserve_buffer(total_bytes, MAX_ARGUMENT_RATIO * runtime.limit_bytes);
        runtime.buffer_bytes.set(0);
    }

    #[inline]
    fn reserve_buffer(self, length: usize, limit_bytes: usize) {
        let runtime = self.get_runtime();
        runtime.buffer_bytes.set(length);
        if length > limit_bytes {
            self.abort_at_limit(describe_memory_error(limit_bytes));
        }
        if !runtime.reserve_memory(runtime.used_bytes.get()) {
            self.raise("the script was aborted");
        }
    }

    /// Appends `bytes`, which may be long, to a buffer outside the Lua heap.
    pub(crate) fn extend_buffer(self, buffer: &mut Vec<u8>, bytes: &[u8]) {
        self.check_buffer(buffer, 0, bytes.len());
        self.run_step(bytes.len(), || buffer.extend_from_slice(bytes));
    }

    /// Frees a buffer outside the Lua heap.
    pub(crate) fn drop_buffer(self, buffer: Vec<u8>) {
        self.run_step(buffer.capacity(), || drop(buffer));
        self.get_runtime().buffer_bytes.set(0);
    }

    /// Pushes `buffer` as a string.
    pub(crate) fn push_buffer(self, buffer: Vec<u8>) {
        self.push_string(&buffer);
        self.drop_buffer(buffer);
    }
}

fn describe_memory_error(limit_bytes: usize) -> String {
    format!("Script exceeded the memory limit of {limit_bytes} bytes")
}

impl Runtime {
    /// Redis has no such limit, so no script expects to continue after it.
    #[cold]
    fn abort_at_limit(&self, message: String) {
        self.call_host(|_| {
            self.limit_error.set(Some(message));
            Err::<(), _>(Abort)
        });
    }

    /// Returns the allocator's result for a failure.
    #[cold]
    fn fail_allocation(&self) -> *mut u8 {
        self.has_failed_allocation.set(true);
        self.abort_at_limit(describe_memory_error(self.limit_bytes));
        ptr::null_mut()
    }

    /// Returns false if the script is aborted instead of getting memory for a heap of `heap_bytes`.
    #[inline]
    fn reserve_memory(&self, heap_bytes: usize) -> bool {
        let total_bytes = heap_bytes + self.buffer_bytes.get() + self.stack_bytes.get();
        total_bytes <= self.reserved_bytes.get() || self.raise_reservation(total_bytes)
    }

    #[cold]
    fn raise_reservation(&self, min_bytes: usize) -> bool {
        let bytes = min_bytes + min_bytes / 4;
        let is_reserved = self.call_host(|host| host.reserve_memory(bytes)).is_some();
        if is_reserved {
            self.reserved_bytes.set(bytes);
        }
        is_reserved
    }

    #[inline]
    fn run_step<T: Send>(&self, byte_count: usize, step: impl FnOnce() -> T + Send) -> T {
        if byte_count <= MAX_INLINE_BYTES {
            return step();
        }
        let (mut step, mut result) = (Some(step), None);
        let mut run_once = || result = result.take().or_else(|| step.take().map(|step| step()));
        self.call_host(|host| {
            host.offload_step(&mut run_once);
            Ok(())
        });
        // An aborted script has no host.
        run_once();
        result.expect("the step has run")
    }

    /// Returns `None` if there is no host or the script is aborted.
    fn call_host<T>(
        &self,
        call: impl FnOnce(&mut dyn ScriptHost) -> Result<T, Abort>,
    ) -> Option<T> {
        let mut host = self.host.take()?;
        // SAFETY: `enter_with_host` holds the exclusive borrow, and `take` prevents a second one.
        let result = call(unsafe { host.as_mut() });
        match result {
            Ok(_) => self.host.set(Some(host)),
            // With no budget, every later jump or call raises again, so `pcall` cannot resume.
            Err(Abort) => {
                self.is_aborted.set(true);
                self.hooks.budget.set(0);
            }
        }
        result.ok()
    }
}

extern "C-unwind" fn should_abort(lua: Lua) -> c_int {
    let runtime = lua.get_runtime();
    if !runtime.is_aborted.get() {
        runtime.hooks.budget.set(POLL_BUDGET);
        match runtime.last_interrupt_time.get() {
            Some(time) if time.elapsed() < INTERRUPT_INTERVAL => return 0,
            Some(_) => _ = runtime.call_host(|host| host.check_interrupt()),
            None => {}
        }
        runtime.last_interrupt_time.set(Some(Instant::now()));
    }
    runtime.is_aborted.get().into()
}

/// An abort takes effect at the poll of the call that follows.
extern "C-unwind" fn reserve_stack(lua: Lua) {
    let runtime = lua.get_runtime();
    runtime.stack_bytes.set(REQUIRED_STACK_BYTES);
    runtime.reserve_memory(runtime.used_bytes.get());
}

unsafe extern "C-unwind" fn abort_script(lua: Lua, message: *const c_char) {
    // SAFETY: each caller passes a string literal.
    lua.abort_at_limit(unsafe { CStr::from_ptr(message) }.to_string_lossy().into_owned())
}

extern "C-unwind" fn throw_error() {
    // Unlike `panic!`, this does not call the panic hook.
    panic::resume_unwind(Box::new(LuaError))
}

unsafe extern "C-unwind" fn catch_error(body: ProtectedBody, lua: Lua, data: *mut c_void) {
    // SAFETY: `luaD_rawrunprotected` passes a function together with its own arguments.
    let result = panic::catch_unwind(AssertUnwindSafe(|| unsafe { body(lua, data) }));
    if let Err(payload) = result
        && !payload.is::<LuaError>()
    {
        panic::resume_unwind(payload);
    }
}

unsafe extern "C-unwind" fn reallocate(
    user_data: *mut c_void,
    block: *mut u8,
    old_size: usize,
    new_size: usize,
) -> *mut u8 {
    // SAFETY: `user_data` is the `Runtime` given to `lua_newstate`.
    let runtime = unsafe { &*user_data.cast::<Runtime>() };
    let used_bytes = (runtime.used_bytes.get() - old_size).saturating_add(new_size);
    let layouts =
        [old_size, new_size].map(|size| Layout::from_size_align(size, ALLOCATION_ALIGNMENT));
    let [Ok(old_layout), Ok(new_layout)] = layouts else { return runtime.fail_allocation() };
    if used_bytes > runtime.limit_bytes
        || (new_size > old_size && !runtime.reserve_memory(used_bytes))
    {
        return runtime.fail_allocation();
    }
    // Unlike a raw pointer, an `AtomicPtr` can be sent to the thread that copies or frees the block.
    let block = AtomicPtr::new(block);
    // SAFETY: Lua passes a null `block` exactly when `old_size` is 0, and otherwise a block that
    // this function allocated with that size. No layout of size 0 reaches the allocator.
    let resize_block = || unsafe {
        AtomicPtr::new(match (old_size, new_size) {
            (0, 0) => ptr::null_mut(),
            (0, _) => alloc::alloc(new_layout),
            (_, 0) => {
                alloc::dealloc(block.into_inner(), old_layout);
                ptr::null_mut()
            }
            _ => alloc::realloc(block.into_inner(), old_layout, new_size),
        })
    };
    let new_block = runtime.run_step(old_size, resize_block).into_inner();
    if new_size > 0 && new_block.is_null() {
        return runtime.fail_allocation();
    }
    runtime.used_bytes.set(used_bytes);
    if old_size == 0 && new_size > MAX_INLINE_BYTES {
        // Page faults are most of the time that filling the block would take on the event loop.
        // SAFETY: the block has `new_size` bytes, and nothing else refers to it yet.
        let bytes = unsafe {
            std::slice::from_raw_parts_mut(new_block.cast::<MaybeUninit<u8>>(), new_size)
        };
        runtime.run_step(new_size, || {
            bytes.iter_mut().step_by(MIN_PAGE_BYTES).for_each(|byte| _ = byte.write(0))
        });
    }
    new_block
}
