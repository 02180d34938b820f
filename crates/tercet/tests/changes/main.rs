//! `tercet changes` and `tercet inspect` against real clusters.

mod contents;
#[allow(dead_code)]
#[path = "../backup/support.rs"]
mod data_set;
mod feed;
mod inspect;
mod replay;
mod stream;
mod support;
