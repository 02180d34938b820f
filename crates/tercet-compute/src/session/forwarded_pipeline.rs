//! An operation that sends consecutive requests to their owners, and merges the replies.
//!
//! It starts when no earlier reply of the connection is pending, and later commands wait for it. One
//! session of the owner gets all commands for a slot, in order, so I7 and I8 hold as they do there.

use std::collections::BTreeMap;
use std::future::{pending, poll_fn};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use bytes::{Buf, Bytes, BytesMut};
use futures_util::future::join_all;
use tercet_cluster::{ComputeNode, Topology};
use tercet_commands::Refusal;
use tercet_log::{NodeId, Slot};
use tercet_net::{Connection, Receiver};
use tercet_pipeline::{Outcome, PARK_TIMEOUT, RETRY_INTERVAL};
use tercet_resp::{Protocol, ReplyScanner, ReplyWriter};
use tokio::time::{sleep, timeout};

use super::SessionState;
use super::operation::{Completion, Operation};
use super::parking::expects_redirects;
use crate::config::split_address;
use crate::forwarding::{Request, SILENCE_TIMEOUT, Tunnel};
use crate::replication::{read_clocks, read_time};

/// Replies of this size are sent before more are received.
const MAX_HELD_BYTES: usize = 128 << 10;

struct Command {
    owner: NodeId,
    slot: Slot,
    is_write: bool,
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

/// The replies of one owner.
struct Input<'a> {
    receiver: &'a mut Receiver,
    buffer: BytesMut,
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
        is_write: bool,
        reply_count: usize,
        script: Option<Vec<u8>>,
    ) -> &mut Vec<u8> {
        self.commands.push(Command { owner, slot, is_write, reply_count, script });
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
        let mut tunnels = BTreeMap::from_iter(join_all(sends).await);
        let (mut senders, mut inputs) = (Vec::new(), BTreeMap::new());
        for (&owner, tunnel) in &mut tunnels {
            let input = match tunnel {
                Ok(None) => continue,
                Ok(Some(Tunnel { connection: Connection { sender, receiver }, .. })) => {
                    senders.push(sender);
                    Ok(Input { receiver, buffer: BytesMut::new() })
                }
                Err(error) => Err(error.kind()),
            };
            inputs.insert(owner, input);
        }
        // A client that half-closes still expects the replies, and would repeat commands without one.
        // So each owner decides what to discard, as for a client of its own.
        let client = state.client.clone();
        let report_hangup = async {
            wait_until(|| client.has_hung_up()).await;
            join_all(senders.into_iter().map(|sender| sender.send(&()))).await;
            pending().await
        };
        let mut replies = Vec::new();
        let merge_replies = async {
            for command in &self.commands {
                state.limit_held_replies(&mut replies).await;
                let Some(input) = inputs.get_mut(&command.owner) else {
                    let (offset, error) = (replies.len(), state.redirect_slot(command.slot));
                    error.write_to(&mut ReplyWriter::new(&mut replies, state.protocol));
                    state.inspect_reply(command, &mut replies, offset);
                    state.worker.statistics.record_error(&replies[offset..]);
                    continue;
                };
                let input = input.as_mut().map_err(|kind| *kind)?;
                let receive = state.receive_replies(input, command, &mut replies);
                let offset =
                    state.await_peer(command.owner, &peers[&command.owner], receive).await?;
                state.redirect_discarded_command(command.slot, &mut replies, offset);
                state.inspect_reply(command, &mut replies, offset);
                state.decode_script_error(&mut replies, offset);
            }
            Ok(())
        };
        let result: io::Result<()> = tokio::select! {
            biased;
            result = report_hangup => result,
            result = merge_replies => result,
        };
        // The command may execute at any later time. UNKNOWNOUTCOME would promise that the next read
        // is final, and a later command could overtake it (I8).
        if let Err(error) = result {
            tracing::debug!(%error, "closing a connection whose forwarded command has no reply");
            state.has_lost_replies = true;
            client.request_close();
        } else if !client.has_hung_up() {
            tunnels
                .into_values()
                .flatten()
                .flatten()
                .for_each(|tunnel| node.tunnels.recycle(tunnel));
        }
        replies
    }
}

/// Whatever changes `condition` must wake the connection's task.
async fn wait_until(condition: impl Fn() -> bool) {
    poll_fn(|_| if condition() { Poll::Ready(()) } else { Poll::Pending }).await
}

/// Whether `reply` is an error of [`tercet_commands::CommandError::is_retryable`].
pub(super) fn is_refusal(reply: &[u8]) -> bool {
    ["-MOVED ", "-TRYAGAIN ", "-CLUSTERDOWN ", "-BUSY "]
        .iter()
        .any(|prefix| reply.starts_with(prefix.as_bytes()))
}

/// A tunnel carries only the text of a reply to a request for `slot`.
fn parse_outcome(slot: Slot, reply: &[u8]) -> Outcome {
    let Some(text) = reply.strip_prefix(b"-").map(String::from_utf8_lossy) else {
        return Outcome::Completed;
    };
    Outcome::Refused(match text.trim_end().split_once(' ') {
        Some(("UNKNOWNOUTCOME", _)) => return Outcome::Unknown,
        Some(("MOVED", target)) => {
            let (host, port) = split_address(target.rsplit(' ').next().unwrap_or_default());
            Refusal::Moved { slot, host: host.into(), port }
        }
        _ if text.trim_end() == Refusal::Disconnected.to_string() => Refusal::Disconnected,
        Some(("TRYAGAIN", message)) => Refusal::Interrupted(message.to_owned().into()),
        Some(("CLUSTERDOWN", _)) => Refusal::NoQuorum { slot },
        Some(("BUSY", message)) => Refusal::Busy(message.to_owned().into()),
        _ => return Outcome::Completed,
    })
}

impl SessionState {
    /// Returns `None` if the commands will not execute.
    async fn send_commands(
        &self,
        id: NodeId,
        peer: &ComputeNode,
        commands: Vec<u8>,
    ) -> io::Result<Option<Tunnel>> {
        let open = self.node.tunnels.open(&self.node.network, peer, self.pipeline.get_hop_count());
        let Ok(mut tunnel) = self.await_peer(id, peer, open).await else { return Ok(None) };
        // A client that has only half-closed gets a redirect for this and each later request.
        if self.poll_hangup() {
            return Ok(None);
        }
        let request = Request {
            client_address: self.client.endpoints.remote,
            user_name: self.user.name.clone(),
            user_creation_id: self.user.creation_id,
            is_resp3: self.protocol == Protocol::Resp3,
            hop_count: self.pipeline.get_hop_count() + 1,
            commands: commands.into(),
            retry_window_ms: self.get_failover_retry().get_duration().as_millis() as u32,
        };
        let connection = &mut tunnel.connection;
        let mut may_execute = !tunnel.is_new;
        let send = async {
            connection.send(&request).await?;
            while !connection.receive::<bool>().await? {
                may_execute = !self.poll_hangup();
                if !may_execute {
                    return Err(io::ErrorKind::ConnectionAborted.into());
                }
                connection.send(&()).await?;
            }
            Ok(())
        };
        let send = async { timeout(SILENCE_TIMEOUT, send).await? };
        match self.await_peer(id, peer, self.await_delivery(send)).await {
            Err(_) if !may_execute => Ok(None),
            result => result.map(|()| Some(tunnel)),
        }
    }

    /// Fails soon after the client's hangup, so that undelivered commands are not retransmitted.
    async fn await_delivery<T>(
        &self,
        transfer: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let wait_for_timeout = async {
            wait_until(|| self.client.has_hung_up()).await;
            sleep(PARK_TIMEOUT).await;
        };
        tokio::select! {
            biased;
            result = transfer => result,
            () = wait_for_timeout => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    /// Awaits `transfer`, unless the peer fails or the client's connection is killed or reset first.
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
        let is_disconnected = || self.client.is_killed() || self.client.is_reset.load(Relaxed);
        tokio::select! {
            biased;
            result = transfer => result,
            () = wait_for_failure => Err(io::Error::other("the node is down")),
            () = wait_until(is_disconnected) => Err(io::ErrorKind::ConnectionAborted.into()),
        }
    }

    /// Appends the client's reply for `command` to `replies` and returns its offset, or appends
    /// nothing.
    async fn receive_replies(
        &self,
        Input { receiver, buffer: input }: &mut Input<'_>,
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
                let message = receiver.receive_unless_silent::<Bytes>(SILENCE_TIMEOUT).await?;
                input.extend_from_slice(&message);
                // The command has executed, so its reply must not be given up.
                let limit = self.node.client_memory.limit_bytes;
                wait_until(|| self.memory_account.poll_reservation(input.len(), limit)).await;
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

    /// Replaces the last reply, at `offset`, if the owner has discarded a command that needs MOVED.
    fn redirect_discarded_command(&mut self, slot: Slot, replies: &mut Vec<u8>, offset: usize) {
        if self.client.has_hung_up()
            && parse_outcome(slot, &replies[offset..]) == Outcome::Refused(Refusal::Disconnected)
            && expects_redirects(self.node, &self.client)
        {
            replies.truncate(offset);
            self.redirect_slot(slot).write_to(&mut ReplyWriter::new(replies, self.protocol));
        }
    }

    /// Applies what the owner's session has recorded with the last reply, at `offset`, to the rest of this
    /// one. That can replace the reply.
    fn inspect_reply(&mut self, command: &Command, replies: &mut Vec<u8>, offset: usize) {
        let (slot, reply) = (command.slot, &replies[offset..]);
        if let Some(source) = command.script.as_ref().filter(|_| !reply.starts_with(b"-")) {
            self.cache_forwarded_script(source);
        }
        let outcome = parse_outcome(slot, reply);
        if matches!(outcome, Outcome::Refused(Refusal::Moved { .. })) {
            self.redirect_slot(slot);
        }
        let ((pipeline, host), request) = (self.borrow_pipeline(), (slot, command.is_write));
        if let Some(error) =
            pipeline.handle_forwarded_outcome(&host, request, &outcome, read_time())
        {
            replies.truncate(offset);
            error.write_to(&mut ReplyWriter::new(replies, self.protocol));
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
