//! Sandboxed Lua 5.1 for EVAL and FCALL.
//!
//! A node has one [`ScriptCache`], one current [`Libraries`] value and any number of
//! [`Interpreter`]s. An interpreter compiles code from the first two on demand, and runs one script
//! at a time against a [`ScriptHost`], which executes the script's commands.

mod cache;
mod conversion;
mod function_command;
mod host;
mod interpreter;
mod libraries;
mod library_loader;
mod lua;
mod redis_api;
mod sandbox;
mod shebang;
mod stdlib;

pub use cache::{Digest, Retention, ScriptCache, compute_digest, parse_digest};
pub use host::{Abort, ScriptHost};
pub use interpreter::{
    Interpreter, Invocation, MAX_INLINE_SOURCE_BYTES, MISSING_SCRIPT_MESSAGE, PreparedScript,
    is_flush_mode,
};
pub use libraries::Libraries;
pub use shebang::ScriptFlags;

/// The stack size that the deepest permitted recursion needs. Typical scripts touch a few pages.
pub const REQUIRED_STACK_BYTES: usize = 4 << 20;

/// The default limit on an interpreter's heap, and on each reply or string that a script encodes.
pub const DEFAULT_MEMORY_LIMIT_BYTES: usize = 256 << 20;

/// An error reply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ScriptError {
    /// The message starts with its code, such as `ERR` or `NOSCRIPT`.
    #[error("{0}")]
    Coded(String),
    /// A limit that Redis does not have, and that therefore undoes the enclosing transaction.
    #[error("ERR {0}")]
    Limit(String),
}

impl ScriptError {
    /// Returns an error with the code `ERR`.
    pub(crate) fn new(message: impl std::fmt::Display) -> Self {
        Self::Coded(format!("ERR {message}"))
    }
}

impl From<ScriptError> for tercet_commands::CommandError {
    fn from(error: ScriptError) -> Self {
        match error {
            ScriptError::Coded(message) => Self::Coded(message.into()),
            ScriptError::Limit(message) => Self::Internal(message.into()),
        }
    }
}
