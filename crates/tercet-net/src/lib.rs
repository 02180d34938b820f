//! Framed connections between nodes, and the threads, clocks and HTTP endpoints that every role has.

#![deny(unsafe_code)]

mod certificates;
pub mod clock;
mod config;
mod connection;
mod credentials;
pub mod data_directory;
mod dialer;
pub mod disk_trust;
pub mod exit;
mod handshake;
pub mod monitoring;
mod network;
mod retransmission;
pub mod threads;
mod version;

pub use certificates::{TlsFiles, TlsSettings, Validity, WatchedTls, read_pem_file};
pub use config::{NetworkConfig, NodeConfig, parse_address};
pub use connection::{Connection, Peer, Receiver, Sender};
pub use credentials::{
    CreateCredentialsArgs, create_credentials, read_password_file, run_create_credentials,
};
pub use dialer::connect_socket;
pub use handshake::{Preamble, Service};
pub use network::{Listener, Network};
pub use tokio_rustls;
