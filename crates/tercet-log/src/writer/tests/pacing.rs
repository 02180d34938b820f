//! When replicas get their records, in simulated time. The driver sends only when it is told to.

use super::*;
use crate::writer::pacing::MAX_INTERVAL;

const STEP: Duration = Duration::from_micros(10);
const SECOND: Duration = Duration::from_secs(1);
const WRITE_INTERVAL: Duration = Duration::from_micros(70);
const WAL_LATENCY: Duration = Duration::from_micros(300);
const LOCAL_LATENCY: Duration = Duration::from_micros(400);
const REMOTE_LATENCY: Duration = Duration::from_micros(1400);

#[derive(Default)]
struct ModelReplica {
    latency: Duration,
    message_count: u32,
    /// With the times at which they arrive.
    replies: VecDeque<(Time, ReplicaMessage)>,
}

struct Model {
    writer: Writer,
    replicas: BTreeMap<NodeId, ModelReplica>,
    now: Time,
    /// The append time of each uncommitted record.
    uncommitted: BTreeMap<(Slot, Lsn), Time>,
    max_commit_latency: Duration,
}

impl Model {
    fn new(local_node: NodeId) -> Self {
        let create_replica = |node| {
            let latency = if node == local_node { LOCAL_LATENCY } else { REMOTE_LATENCY };
            (node, ModelReplica { latency, ..ModelReplica::default() })
        };
        let mut writer = start_serving();
        let (uncommitted, max_commit_latency) = Default::default();
        let replicas = BTreeMap::from([A, B, C].map(create_replica));
        for (&node, replica) in &replicas {
            writer.set_round_trip(node, Some(replica.latency - WAL_LATENCY));
        }
        Self { writer, replicas, now: START + SECOND, uncommitted, max_commit_latency }
    }

    fn set_latency(&mut self, node: NodeId, latency: Duration) {
        self.replicas.get_mut(&node).unwrap().latency = latency;
    }

    fn append_record(&mut self, slot: Slot, payload: &[u8]) {
        let record = self.writer.build_record(slot, RecordKind::Effects, payload).unwrap();
        self.uncommitted.insert((slot, record.header().lsn), self.now);
        self.writer.append(record, self.now);
        self.send_messages();
    }

    fn send_messages(&mut self) {
        while let Some(node) = self.writer.poll_ready_node() {
            let replica = self.replicas.get_mut(&node).unwrap();
            for message in take_messages(&mut self.writer, node) {
                let WriterMessage::Append { records, .. } = message else { continue };
                let slots = Vec::from_iter(records.peek_records().map(|record| record.0));
                replica.message_count += 1;
                let mark = DiskMark::default();
                let reply = ReplicaMessage::Acknowledged { slots, mark, processed_bytes: 0 };
                replica.replies.push_back((self.now + replica.latency, reply));
            }
        }
    }

    fn advance_time(&mut self) {
        self.now = self.now + STEP;
        for (&node, replica) in &mut self.replicas {
            while let Some((_, reply)) = replica.replies.pop_front_if(|reply| reply.0 <= self.now) {
                self.writer.handle_message(node, reply, self.now);
            }
        }
        if self.writer.get_next_send_time().is_some_and(|time| time <= self.now) {
            self.writer.schedule_due_records(self.now);
        }
        self.send_messages();
        while let Some(event) = self.writer.poll_event() {
            let Event::Committed(SlotProgress { slot, lsn, .. }) = event else { continue };
            for (_, time) in self.uncommitted.extract_if((slot, 0)..=(slot, lsn), |_, _| true) {
                self.max_commit_latency =
                    self.max_commit_latency.max(self.now.duration_since(time));
            }
        }
    }

    /// Writes the slots in turn.
    fn write_records(&mut self, count: u16) {
        for index in 0..count {
            self.append_record(index % 2, b"x");
            (0..WRITE_INTERVAL.div_duration_f64(STEP) as u32).for_each(|_| self.advance_time());
        }
    }

    /// Returns the longest latency since the last call.
    fn wait_for_commits(&mut self) -> Duration {
        let deadline = self.now + SECOND;
        while !self.uncommitted.is_empty() {
            assert!(self.now < deadline, "{:?} did not commit", self.uncommitted);
            self.advance_time();
        }
        mem::take(&mut self.max_commit_latency)
    }
}

#[test]
fn each_replica_gets_one_message_per_interval_and_commits_wait_for_half_of_it() {
    for local_node in [A, B, C] {
        let mut model = Model::new(local_node);
        model.write_records(10_000);
        assert!(model.wait_for_commits() <= REMOTE_LATENCY + MAX_INTERVAL / 2);
        let interval_count = (WRITE_INTERVAL * 10_000).div_duration_f64(MAX_INTERVAL) as u32;
        for replica in model.replicas.values() {
            // The first four records are sent singly.
            assert!(replica.message_count <= interval_count + 4 + 3, "{}", replica.message_count);
        }
    }
}

#[test]
fn stalled_slow_or_disconnected_replica_adds_at_most_half_an_interval() {
    for node in [A, B, C] {
        for latency in [Some(SECOND * 3600), Some(Duration::from_millis(40)), None] {
            // Each count starts the fault in another phase, and some leave no later write.
            for (healthy_count, later_count) in (1..30).zip([1, 2, 1000].into_iter().cycle()) {
                let mut model = Model::new(A);
                model.write_records(healthy_count);
                match latency {
                    Some(latency) => model.set_latency(node, latency),
                    None => model.writer.handle_disconnected(node),
                }
                model.write_records(later_count);
                let actual = model.wait_for_commits();
                assert!(actual <= REMOTE_LATENCY + MAX_INTERVAL, "{node}: {actual:?}");
            }
        }
    }
}

#[test]
fn sequential_writes_never_wait() {
    for latency in [Duration::from_micros(100), REMOTE_LATENCY] {
        let mut model = Model::new(A);
        [(A, STEP), (B, latency), (C, SECOND)]
            .into_iter()
            .for_each(|(node, latency)| model.set_latency(node, latency));
        for _ in 0..100 {
            model.append_record(0, b"x");
            assert_eq!(model.wait_for_commits(), latency);
        }
    }
}

#[test]
fn four_concurrent_writes_never_wait() {
    let mut model = Model::new(A);
    for _ in 0..100 {
        model.write_records(4);
        assert_eq!(model.wait_for_commits(), REMOTE_LATENCY);
    }
}

#[test]
fn clients_that_all_wait_for_commits_are_not_paced() {
    const CLIENT_COUNT: usize = 16;
    let mut model = Model::new(A);
    let run_clients = |model: &mut Model| {
        let (end_time, mut write_count) = (model.now + TICK_INTERVAL, 0);
        while model.now < end_time {
            if model.uncommitted.len() < CLIENT_COUNT {
                model.append_record(write_count % 2, b"x");
                write_count += 1;
            }
            model.advance_time();
        }
        model.writer.handle_timeout(model.now);
        model.send_messages();
        TICK_INTERVAL * CLIENT_COUNT as u32 / write_count.into()
    };
    let mean_latencies = [(); 4].map(|()| run_clients(&mut model));
    assert!(mean_latencies[3] <= REMOTE_LATENCY * 11 / 10, "{mean_latencies:?}");

    // Independent clients are paced again.
    let mut count_messages = || {
        let previous_count = model.replicas[&B].message_count;
        model.write_records(TICK_INTERVAL.div_duration_f64(WRITE_INTERVAL) as u16 + 100);
        model.writer.handle_timeout(model.now);
        model.replicas[&B].message_count - previous_count
    };
    let counts = [(); 3].map(|()| count_messages());
    assert!(MAX_INTERVAL * counts[2] <= TICK_INTERVAL * 11 / 10, "{counts:?}");
}

#[test]
fn writes_wait_for_no_more_than_one_fast_commit() {
    let (mut model, latency) = (Model::new(A), MAX_INTERVAL / 4);
    [A, B, C].into_iter().for_each(|node| model.set_latency(node, latency));
    model.write_records(1000);
    assert!(model.wait_for_commits() <= latency * 2);
}

#[test]
fn equally_near_replicas_get_batches_only_from_a_backlog() {
    for (latency, expected_counts) in [(REMOTE_LATENCY, 1000..=1000), (MAX_INTERVAL * 10, 64..=160)]
    {
        let mut model = Model::new(A);
        for node in [A, B, C] {
            model.set_latency(node, latency);
            model.writer.set_round_trip(node, Some(STEP));
        }
        model.write_records(1000);
        let actual = model.replicas[&A].message_count;
        assert!(expected_counts.contains(&actual), "{actual} messages at {latency:?}");
    }
}

#[test]
fn large_batch_is_sent_at_once() {
    let mut model = Model::new(A);
    model.write_records(4);
    model.append_record(1, &[0; 64 << 10]);
    assert_eq!(model.wait_for_commits(), REMOTE_LATENCY);
}
