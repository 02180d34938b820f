//! Value types, effects and the slot table. `docs/data-model.md` describes the formats.

pub mod effect;
mod hasher;
pub mod stream;
mod varint;

pub use hasher::{KeyHasher, hash_member};
