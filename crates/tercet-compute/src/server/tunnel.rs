//! The receiving end of a [tunnel](crate::forwarding).

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use tercet_log::Time;
use tercet_net::{Connection, Listener, Service};
use tercet_pipeline::PARK_TIMEOUT;
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::connection::MAX_WRITE_BYTES;
use crate::clients::Endpoints;
use crate::event_loops::EventLoops;
use crate::forwarding::{HEARTBEAT_INTERVAL, Request};
use crate::map_reload::serve_topology_query;
use crate::node::Node;
use crate::replica_endpoint::EndpointRole;
use crate::replication::read_time;
use crate::script_sharing::receive_script;
use crate::session::Session;
use crate::worker::Worker;

/// Accepts the connections of the bus port, and spreads tunnels over the event loops.
pub(crate) async fn accept_peers(
    node: &'static Node,
    mut listener: Listener,
    event_loops: Arc<EventLoops>,
) {
    for (index, event_loop) in event_loops.handles().iter().enumerate().cycle() {
        let (preamble, connection) = listener.accept().await;
        match preamble.service {
            // The caller resolves the name again.
            _ if is_other_target(node, &preamble.target_address) => {}
            Service::Bus => _ = tokio::spawn(node.bus.run_receiver(connection)),
            Service::ShardFeed => _ = tokio::spawn(node.bus.feeds.run_sender(connection)),
            Service::FunctionBarrier => _ = tokio::spawn(node.serve_function_barrier(connection)),
            Service::MetadataQuery => _ = tokio::spawn(node.serve_metadata_query(connection)),
            Service::KeyspaceCheck => _ = tokio::spawn(node.serve_keyspace_check(connection)),
            Service::TopologyQuery => _ = tokio::spawn(serve_topology_query(node, connection)),
            Service::UsedKeys => _ = spawn_local(node.receive_used_keys(connection)),
            Service::Script => _ = tokio::spawn(receive_script(&node.scripts.cache, connection)),
            // The grants that confirm its probes arrive on that thread.
            Service::ReadIndex => {
                event_loops.get_link_runtime().spawn(node.serve_read_indexes(connection));
            }
            Service::RetryNotice => _ = tokio::spawn(node.serve_notice_request(connection)),
            Service::Forward => {
                let now = read_time();
                event_loop.spawn(async move {
                    spawn_local(serve_tunnel(Worker::get_current(node, index), connection, now));
                });
            }
            _ => {}
        }
    }
}

fn is_other_target(node: &Node, target_address: &str) -> bool {
    let topology = node.controller.get_topology();
    let own_entry = topology.compute_nodes.get(&node.ownership.node_id);
    !target_address.is_empty()
        && own_entry.is_some_and(|own| {
            own.incarnation == node.ownership.incarnation && own.bus_address != target_address
        })
}

async fn serve_tunnel(worker: &'static Worker, mut connection: Connection, accept_time: Time) {
    let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    let mut last_send_time = None;
    while let Ok((request, arrival)) = accept_request(&mut connection, last_send_time).await {
        let notices = &worker.node.ownership.recoveries.notices;
        let senders = request.list_senders();
        if let Some((_, slots)) = &request.guarded_slots {
            senders.iter().for_each(|&id| notices.record_intermediary(id, slots.iter().copied()));
        }
        let (remote, role) = (request.client_address, EndpointRole::Primary);
        let endpoints = Endpoints { remote, local: remote, file_descriptor: -1, role };
        let mut session = Session::new(worker, endpoints, None, waker.clone());
        // The request can have waited in the socket.
        let send_time = last_send_time.unwrap_or(accept_time) + request.idle_duration;
        session.adopt_client(&request, send_time.min(arrival));
        let result = execute_commands(&mut session, &request.commands, &mut connection).await;
        if result.is_ok() {
            let requests = session.get_client().undelivered_writes.lock().take_all();
            senders.iter().for_each(|&id| notices.record_requests(id, requests.clone()));
        }
        session.close().await;
        let Ok(send_time) = result else { return };
        last_send_time = Some(send_time);
    }
}

/// Returns the next request and its arrival, once its client is known to have been connected recently.
async fn accept_request(
    connection: &mut Connection,
    last_send_time: Option<Time>,
) -> io::Result<(Request, Time)> {
    let (request, arrival) = (connection.receive().await?, read_time());
    let mut delay = last_send_time.map_or(Duration::MAX, |time| arrival.duration_since(time));
    // A delay that repeats is the link's round trip, and no stall of the sender.
    let (mut round_trip, mut previous_delay) = (Duration::ZERO, Duration::ZERO);
    while delay.min(delay.abs_diff(round_trip)) >= PARK_TIMEOUT {
        let send_time = read_time();
        connection.send(&false).await?;
        connection.receive::<()>().await?;
        delay = read_time().duration_since(send_time);
        round_trip = std::mem::replace(&mut previous_delay, delay);
    }
    connection.send(&true).await?;
    Ok((request, arrival))
}

/// The session never looks for the end of a pipeline, so a refusal lasts for all of `commands`.
/// Returns a time that precedes the send of the last reply.
async fn execute_commands(
    session: &mut Session,
    mut commands: &[u8],
    connection: &mut Connection,
) -> io::Result<Time> {
    let Connection { sender, receiver } = connection;
    let client = session.get_client();
    // Ends if the sender gives up. Commands that are still waiting must then not execute.
    let receive_hangups = async {
        loop {
            receiver.receive::<()>().await?;
            client.mark_input_closed();
        }
    };
    let send_replies = async {
        loop {
            let has_output =
                |session: &Session| !session.get_output().is_empty() || session.is_finished();
            tokio::select! {
                biased;
                result = advance_until(session, std::mem::take(&mut commands), has_output) => result?,
                () = sleep(HEARTBEAT_INTERVAL) => {}
            }
            if session.is_finished() && !session.try_refuse_discarded_requests() {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
            // An empty message is a heartbeat.
            let output = session.get_output();
            let message = Bytes::copy_from_slice(&output[..output.len().min(MAX_WRITE_BYTES)]);
            if !message.is_empty() {
                session.consume_output(message.len());
            }
            if session.is_idle() {
                return io::Result::Ok(message);
            }
            // The send can wait without bound, while a suspended command holds its slot's lock.
            tokio::select! {
                biased;
                result = sender.send(&message) => result?,
                result = advance_until(session, &[], |_| false) => result?,
            }
            tokio::task::yield_now().await;
        }
    };
    let last_message = tokio::select! {
        biased;
        result = receive_hangups => return result,
        result = send_replies => result?,
    };
    let send_time = read_time();
    connection.send(&last_message).await.map(|()| send_time)
}

/// Executes `commands` and the session's earlier input until `is_done`. Fails if it is killed.
async fn advance_until(
    session: &mut Session,
    mut commands: &[u8],
    is_done: impl Fn(&Session) -> bool,
) -> io::Result<()> {
    poll_fn(|context| {
        session.advance(std::mem::take(&mut commands));
        session.update_memory_account();
        if session.is_killed() {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        if is_done(session) {
            return Poll::Ready(Ok(()));
        }
        if session.is_runnable() {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    })
    .await
}

#[cfg(test)]
mod tests {
    use tercet_net::Network;

    use super::*;

    #[tokio::test]
    async fn long_stall_is_no_round_trip_for_a_shorter_one() {
        let network = Network::default();
        let mut listener = network.bind("127.0.0.1:0").await.unwrap();
        let client_address = listener.local_address().unwrap();
        let address = client_address.to_string();
        let (sender, (_, mut owner)) =
            tokio::join!(network.connect(&address, Service::Forward), listener.accept());
        let send_request = async {
            let mut sender = sender.unwrap();
            let (user_name, is_resp3, hop_count, commands, user_creation_id) = Default::default();
            let request = Request {
                client_address,
                user_name,
                is_resp3,
                hop_count,
                commands,
                user_creation_id,
                retry_window_ms: 0,
                has_typed_outcomes: true,
                awaits_loads: false,
                scatters_retries: false,
                guarded_slots: None,
                repeats_writes: false,
                expects_valkey_json: false,
                earlier_senders: Vec::new(),
                age: None,
                idle_duration: Duration::ZERO,
            };
            sender.send(&request).await.unwrap();
            for stall in [20 * PARK_TIMEOUT, PARK_TIMEOUT] {
                assert!(!sender.receive::<bool>().await.unwrap());
                sleep(stall).await;
                sender.send(&()).await.unwrap();
            }
            sender.receive::<bool>().await.unwrap()
        };
        let (is_accepted, _) = tokio::join!(send_request, accept_request(&mut owner, None));
        assert!(!is_accepted);
    }
}
