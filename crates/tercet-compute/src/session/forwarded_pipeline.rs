//! An operation that sends consecutive requests to their owners, and merges the replies.
//!
//! It starts when no earlier reply of the connection is pending, and later commands wait for it. One
//! session of the owner gets all commands for a slot, in order, so I7 and I8 hold as they do there.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use bytes::{Buf, Bytes, BytesMut};
use futures_util::future::join_all;
use tercet_cluster::{ComputeNode, Topology};
use tercet_commands::CommandError;
use tercet_log::{NodeId, Slot};
use tercet_resp::{Protocol, ReplyScanner, ReplyWriter};
use tokio::time::{sleep, timeout};

use super::SessionState;
use super::operation::{Completion, Operation};
use super::parking::RETRY_INTERVAL;
use crate::forwarding::{Request, SILENCE_TIMEOUT, Tunnel};
use crate::replication::read_clocks;

/// Replies of this size are sent before more are received.
const MAX_HELD_BYTES: usize = 128 << 10;

struct Command {
    owner: NodeId,
    slot: Slot,
    /// The client gets the last reply only. A transaction has several.
    reply_count: usize,
    /// The source of an EVAL.
    script: Option<Vec<u8>>,
}

pub(super) struct ForwardedPipeline {
    topology: Arc<Topology>,
    commands: Vec<Command>,
    encoded_commands: BTreeMap<NodeId, Vec<u8>>,
}

/// The state of one owner's part of the pipeline.
enum Exchange {
    NotSent,
    Sent { tunnel: Tunnel, input: BytesMut },
    Failed(io::Error),
}

impl ForwardedPipeline {
    pub fn new(topology: Arc<Topology>) -> Self {
        Self { topology, commands: Vec::new(), encoded_commands: BTreeMap::new() }
    }

    /// Returns the buffer to which the caller must append the command.
    pub fn add_command(
        &mut self,
        owner: NodeId,
        slot: Slot,
        reply_count: usize,
        script: Option<Vec<u8>>,
    ) -> &mut Vec<u8> {
        self.commands.push(Command { owner, slot, reply_count, script });
        self.encoded_commands.entry(owner).or_default()
    }

    pub fn get_first_slot(&self) -> Slot {
        self.commands[0].slot
    }

    pub fn start(self, mut state: Box<SessionState>) -> Operation {
        Box::pin(async move {
            let reply = self.execute(&mut state).await;
            state.must_flush_messages = true;
            // A later local read needs a lease that postdates these writes, whose slots may have left.
            state.arrival = read_clocks();
            Completion::from_reply(state, reply)
        })
    }

    /// Returns the replies that are not in the client's mailbox.
    async fn execute(self, state: &mut SessionState) -> Vec<u8> {
        let (node, peers) = (state.node, &self.topology.compute_nodes);
        node.tunnels.forwarded_command_count.fetch_add(self.commands.len() as u64, Relaxed);
        let sends = self.encoded_commands.into_iter().map(async |(owner, commands)| {
            (owner, state.send_commands(owner, &peers[&owner], commands).await)
        });
        let mut exchanges = BTreeMap::from_iter(join_all(sends).await);
        let mut replies = Vec::new();
        for command in &self.commands {
            state.limit_held_replies(&mut replies).await;
            let exchange = exchanges.get_mut(&command.owner).expect("each owner has an exchange");
            if let Exchange::Sent { tunnel, input } = exchange {
                let receive = state.receive_replies(tunnel, input, command, &mut replies);
                match state.await_peer(command.owner, &peers[&command.owner], receive).await {
                    Ok(offset) => state.inspect_reply(command, &replies[offset..]),
                    Err(error) => *exchange = Exchange::Failed(error),
                }
            }
            match exchange {
                Exchange::Sent { .. } => {}
                Exchange::NotSent => {
                    let error = state.redirect_slot(command.slot);
                    let writer = &mut ReplyWriter::new(&mut replies, state.protocol);
                    state.write_rejection(None, &error, writer);
                }
                // The command may execute at any later time. UNKNOWNOUTCOME would promise that the
                // next read is final, and a later command could overtake it (I8).
                Exchange::Failed(error) => {
                    tracing::debug!(%error, "closing a connection whose forwarded command has no reply");
                    state.client.request_close();
                    return replies;
                }
            }
        }
        for exchange in exchanges.into_values() {
            if let Exchange::Sent { tunnel, .. } = exchange {
                node.tunnels.recycle(tunnel);
            }
        }
        replies
    }
}

/// Whether `reply` is an error of [`tercet_commands::CommandError::is_retryable`].
fn is_refusal(reply: &[u8]) -> bool {
    ["-MOVED ", "-TRYAGAIN ", "-CLUSTERDOWN ", "-BUSY "]
        .iter()
        .any(|prefix| reply.starts_with(prefix.as_bytes()))
}

/// The rest of the pipeline needs the same error, because clients retry each kind differently.
fn parse_refusal(slot: Slot, reply: &[u8]) -> CommandError {
    let text = String::from_utf8_lossy(reply);
    match text.trim_end().split_once(' ') {
        Some(("-TRYAGAIN", message)) => CommandError::TryAgain(message.to_owned().into()),
        Some(("-BUSY", message)) => CommandError::Busy(message.to_owned().into()),
        _ => CommandError::ClusterDown { slot },
    }
}

impl SessionState {
    async fn send_commands(&self, id: NodeId, peer: &ComputeNode, commands: Vec<u8>) -> Exchange {
        let open = self.node.tunnels.open(&self.node.network, peer, self.forwarding.hop_count);
        let Ok(mut tunnel) = self.await_peer(id, peer, open).await else {
            return Exchange::NotSent;
        };
        // The request's age is unknown, since this process may have been paused before reading it.
        if self.check_connected().is_err() {
            return Exchange::NotSent;
        }
        let request = Request {
            client_address: self.client.endpoints.remote,
            user_name: self.user.name.clone(),
            is_resp3: self.protocol == Protocol::Resp3,
            hop_count: self.forwarding.hop_count + 1,
            commands: commands.into(),
        };
        let send = async { timeout(SILENCE_TIMEOUT, tunnel.connection.send(&request)).await? };
        match self.await_peer(id, peer, send).await {
            Ok(()) => Exchange::Sent { tunnel, input: BytesMut::new() },
            Err(error) => Exchange::Failed(error),
        }
    }

    /// Awaits `transfer`, unless the peer fails or the client's connection is closed first.
    async fn await_peer<T>(
        &self,
        id: NodeId,
        peer: &ComputeNode,
        transfer: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let has_failed = |topology: &Arc<Topology>| {
            let current = topology.compute_nodes.get(&id);
            current.is_none_or(|current| current.is_down || current.incarnation != peer.incarnation)
        };
        let wait_for_failure = async {
            _ = self.node.controller.watch_topology().wait_for(has_failed).await;
        };
        // Both wake the connection's task. A close that this node requests still awaits the replies.
        let is_abandoned = || self.client.has_hung_up() || self.client.is_killed();
        let wait_for_disconnection =
            poll_fn(|_| if is_abandoned() { Poll::Ready(()) } else { Poll::Pending });
        tokio::select! {
            biased;
            result = transfer => result,
            () = wait_for_failure => Err(io::Error::other("the node is down")),
            () = wait_for_disconnection => Err(io::ErrorKind::ConnectionAborted.into()),
        }
    }

    /// Appends the client's reply for `command` to `replies` and returns its offset, or appends
    /// nothing.
    async fn receive_replies(
        &self,
        tunnel: &mut Tunnel,
        input: &mut BytesMut,
        command: &Command,
        replies: &mut Vec<u8>,
    ) -> io::Result<usize> {
        let mut reply = BytesMut::new();
        for _ in 0..command.reply_count {
            let mut scanner = ReplyScanner::default();
            let length = loop {
                if let Some(length) = scanner.scan(input).map_err(io::Error::other)? {
                    break length;
                }
                let receiver = &mut tunnel.connection.receiver;
                input.extend_from_slice(
                    &receiver.receive_unless_silent::<Bytes>(SILENCE_TIMEOUT).await?,
                );
                // The command has executed, so its reply must not be given up.
                let limit = self.node.client_memory.limit_bytes;
                let is_reserved = || self.memory_account.poll_reservation(input.len(), limit);
                poll_fn(|_| if is_reserved() { Poll::Ready(()) } else { Poll::Pending }).await;
            };
            // The refusal of a queued command says more than EXECABORT.
            match is_refusal(&reply) {
                true => input.advance(length),
                false => reply = input.split_to(length),
            }
        }
        replies.extend_from_slice(&reply);
        Ok(replies.len() - reply.len())
    }

    /// Applies what the owner's session has recorded with `reply` to the rest of this one.
    fn inspect_reply(&mut self, command: &Command, reply: &[u8]) {
        let slot = command.slot;
        if let Some(source) = command.script.as_ref().filter(|_| !reply.starts_with(b"-")) {
            self.cache_forwarded_script(source);
        } else if reply.starts_with(b"-UNKNOWNOUTCOME ") {
            self.record_unknown_outcome();
        } else if reply.starts_with(b"-MOVED ") {
            self.redirect_slot(slot);
        } else if is_refusal(reply) {
            self.refuse_slot(slot, parse_refusal(slot, reply));
        }
    }

    /// Passes `replies` to the session if they are large, and waits until it has room for more.
    async fn limit_held_replies(&self, replies: &mut Vec<u8>) {
        if replies.len() >= MAX_HELD_BYTES {
            self.client.push_replies(&std::mem::take(replies));
            while self.client.has_messages() && !self.client.is_close_requested() {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }
}
