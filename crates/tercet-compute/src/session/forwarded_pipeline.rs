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

use bytes::{Bytes, BytesMut};
use futures_util::future::join_all;
use tercet_cluster::{ComputeNode, Topology};
use tercet_commands::{CommandError, Refusal};
use tercet_log::message::RequestDigest;
use tercet_log::{NodeId, Slot, Time};
use tercet_net::{Connection, Receiver};
use tercet_pipeline::{Outcome, PARK_TIMEOUT, RETRY_INTERVAL, TIMEOUT_CHECK_INTERVAL};
use tercet_resp::{Protocol, ReplyScanner, ReplyWriter};
use tokio::time::{sleep, timeout};

use super::SessionState;
use super::operation::{Completion, Operation};
use super::parking::expects_redirects;
use crate::forwarding::{
    OutcomeFormat, Request, SILENCE_TIMEOUT, TYPED_OUTCOME_VERSION, Tunnel, has_failed,
};
use crate::replication::REQUEST_REPORT_VERSION;
use crate::replication::{read_clocks, read_time};

/// Replies of this size are sent before more are received.
const MAX_HELD_BYTES: usize = 128 << 10;

pub(super) struct Command {
    pub owner: NodeId,
    pub slot: Slot,
    pub is_write: bool,
    /// The client gets the last reply only. A transaction has several.
    pub reply_count: usize,
    /// The source of an EVAL.
    pub script: Option<Vec<u8>>,
    /// These are reported if it gets MOVED.
    pub digests: Vec<RequestDigest>,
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
    format: OutcomeFormat,
}

enum OwnerReply {
    Received(Outcome, BytesMut),
    /// The command has changed nothing, and never will.
    NotExecuted,
    /// The owner has failed and is fenced, and may have committed a write for the slot.
    Lost,
}

impl ForwardedPipeline {
    pub fn new(topology: Arc<Topology>) -> Self {
        Self { topology, commands: Vec::new(), encoded_commands: BTreeMap::new() }
    }

    /// Returns the buffer to which the caller must append the command.
    pub fn add_command(&mut self, command: Command) -> &mut Vec<u8> {
        let owner = command.owner;
        self.commands.push(command);
        self.encoded_commands.entry(owner).or_default()
    }

    pub fn count_commands(&self) -> usize {
        self.commands.len()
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
            if let Some(replica) = &mut state.replica {
                replica.reads.handle_forwarding_end(state.arrival.monotonic);
            }
            Completion::from_reply(state, reply)
        })
    }

    /// Returns the replies that are not in the client's mailbox.
    async fn execute(self, state: &mut SessionState) -> Vec<u8> {
        let (node, peers, start_time) = (state.node, &self.topology.compute_nodes, read_time());
        node.tunnels.forwarded_command_count.fetch_add(self.commands.len() as u64, Relaxed);
        let is_typed = node.network.get_cluster_version() >= TYPED_OUTCOME_VERSION;
        let format = if is_typed { OutcomeFormat::Typed } else { OutcomeFormat::Text };
        let sends = self.encoded_commands.into_iter().map(async |(owner, commands)| {
            let writes =
                self.commands.iter().filter(|other| other.is_write && other.owner == owner);
            let slots = writes.map(|write| write.slot).collect();
            (owner, state.send_commands(owner, &peers[&owner], commands, slots, format).await)
        });
        let mut tunnels = BTreeMap::from_iter(join_all(sends).await);
        let (mut senders, mut inputs) = (Vec::new(), BTreeMap::new());
        for (&owner, tunnel) in &mut tunnels {
            let input = match tunnel {
                Ok(None) => continue,
                Ok(Some(Tunnel { connection: Connection { sender, receiver }, .. })) => {
                    senders.push(sender);
                    Ok(Input { receiver, buffer: BytesMut::new(), format })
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
        let (mut replies, mut has_failed_tunnel) = (Vec::new(), false);
        let merge_replies = async {
            for (index, command) in self.commands.iter().enumerate() {
                state.limit_held_replies(&mut replies).await;
                let (id, peer) = (command.owner, &peers[&command.owner]);
                let reply = match inputs.get_mut(&id) {
                    None => Ok(OwnerReply::NotExecuted),
                    Some(Err(kind)) => Err(*kind),
                    Some(Ok(input)) => {
                        let receive = state.receive_reply(input, command);
                        state.await_peer(id, peer, receive).await.map_err(|error| error.kind())
                    }
                };
                let reply = match reply {
                    Ok(reply) => reply,
                    Err(kind) => {
                        inputs.insert(id, Err(kind));
                        has_failed_tunnel = true;
                        state.await_takeover(id, peer, command.slot, start_time, kind).await?;
                        // A repeated read could see a later write.
                        let mut remaining = self.commands[index..].iter();
                        match remaining.any(|other| other.slot == command.slot && other.is_write) {
                            true => OwnerReply::Lost,
                            false => OwnerReply::NotExecuted,
                        }
                    }
                };
                state.append_reply(command, reply, &mut replies);
            }
            Ok(())
        };
        let result: io::Result<()> = tokio::select! {
            biased;
            result = report_hangup => result,
            result = merge_replies => result,
        };
        // Without a takeover, the command may execute at any later time. UNKNOWNOUTCOME would promise
        // that the next read is final, and a later command could overtake it (I8).
        if let Err(error) = result {
            tracing::debug!(%error, "closing a connection whose forwarded command has no reply");
            state.has_lost_replies = true;
            client.request_close();
        } else if !client.has_hung_up() && !has_failed_tunnel {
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

impl SessionState {
    /// Returns `None` if the commands will not execute.
    async fn send_commands(
        &self,
        id: NodeId,
        peer: &ComputeNode,
        commands: Vec<u8>,
        written_slots: Vec<Slot>,
        format: OutcomeFormat,
    ) -> io::Result<Option<Tunnel>> {
        if !self.node.confirm_login(&self.client).await {
            return Ok(None);
        }
        let open = self.node.tunnels.open(&self.node.network, peer, self.pipeline.get_hop_count());
        let Ok(mut tunnel) = self.await_peer(id, peer, open).await else { return Ok(None) };
        // A client that has only half-closed gets a redirect for this and each later request.
        if self.poll_hangup() {
            return Ok(None);
        }
        let mut behaviour = self.pipeline.get_owner_behaviour(self.client.get_profile());
        // The owner may know no digests yet.
        if behaviour.repeats_writes
            && self.node.network.get_cluster_version() < REQUEST_REPORT_VERSION
        {
            behaviour.retry_window =
                behaviour.retry_window.max(std::time::Duration::from_millis(2500));
        }
        let request = Request {
            client_address: self.client.endpoints.remote,
            user_name: self.user.name.clone(),
            user_creation_id: self.user.creation_id,
            is_resp3: self.protocol == Protocol::Resp3,
            hop_count: self.pipeline.get_hop_count() + 1,
            commands: commands.into(),
            retry_window_ms: behaviour.retry_window.as_millis() as u32,
            awaits_loads: behaviour.awaits_loads,
            scatters_retries: false,
            repeats_writes: behaviour.repeats_writes,
            has_typed_outcomes: format == OutcomeFormat::Typed,
            guarded_slots: Some((self.node.ownership.node_id, written_slots))
                .filter(|(_, slots)| behaviour.repeats_writes && !slots.is_empty()),
            expects_valkey_json: self.expects_valkey_json(),
            earlier_senders: self.senders.clone(),
            age: self.pipeline.find_forwarding_age(self.client.get_profile(), read_time()),
            idle_duration: read_time().duration_since(tunnel.last_receive_time),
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
        let has_failed = |topology: &Arc<Topology>| has_failed(topology, id, peer);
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

    /// Call if the tunnel to `peer` has failed with `kind`. Succeeds once a takeover since `start_time` has
    /// fenced its writes for `slot`. Closing the connection instead makes many libraries repeat all their
    /// unanswered requests, also for the slots that have no retry window.
    async fn await_takeover(
        &self,
        id: NodeId,
        peer: &ComputeNode,
        slot: Slot,
        start_time: Time,
        kind: io::ErrorKind,
    ) -> io::Result<()> {
        let deadline = read_time() + SILENCE_TIMEOUT;
        loop {
            let topology = self.node.controller.get_topology();
            let is_claimed_by_other = topology.slots.get(slot).is_some_and(|placement| {
                placement.is_claimed() && placement.assigned_owner.incarnation != peer.incarnation
            });
            // After a handoff, `peer` may have passed the request on.
            let is_takeover =
                self.node.ownership.recoveries.get_takeover_time(slot) > Some(start_time);
            if is_claimed_by_other && is_takeover {
                return Ok(());
            }
            let is_up = !has_failed(&topology, id, peer);
            if (is_up && (is_claimed_by_other || kind == io::ErrorKind::TimedOut))
                || read_time() > deadline
                || self.client.is_close_requested()
                || self.client.has_hung_up()
            {
                return Err(kind.into());
            }
            sleep(TIMEOUT_CHECK_INTERVAL).await;
        }
    }

    async fn receive_value(&self, input: &mut Input<'_>) -> io::Result<BytesMut> {
        let (Input { receiver, buffer, .. }, mut scanner) = (input, ReplyScanner::default());
        loop {
            if let Some(length) = scanner.scan(buffer).map_err(io::Error::other)? {
                return Ok(buffer.split_to(length));
            }
            let message = receiver.receive_unless_silent::<Bytes>(SILENCE_TIMEOUT).await?;
            buffer.extend_from_slice(&message);
            // The command has executed, so its reply must not be given up.
            let limit = self.node.client_memory.limit_bytes;
            wait_until(|| self.memory_account.poll_reservation(buffer.len(), limit)).await;
        }
    }

    async fn receive_reply(
        &self,
        input: &mut Input<'_>,
        command: &Command,
    ) -> io::Result<OwnerReply> {
        let (mut result, mut first_error) = ((Outcome::Completed, BytesMut::new()), None);
        for _ in 0..command.reply_count {
            let value = self.receive_value(input).await?;
            let (outcome, reply) = input.format.decode_value(command.slot, value)?;
            let reply = match reply {
                Some(reply) => reply,
                None => self.receive_value(input).await?,
            };
            // The refusal of a queued command says more than EXECABORT.
            if !matches!(result.0, Outcome::Refused(_)) {
                let (_, previous) = std::mem::replace(&mut result, (outcome, reply));
                first_error =
                    first_error.or(Some(previous).filter(|reply| reply.starts_with(b"-")));
            }
        }
        // The client has had QUEUED in place of that error.
        if let Some(error) = first_error.filter(|_| result.1.starts_with(b"-EXECABORT")) {
            result.1 = BytesMut::from("-EXECABORT Transaction discarded because of: ");
            result.1.extend_from_slice(&error[1..]);
        }
        // The owner has discarded a command that needs MOVED.
        let needs_redirect = result.0 == Outcome::Refused(Refusal::Disconnected)
            && self.client.has_hung_up()
            && expects_redirects(self.node, &self.client);
        Ok(if needs_redirect {
            OwnerReply::NotExecuted
        } else {
            OwnerReply::Received(result.0, result.1)
        })
    }

    /// Applies the outcome of `command` to the rest of this session, and appends the client's reply.
    fn append_reply(&mut self, command: &Command, reply: OwnerReply, replies: &mut Vec<u8>) {
        let (slot, offset) = (command.slot, replies.len());
        let (outcome, reply) = match reply {
            OwnerReply::Received(outcome, reply) => (outcome, Ok(reply)),
            OwnerReply::NotExecuted => {
                let error = self.redirect_slot(slot);
                (Outcome::from_error(&error), Err(error))
            }
            OwnerReply::Lost => {
                let message = format!("The owner of slot {slot} has failed before its reply");
                (Outcome::Unknown, Err(CommandError::UnknownOutcome(message.into())))
            }
        };
        if reply.is_ok() && matches!(outcome, Outcome::Refused(Refusal::Moved { .. })) {
            self.redirect_slot(slot);
        }
        let is_own_error = reply.is_err();
        let ((pipeline, host), request) = (self.borrow_pipeline(), (slot, command.is_write));
        let error = pipeline.handle_forwarded_outcome(&host, request, &outcome, read_time());
        match error.map_or(reply, Err) {
            Ok(reply) => replies.extend_from_slice(&reply),
            Err(error) => {
                self.report_digests(&error, &command.digests);
                error.write_to(&mut ReplyWriter::new(replies, self.protocol))
            }
        }
        if is_own_error {
            self.worker.statistics.record_error(&replies[offset..]);
        }
        if let Some(source) = command.script.as_ref().filter(|_| replies[offset] != b'-') {
            self.cache_forwarded_script(source);
        }
        self.client.add_outcome(&outcome, replies, offset);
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
