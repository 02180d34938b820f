//! Framed connections between nodes, and the clocks and HTTP endpoints that every role has.

pub mod clock;
mod config;
mod connection;
mod handshake;
pub mod monitoring;
mod network;

pub use config::{NetworkConfig, NodeConfig, parse_address};
pub use connection::{Connection, Receiver, Sender};
pub use handshake::{Preamble, Service};
pub use network::{Listener, Network};
