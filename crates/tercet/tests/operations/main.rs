//! What the operations manual relies on.

mod documented_commands;
mod idle_connections;
mod ipv6;
mod monitoring;
mod rolling_restart;
mod secrets;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;

use tercet_testkit::Node;

fn read_repository_file(path: &str) -> String {
    std::fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)).unwrap()
}

/// Returns the HTTP response of the node's metrics port, or nothing if the node does not answer.
fn fetch_path(node: &Node, path: &str) -> String {
    let mut response = String::new();
    _ = TcpStream::connect(node.get_flag("--metrics-listen").unwrap()).and_then(|mut stream| {
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
        stream.read_to_string(&mut response)
    });
    response
}
