//! Bulk access to a cluster through its compute nodes, with writes that execute exactly once across
//! failovers, timeouts and delayed packets.

#![forbid(unsafe_code)]

mod batch;
mod clock;
mod clock_lease;
mod cluster_client;
mod connection;
mod document_commands;
mod guard;
mod listing;
mod loader;
mod parts;
mod pipeline;
mod queue;
mod replacement;
mod slot_map;
mod stop_signals;
mod stream_commands;
mod unconfirmed_keys;
mod writer;

pub use batch::Write;
pub use clock::{release_import_clock, set_import_clock};
pub use clock_lease::ClockLease;
pub use cluster_client::{
    CONTROLLER_TIMEOUT, ClusterClient, Retry, check_transient_errors, connect_to_cluster,
    format_address, parse_time_ms,
};
pub use connection::{ClientArgs, Connection, Connector, Stream};
pub use loader::{Loader, LoaderConfig};
pub use parts::{PartArgs, PartsState, parse_slots};
pub use pipeline::{Pipeline, needs_several_commands};
pub use queue::{BATCH_BYTES, WriteQueue};
pub use replacement::ReplacementWriter;
pub use stop_signals::StopSignals;
pub use stream_commands::format_stream_id;
pub use unconfirmed_keys::UnconfirmedKeys;
pub use writer::{format_export_marker_key, is_marker};

/// Quotes untrusted bytes for a message.
pub fn quote_bytes(bytes: &[u8]) -> String {
    const MAX_BYTES: usize = 200;
    let suffix = if bytes.len() > MAX_BYTES { "..." } else { "" };
    format!("\"{}\"{suffix}", bytes[..bytes.len().min(MAX_BYTES)].escape_ascii())
}
