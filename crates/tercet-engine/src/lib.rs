//! Everything that a storage node keeps on disk.

mod api;
mod config;
mod error;
mod format;
pub mod fs;

pub use api::*;
pub use config::EngineConfig;
pub use error::{EngineError, Result};
pub use format::FORMAT_VERSION;
