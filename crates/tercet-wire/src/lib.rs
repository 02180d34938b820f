//! What lets two releases run in one cluster. `docs/upgrades.md` has the rules for changing a
//! message or a file format.

#![forbid(unsafe_code)]

pub mod delimited;
mod message;
mod shared_bytes;
mod version;

pub use message::decode_message;
pub use shared_bytes::{decode_shared_message, deserialize_shared_bytes};
pub use version::{ClusterVersion, VersionError};
