//! Finds the controller leader.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use tercet_cluster::message::{Hello, ServerMessage};
use tercet_net::{Connection, Network, Service};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(300);
/// Bounds the wait on a connection that a partition has left in retransmission backoff.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const WRONG_CLUSTER_RETRY_DELAY: Duration = Duration::from_secs(5);

pub struct Leader {
    pub address: String,
    pub term: u64,
    pub connection: Connection,
}

/// Waits on all controllers at once until one is the leader of `min_term` or a later term.
pub async fn find_leader(
    network: Network,
    addresses: Vec<String>,
    hello: Hello,
    min_term: u64,
) -> Leader {
    let (address_sender, mut new_addresses) = mpsc::unbounded_channel();
    _ = address_sender.send(addresses);
    let mut known_addresses = BTreeSet::new();
    let mut probes = JoinSet::new();
    loop {
        tokio::select! {
            Some(addresses) = new_addresses.recv() => {
                for address in addresses {
                    if known_addresses.insert(address.clone()) {
                        let (network, address_sender) = (network.clone(), address_sender.clone());
                        let probe = Probe { network, address, hello, min_term, address_sender };
                        probes.spawn(probe.run());
                    }
                }
            }
            Some(Ok(leader)) = probes.join_next() => return leader,
        }
    }
}

struct Probe {
    network: Network,
    address: String,
    hello: Hello,
    min_term: u64,
    address_sender: mpsc::UnboundedSender<Vec<String>>,
}

impl Probe {
    async fn run(self) -> Leader {
        let mut delay = MIN_RETRY_DELAY;
        loop {
            match timeout(ATTEMPT_TIMEOUT, self.wait_for_welcome()).await {
                Ok(Ok(leader)) => return leader,
                Ok(Err(error)) if error.kind() == io::ErrorKind::PermissionDenied => {
                    tracing::error!(address = self.address, %error, "the controller refused access");
                    sleep(WRONG_CLUSTER_RETRY_DELAY).await;
                }
                Ok(Err(error)) => {
                    tracing::debug!(address = self.address, %error, "cannot reach the controller");
                    sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
                    delay = (delay * 2).min(MAX_RETRY_DELAY);
                }
                Err(_) => {}
            }
        }
    }

    async fn wait_for_welcome(&self) -> io::Result<Leader> {
        let mut connection = self.network.connect(&self.address, Service::Controller).await?;
        connection.send(&self.hello).await?;
        loop {
            match connection.receive().await? {
                ServerMessage::Welcome { term } if term >= self.min_term => {
                    return Ok(Leader { address: self.address.clone(), term, connection });
                }
                ServerMessage::Members(addresses) => _ = self.address_sender.send(addresses),
                ServerMessage::WrongCluster(cluster_id) => {
                    let expected = self.hello.cluster_id;
                    let message = format!("its cluster is {cluster_id}, expected {expected}");
                    return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
                }
                _ => return Err(io::Error::other("the controller is not the current leader")),
            }
        }
    }
}
