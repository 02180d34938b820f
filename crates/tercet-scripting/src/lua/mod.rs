//! A thin binding to the patched interpreter. All of the crate's FFI is here.
//!
//! Lua errors are Rust unwinds, not `longjmp`, so destructors run in the frames that they cross.

#[cfg(not(panic = "unwind"))]
compile_error!("Lua errors need panic = \"unwind\"; abort from a panic hook instead");

mod runtime;
mod stack;
mod string;

pub(crate) use runtime::State;
pub(crate) use stack::{GLOBALS, Lua, NativeFunction, REGISTRY, Type};
pub(crate) use string::LuaString;
