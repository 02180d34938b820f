//! Shows that the checker accepts correct histories and rejects each kind of incorrect one.

mod known_histories;
mod valkey;
