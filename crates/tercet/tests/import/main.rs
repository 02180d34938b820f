//! `tercet import` and `tercet export`, between real Redis and Valkey servers and real clusters.

#[path = "../backup/support.rs"]
#[expect(dead_code, reason = "shared with the backup tests")]
mod data_set;
mod export_files;
mod export_live;
mod files;
mod holding_proxy;
mod late_requests;
mod later_releases;
mod live_source;
mod source_safety;
mod standalone_source;
mod streams;
mod support;
