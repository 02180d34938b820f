//! `tercet changes`, `tercet inspect` and standbys against real clusters.

mod contents;
#[allow(dead_code)]
#[path = "../backup/support.rs"]
mod data_set;
mod feed;
mod inspect;
mod promotion;
mod replay;
mod standby;
mod standby_access;
mod standby_values;
mod stream;
mod support;
