//! Reads at a follower, with the production `IndexClient` and tables, and the owner's answers to its probes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tercet_cluster::Topology;
use tercet_log::lease_holder::{LeaseHolder, ProbeTimes};
use tercet_log::message::{IndexCodec, IndexProbe, ReadIndex};
use tercet_log::{LogPosition, Lsn, NodeId, REPLICA_COUNT, Slot, Time};
use tercet_residency::{FollowedTables, IndexClient, IndexHost, IndexOutput, Peer, Progress};

use super::ComputeProcess;
use crate::context::{Context, parse_address};
use crate::network::{Packet, Socket};
use crate::workload::{KEYS, compute_key_digest};

pub struct ReplicaRead {
    slot: Slot,
    arrival: Time,
    /// The slot's visible LSN at that moment.
    min_lsn: Lsn,
}

/// An index whose read at the owner has not been confirmed or refused yet is `None`.
type PendingAnswer = Vec<(Slot, Option<Option<ReadIndex>>)>;

#[derive(Default)]
struct FollowerLink {
    codec: IndexCodec,
    probe_times: ProbeTimes,
    /// With the ID of each one's probe, and its `lease_age_ms`.
    answers: VecDeque<(u64, PendingAnswer, Option<u8>)>,
}

#[derive(Default)]
pub struct ReplicaReads {
    pub tables: Arc<FollowedTables>,
    pub client: IndexClient<ReplicaRead>,
    peer_sockets: BTreeMap<Peer, Socket>,
    follower_sockets: BTreeMap<Socket, FollowerLink>,
    last_probe_id: u64,
}

/// The part of a probe for which a read waits at the owner.
#[derive(Clone, Copy)]
pub struct ProbedSlot {
    socket: Socket,
    probe_id: u64,
    index: ReadIndex,
}

impl ReplicaReads {
    pub fn has_socket(&self, socket: Socket) -> bool {
        self.peer_sockets.values().any(|&other| other == socket) || socket.is_accepted()
    }

    pub fn finish_read(&mut self, slot: Slot, probed: ProbedSlot, is_confirmed: bool) {
        let answers = self.follower_sockets.get_mut(&probed.socket).map(|link| &mut link.answers);
        let answer = answers.into_iter().flatten().filter(|answer| answer.0 == probed.probe_id);
        for entry in answer.flat_map(|answer| &mut answer.1).filter(|entry| entry.0 == slot) {
            entry.1 = Some(is_confirmed.then_some(probed.index));
        }
    }
}

struct Host<'a> {
    lease_holder: &'a mut LeaseHolder,
    checked_count: &'a mut u64,
    topology: &'a Topology,
    zone: usize,
    /// Safety must not depend on which process is asked.
    asks_assigned_owner: bool,
}

impl IndexHost for Host<'_> {
    fn find_owner(&self, slot: Slot) -> Option<NodeId> {
        let placement = self.topology.slots.get(slot)?;
        let assigned_owner = self.asks_assigned_owner.then_some(placement.assigned_owner);
        Some(assigned_owner.or(placement.advertised_owner)?.node)
    }

    fn rank_replicas(&self, slot: Slot) -> [NodeId; REPLICA_COUNT] {
        let mut replicas = self.topology.slots.get(slot).expect("it has an owner").replicas;
        replicas.rotate_left(self.zone);
        replicas
    }

    fn request_clock_sample(&mut self, now: Time) -> bool {
        let can_check_clock = self.lease_holder.can_check_clock();
        if can_check_clock {
            self.lease_holder.request_any_confirmation(now);
        }
        can_check_clock
    }

    fn is_within_lease(&mut self, start: Time, end: Time) -> bool {
        let is_within_lease = self.lease_holder.is_within_lease(start, end);
        *self.checked_count += u64::from(is_within_lease);
        is_within_lease
    }
}

impl ComputeProcess {
    /// Returns whether the process follows `slot`. [`Self::drain_outputs`] must follow.
    pub fn start_replica_read(&mut self, context: &mut Context, slot: Slot) -> bool {
        let is_followed = self.replica_reads.tables.find_follower(slot).is_some();
        if is_followed {
            let (arrival, min_lsn) =
                (context.read_clock(self.host), context.checker.get_visible_lsn(slot));
            context.hosts[self.host].monotonic_offset += Duration::from_nanos(1);
            self.try_replica_read(context, ReplicaRead { slot, arrival, min_lsn });
        }
        is_followed
    }

    fn try_replica_read(&mut self, context: &mut Context, read: ReplicaRead) {
        let (slot, arrival) = (read.slot, read.arrival);
        let ReplicaReads { tables, client, .. } = &mut self.replica_reads;
        if let Some(follower) = tables.find_follower(slot)
            && let Ok(guard) = follower.try_lock_table()
            && guard.get_read_time_ms(arrival).is_some()
        {
            let position = guard.get_position();
            let digests = context.checker.check_replica_read(slot, position, read.min_lsn);
            for (key, expected) in KEYS.into_iter().zip(digests) {
                let Some(actual) = compute_key_digest(guard.get_table(), key) else { continue };
                let key = key.escape_ascii();
                assert_eq!(actual, expected, "P2: followed key {key} of slot {slot} is wrong");
                context.statistics.keys_read_at_followers += 1;
            }
            context.statistics.replica_reads += 1;
        } else if client.request_index(slot, arrival, |_| Some(read)).is_err() {
            context.statistics.failed_replica_reads += 1;
        }
    }

    pub(super) fn advance_replica_reads(&mut self, context: &mut Context) {
        let (topology, zone) = (self.session.topology.clone(), context.hosts[self.host].zone);
        let asks_assigned_owner = self.incarnation.0.is_multiple_of(2);
        loop {
            let (now, client) = (context.read_clock(self.host), &mut self.replica_reads.client);
            let mut host = Host {
                lease_holder: &mut self.lease_holder,
                checked_count: &mut context.statistics.indexes_confirmed_by_followers,
                topology: &topology,
                zone,
                asks_assigned_owner,
            };
            client.send_requests(now, &mut host);
            let outputs = Vec::from_iter(std::iter::from_fn(|| client.poll_output()));
            if outputs.is_empty() {
                break;
            }
            // Sending takes time, so a renewal that follows has a later send time.
            context.hosts[self.host].monotonic_offset += Duration::from_nanos(1);
            outputs.into_iter().for_each(|output| self.execute_index_output(context, output));
        }
    }

    fn execute_index_output(&mut self, context: &mut Context, output: IndexOutput<ReplicaRead>) {
        let (now, reads) = (context.read_clock(self.host), &mut self.replica_reads);
        let (peer, packet) = match output {
            IndexOutput::Probe(owner, probe) => (Peer::Owner(owner), Packet::IndexProbe(probe)),
            IndexOutput::Pull(pull) => {
                (Peer::Replica(pull.storage_node), Packet::ReadRequest(Box::new(pull)))
            }
            IndexOutput::Disconnect(peer) => {
                return reads.peer_sockets.remove(&peer).into_iter().for_each(|s| context.close(s));
            }
            IndexOutput::Advance { slot, index, records } => {
                records.iter().for_each(|record| context.checker.check_record(record));
                context.statistics.pulled_records += records.len() as u64;
                let progress = (reads.tables.find_follower(slot))
                    .map_or(Progress::Unusable, |next| next.advance_to(index, records, drop));
                context.statistics.passed_read_indexes += u64::from(progress == Progress::Passed);
                return reads.client.handle_progress(now, slot, progress);
            }
            IndexOutput::Wake(read) => return self.try_replica_read(context, read),
        };
        let socket = reads.peer_sockets.get(&peer).copied().or_else(|| match peer {
            Peer::Replica(node) => self.session.connect_to_storage(context, self.host, node),
            Peer::Owner(node) => {
                let address = &self.session.topology.compute_nodes.get(&node)?.address;
                context.connect(self.host, parse_address(address))
            }
        });
        let Some(socket) = socket else { return reads.client.handle_disconnect(now, peer) };
        reads.peer_sockets.insert(peer, socket);
        context.send(socket, packet);
    }

    pub(super) fn handle_index_packet(
        &mut self,
        context: &mut Context,
        socket: Socket,
        packet: Packet,
    ) {
        let (now, reads) = (context.read_clock(self.host), &mut self.replica_reads);
        let peer = reads.peer_sockets.iter().find(|entry| *entry.1 == socket).map(|entry| *entry.0);
        match (packet, peer) {
            (Packet::IndexProbe(probe), _) => self.handle_probe(context, socket, &probe),
            (Packet::IndexAnswer(answer), Some(Peer::Owner(node))) => {
                reads.client.handle_answer(now, node, answer);
            }
            (Packet::ReadResponse(response), Some(Peer::Replica(node))) => {
                reads.client.handle_records(now, node, response);
            }
            (Packet::Closed, Some(peer)) => reads.client.handle_disconnect(now, peer),
            (Packet::Closed, None) => _ = reads.follower_sockets.remove(&socket),
            (packet, _) => unreachable!("a connection for read indexes has {packet:?}"),
        }
    }

    fn handle_probe(&mut self, context: &mut Context, socket: Socket, probe: &IndexProbe) {
        self.replica_reads.last_probe_id += 1;
        let probe_id = self.replica_reads.last_probe_id;
        let (mut answer, slots) =
            (PendingAnswer::new(), probe.decode_slots().expect("a valid probe"));
        let statuses = (slots.iter())
            .filter_map(|slot| self.lease_holder.get_status(self.slots.get(slot)?.lease));
        let renewal_time = statuses.map(|status| status.renewal.monotonic).min();
        let times = &mut self.replica_reads.follower_sockets.entry(socket).or_default().probe_times;
        times.record_probe(context.read_clock(self.host), probe.time_step_ms);
        let lease_age_ms = (renewal_time.filter(|_| probe.can_check_clock))
            .and_then(|time| times.find_lease_age_ms(time));
        for slot in slots {
            let position = self.slots.get(&slot).map_or(LogPosition::default(), |owned| {
                LogPosition { epoch: owned.claim.epoch, lsn: owned.commit_lsn }
            });
            let probed = ProbedSlot { socket, probe_id, index: ReadIndex { position, time_ms: 0 } };
            if lease_age_ms.is_some() {
                let index = self.find_readable_epoch(context, slot).map(|_| probed.index);
                answer.push((slot, Some(index)));
                continue;
            }
            let is_waiting = self.start_read(context, slot, Some(probed));
            answer.push((slot, (!is_waiting).then_some(None)));
        }
        let link = self.replica_reads.follower_sockets.entry(socket).or_default();
        link.answers.push_back((probe_id, answer, lease_age_ms));
    }

    pub(super) fn send_index_answers(&mut self, context: &mut Context) {
        for (&socket, FollowerLink { codec, answers, .. }) in
            &mut self.replica_reads.follower_sockets
        {
            let is_complete =
                |answer: &mut (_, PendingAnswer, _)| answer.1.iter().all(|entry| entry.1.is_some());
            while let Some((_, answer, lease_age_ms)) = answers.pop_front_if(is_complete) {
                let indexes = answer.into_iter().map(|(slot, index)| (slot, index.flatten()));
                let answer = codec.encode_answer(&Vec::from_iter(indexes), 0, lease_age_ms);
                context.send(socket, Packet::IndexAnswer(answer));
            }
        }
    }
}
