//! What the operations manual relies on.

mod blocked_output;
mod certificates;
mod documented_commands;
mod idle_connections;
mod ipv6;
mod monitoring;
mod next_release;
mod request_latency;
mod rolling_restart;
mod secrets;
mod upgrade;

use std::path::Path;

fn read_repository_file(path: &str) -> String {
    std::fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)).unwrap()
}
