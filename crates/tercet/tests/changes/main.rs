//! `tercet changes`, `tercet inspect` and standbys against real clusters.

mod contents;
#[allow(dead_code)]
#[path = "../backup/support.rs"]
mod data_set;
mod feed;
mod inspect;
mod replay;
mod standby;
mod stream;
mod support;
