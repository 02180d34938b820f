//! Sandboxed Lua 5.1 scripts and functions.
