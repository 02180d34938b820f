//! `tercet import` and `tercet export`, between real Redis and Valkey servers and real clusters.

#[path = "../backup/support.rs"]
mod data_set;
mod export_cut_over;
mod export_files;
mod export_live;
mod export_log;
mod export_values;
mod files;
mod holding_proxy;
mod import_values;
mod late_requests;
mod later_releases;
mod live_source;
mod partitions;
mod source_failures;
mod source_safety;
mod standalone_source;
mod streams;
mod superseded_runs;
mod support;
