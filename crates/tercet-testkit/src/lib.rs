//! Support for end-to-end tests: real `tercet dev` clusters, Redis and Valkey servers,
//! and a blocking client. Set-up failures panic, with the relevant logs.
//!
//! ```no_run
//! use tercet_testkit::{Cluster, Role};
//!
//! let mut cluster = Cluster::start();
//! let mut client = cluster.connect();
//! client.call(["SET", "key", "value"]);
//! cluster.kill(cluster.find_owner("key"));
//! assert_eq!(client.call_until_success(["GET", "key"]).as_bytes(), Some(&b"value"[..]));
//! ```

#![forbid(unsafe_code)]

mod client;
mod cluster;
mod known_failure;
mod process_group;
mod proxy;
mod read_replicas;
mod reference_server;
mod reservation;
mod shifted_clock;
mod tls;
mod volatile_files;
mod wait;

pub use client::{ClusterClient, Connection, SlotOwner};
pub use cluster::{Cluster, ClusterBuilder, Node, NodeIndex, Role, find_tercet_binary};
pub use known_failure::{KnownLimits, expect_known_failure};
pub use process_group::ProcessGroup;
pub use proxy::Proxy;
pub use read_replicas::ListedReplica;
pub use reference_server::ReferenceServer;
pub use reservation::PortBlock;
pub use shifted_clock::ShiftedClock;
pub use tercet_resp::Value;
pub use tls::{ClientStream, ClientTls};
pub use wait::{DEFAULT_TIMEOUT, wait_for_value, wait_until};
