//! A follower forwards the session of a client that cannot reach the leader. A leader with a quorum
//! thus hears every node that reaches two controllers.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use anyhow::bail;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tercet_cluster::message::{ClientMessage, Hello, ServerMessage};
use tercet_net::{Connection, Network, Receiver, Sender, Service};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::raft::RaftNode;

/// A leader that is merely slow makes every client request a relay. Most withdraw while they wait.
const MAX_PENDING_HANDSHAKE_COUNT: usize = 32;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const LEADER_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub struct RelayFactory {
    network: Network,
    handshake_permits: Semaphore,
}

impl RelayFactory {
    pub fn new(network: Network) -> Self {
        Self { network, handshake_permits: Semaphore::new(MAX_PENDING_HANDSHAKE_COUNT) }
    }

    /// Waits until another controller is the leader and has answered `hello`.
    pub async fn open_relay(&self, node: &RaftNode, hello: Hello) -> Relay {
        let _permit = self.handshake_permits.acquire().await;
        loop {
            if let Some(address) = node.find_remote_leader()
                && let Ok(Ok(relay)) =
                    timeout(HANDSHAKE_TIMEOUT, self.request_session(address, hello)).await
            {
                return relay;
            }
            sleep(LEADER_POLL_INTERVAL).await;
        }
    }

    async fn request_session(&self, address: String, hello: Hello) -> anyhow::Result<Relay> {
        let mut leader = self.network.connect(&address, Service::Controller).await?;
        leader.send(&hello).await?;
        let answer = match leader.receive().await? {
            ServerMessage::Welcome { term, members, .. } => {
                ServerMessage::Welcome { term, is_relayed: true, members }
            }
            answer @ ServerMessage::WrongCluster(_) => answer,
            _ => bail!("{address} is not the leader"),
        };
        Ok(Relay { address, leader, answer })
    }
}

pub struct Relay {
    address: String,
    leader: Connection,
    answer: ServerMessage,
}

impl Relay {
    /// Returns when either connection closes or the leader changes.
    pub async fn serve_client(self, node: &RaftNode, mut client: Connection) -> io::Result<()> {
        client.send(&self.answer).await?;
        let wait_for_leader_change = async {
            while node.find_remote_leader().as_ref() == Some(&self.address) {
                sleep(LEADER_POLL_INTERVAL).await;
            }
        };
        let Err(error) = tokio::select! {
            result = forward_messages::<ClientMessage>(client.receiver, self.leader.sender) => result,
            result = forward_messages::<ServerMessage>(self.leader.receiver, client.sender) => result,
            () = wait_for_leader_change => return Ok(()),
        };
        Err(error)
    }
}

async fn forward_messages<T: Serialize + DeserializeOwned>(
    mut receiver: Receiver,
    mut sender: Sender,
) -> io::Result<Infallible> {
    loop {
        sender.send(&receiver.receive::<T>().await?).await?;
    }
}
