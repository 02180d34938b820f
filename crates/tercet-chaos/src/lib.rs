//! Checks Tercet's promises on real processes under faults.
//!
//! - [`model`] defines the commands and their sequential behaviour.
//! - [`record`] sends them to a cluster and produces a [`history::History`].
//! - [`check`] compares a history with the promises.
//! - [`scenario`] defines fault schedules, and [`runner`] runs one on a local cluster.

#![forbid(unsafe_code)]

pub mod check;
pub mod history;
pub mod merge;
pub mod model;
pub mod record;
pub mod runner;
pub mod scenario;
pub mod soak;
