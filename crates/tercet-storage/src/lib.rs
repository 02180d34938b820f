//! The storage role.
//!
//! [`node`] joins the replica state machine to the storage engine. It has no threads, sockets or
//! clocks, so the simulator runs it too. `server` adds those.

#![deny(unsafe_code)]

mod config;
pub mod node;
mod scheduler;
mod server;

pub use config::StorageConfig;
pub use server::run;
