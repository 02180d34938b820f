//! The writer against replicas of limited speed, in simulated time.

use super::*;

const STEP: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const SLOTS_PER_SET: Slot = 100;
const SETS: [[NodeId; 3]; 2] = [[A, B, C], [C, NodeId(4), NodeId(5)]];
const PAYLOAD_LENGTH: usize = 1000 - Record::HEADER_LENGTH;

#[derive(Default)]
struct ModelReplica {
    bytes_per_step: usize,
    credit: isize,
    processed_bytes: u64,
    /// Records of these slots are held, and never acknowledged.
    lagging_slots: BTreeSet<Slot>,
    large_record_lsns: BTreeMap<Slot, Lsn>,
}

struct Model {
    writer: Writer,
    replicas: BTreeMap<NodeId, ModelReplica>,
    capacities: BTreeMap<ReplicaSetKey, Capacity>,
    now: Time,
    append_times: BTreeMap<(Slot, Lsn), Time>,
    /// By slot.
    max_latencies: BTreeMap<Slot, Duration>,
    commit_count: usize,
    stalled_slots: BTreeSet<Slot>,
    dropped_nodes: Vec<NodeId>,
    is_bulk_load: bool,
}

impl Model {
    fn start(bytes_per_step: usize) -> Self {
        let create_replica = |&node| (node, ModelReplica { bytes_per_step, ..Default::default() });
        let replicas: BTreeMap<_, _> = SETS.iter().flatten().map(create_replica).collect();
        let mut writer = Writer::default();
        replicas.keys().for_each(|&node| writer.handle_connected(node));
        for (first, replicas) in [0, SLOTS_PER_SET].into_iter().zip(SETS) {
            let slots = SlotRange::new(first, first + SLOTS_PER_SET - 1);
            writer.claim(
                &Claim { slots, epoch: EPOCH, replicas, learner: None, released_epoch: None },
                0,
            );
            for node in replicas {
                writer.handle_promises(
                    node,
                    slots.iter().map(build_empty_promise).collect(),
                    START,
                );
            }
        }
        let (capacities, append_times, max_latencies, stalled_slots) = Default::default();
        let mut model = Self {
            writer,
            replicas,
            capacities,
            now: START,
            append_times,
            max_latencies,
            commit_count: 0,
            stalled_slots,
            dropped_nodes: Vec::new(),
            is_bulk_load: false,
        };
        model.run_for(SECOND, |_| {});
        model
    }

    fn get_replica(&mut self, node: NodeId) -> &mut ModelReplica {
        self.replicas.get_mut(&node).unwrap()
    }

    fn get_capacity(&self, slot: Slot) -> Capacity {
        let key = SETS[usize::from(slot / SLOTS_PER_SET)];
        self.capacities.get(&key).copied().unwrap_or_default()
    }

    /// Returns whether the write was admitted.
    fn try_write(&mut self, slot: Slot, payload_length: usize) -> bool {
        let has_capacity = match self.get_capacity(slot) {
            Capacity::Lagging => !self.is_bulk_load,
            capacity => capacity == Capacity::Available,
        };
        if !has_capacity || self.stalled_slots.contains(&slot) {
            return false;
        }
        let record =
            self.writer.build_record(slot, RecordKind::Effects, &vec![0; payload_length]).unwrap();
        self.append_times.insert((slot, record.header().lsn), self.now);
        self.writer.append(record, self.now);
        self.capacities.extend(from_fn(|| self.writer.poll_capacity_change()));
        true
    }

    fn run_replica(&mut self, node: NodeId) {
        let replica = self.replicas.get_mut(&node).unwrap();
        replica.credit = replica.credit.min(0) + replica.bytes_per_step as isize;
        let (mut slots, old_bytes) = (Vec::new(), replica.processed_bytes);
        while replica.credit > 0
            && let Some(message) = self.writer.poll_message(node)
        {
            match message {
                WriterMessage::Append { records, .. } => {
                    replica.credit -= records.0.len() as isize;
                    replica.processed_bytes += records.0.len() as u64;
                    slots.extend(records.peek_records().map(|(progress, _)| progress));
                }
                WriterMessage::Fragment(fragment) => {
                    let Fragment { slot, offset, record_length, ref bytes } = fragment;
                    replica.credit -= bytes.len() as isize;
                    if offset == 0 {
                        let lsn = RecordBatch(bytes.clone()).peek_records().next().unwrap().0.lsn;
                        replica.large_record_lsns.insert(slot, lsn);
                    } else if offset + bytes.len() == record_length {
                        slots.push(SlotProgress {
                            slot,
                            epoch: EPOCH,
                            lsn: replica.large_record_lsns[&slot],
                        });
                    }
                    self.writer.handle_message(node, build_receipt(&fragment), self.now);
                }
                _ => {}
            }
        }
        slots.retain(|progress| !replica.lagging_slots.contains(&progress.slot));
        let (mark, processed_bytes) = (DiskMark::default(), replica.processed_bytes);
        if !slots.is_empty() || processed_bytes > old_bytes {
            let message = ReplicaMessage::Acknowledged { slots, mark, processed_bytes };
            self.writer.handle_message(node, message, self.now);
        }
    }

    fn run_for(&mut self, duration: Duration, mut run_clients: impl FnMut(&mut Self)) {
        for _ in 0..duration.as_millis() {
            self.now = self.now + STEP;
            run_clients(self);
            Vec::from_iter(self.replicas.keys().copied())
                .into_iter()
                .for_each(|node| self.run_replica(node));
            self.writer.handle_timeout(self.now);
            self.capacities.extend(from_fn(|| self.writer.poll_capacity_change()));
            while let Some(event) = self.writer.poll_event() {
                self.handle_event(event);
            }
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Committed(SlotProgress { slot, lsn, .. }) => {
                for (_, time) in self.append_times.extract_if((slot, 0)..=(slot, lsn), |_, _| true)
                {
                    let latency = self.max_latencies.entry(slot).or_default();
                    *latency = self.now.duration_since(time).max(*latency);
                    self.commit_count += 1;
                }
            }
            Event::StatusChanged { slot, status: SlotStatus::Stalled, .. } => {
                _ = self.stalled_slots.insert(slot)
            }
            Event::Disconnect(node) => self.dropped_nodes.push(node),
            _ => {}
        }
    }

    /// Offers writes of 10 kB to the first replica set. Returns the share that was admitted.
    fn offer_writes(&mut self, writes_per_step: usize, duration: Duration) -> f64 {
        let (mut slots, mut admitted_count) = ((0..SLOTS_PER_SET).cycle(), 0);
        self.run_for(duration, |model| {
            let slots = slots.by_ref().take(writes_per_step);
            admitted_count += slots.filter(|&slot| model.try_write(slot, 10_000)).count();
        });
        admitted_count as f64 / (writes_per_step as f64 * duration.div_duration_f64(STEP))
    }

    fn get_max_latency(&self, slots: impl std::ops::RangeBounds<Slot>) -> Duration {
        *self.max_latencies.range(slots).map(|(_, latency)| latency).max().unwrap()
    }
}

#[test]
fn threefold_overload_is_slowed_down_without_timeouts() {
    for records_per_step in [1, 10, 100] {
        let mut model = Model::start(1000 * records_per_step);
        let mut slots = (0..SLOTS_PER_SET).cycle();
        model.run_for(10 * SECOND, |model| {
            slots
                .by_ref()
                .take(3 * records_per_step)
                .for_each(|slot| _ = model.try_write(slot, PAYLOAD_LENGTH));
        });
        assert_eq!(model.stalled_slots, BTreeSet::new());
        assert!(model.commit_count >= 9_500 * records_per_step, "{}", model.commit_count);
        assert!(model.get_max_latency(..) < SECOND / 2, "{:?}", model.get_max_latency(..));
    }
}

#[test]
fn other_writes_never_wait_for_the_slowest_replica() {
    let mut model = Model::start(100_000);
    model.offer_writes(5, 3 * SECOND);
    model.get_replica(C).bytes_per_step = 10_000;
    assert_eq!(model.offer_writes(5, 3 * SECOND), 1.0);
    assert_eq!(model.dropped_nodes, [C]);
}

#[test]
fn bulk_load_slows_down_to_the_slowest_replica() {
    let mut model = Model { is_bulk_load: true, ..Model::start(100_000) };
    model.get_replica(C).bytes_per_step = 40_000;
    model.offer_writes(10, 2 * SECOND);
    let admitted_share = model.offer_writes(10, 5 * SECOND);
    assert_eq!(model.dropped_nodes, []);
    assert!((0.37..0.43).contains(&admitted_share), "admitted_share {admitted_share}");
}

#[test]
fn far_slower_replica_delays_a_bulk_load_for_some_seconds_and_is_then_dropped() {
    let mut model = Model { is_bulk_load: true, ..Model::start(100_000) };
    model.offer_writes(10, 3 * SECOND);
    model.get_replica(C).bytes_per_step = 10_000;
    model.offer_writes(10, 3 * SECOND);
    assert_eq!(model.dropped_nodes, []);
    model.offer_writes(10, 8 * SECOND);
    assert_eq!(model.dropped_nodes, [C]);
    assert_eq!(model.offer_writes(10, SECOND), 1.0);
}

#[test]
fn bulk_load_waits_neither_for_a_stalled_replica_nor_at_a_low_rate() {
    let mut model = Model { is_bulk_load: true, ..Model::start(100_000) };
    model.get_replica(C).bytes_per_step = 0;
    assert_eq!(model.offer_writes(2, 3 * SECOND), 1.0);
    assert_eq!(model.dropped_nodes, [C]);

    let mut model = Model { is_bulk_load: true, ..Model::start(100_000) };
    model.get_replica(C).bytes_per_step = 1000;
    let mut slots = (0..SLOTS_PER_SET).cycle();
    model.run_for(7 * SECOND, |model| assert!(model.try_write(slots.next().unwrap(), 7000)));
    assert_eq!(model.dropped_nodes, [C]);
}

#[test]
fn burst_that_needs_longer_than_the_timeout_commits() {
    let mut model = Model::start(20_000);
    for slot in (0..SLOTS_PER_SET).cycle().take(10_000) {
        let record = model.writer.build_record(slot, RecordKind::Effects, &[0; 10_000]).unwrap();
        model.writer.append(record, model.now);
    }
    model.run_for(6 * SECOND, |_| {});
    assert_eq!((model.writer.uncommitted_bytes, model.stalled_slots), (0, BTreeSet::new()));
}

#[test]
fn replica_set_without_quorum_refuses_writes_and_affects_no_other() {
    let mut model = Model::start(1_000_000);
    [A, B].into_iter().for_each(|node| model.get_replica(node).bytes_per_step = 0);
    let mut slots = (0..SLOTS_PER_SET).cycle();
    while model.try_write(slots.next().unwrap(), 9 << 20) {}
    model.run_for(COMMIT_TIMEOUT + SECOND / 2, |model| {
        assert!(model.try_write(SLOTS_PER_SET, PAYLOAD_LENGTH))
    });
    assert_eq!(model.get_capacity(0), Capacity::Blocked);
    assert!(model.stalled_slots.contains(&0));
    assert!(model.get_max_latency(SLOTS_PER_SET..) <= 2 * STEP);
}

#[test]
fn slot_without_quorum_times_out_and_leaves_its_replica_set_available() {
    let mut model = Model::start(1_000_000);
    [A, B].into_iter().for_each(|node| _ = model.get_replica(node).lagging_slots.insert(0));
    assert!(model.try_write(0, PAYLOAD_LENGTH));
    let run_clients = |model: &mut Model| {
        model.try_write(0, PAYLOAD_LENGTH);
        assert!(model.try_write(1, PAYLOAD_LENGTH));
    };
    model.run_for(COMMIT_TIMEOUT - STEP, run_clients);
    assert_eq!(model.stalled_slots, BTreeSet::new());
    model.run_for(3 * TICK_INTERVAL, run_clients);
    assert_eq!(model.stalled_slots, BTreeSet::from([0]));
    assert!(model.get_max_latency(1..) <= STEP);
}

#[test]
fn large_record_on_a_slow_link_commits_and_delays_no_other_slot() {
    let mut model = Model::start(10_000);
    assert!(model.try_write(0, 100_000_000));
    model.run_for(SECOND, |_| {});
    assert!(model.try_write(2, 1_000_000));
    model.run_for(12 * SECOND, |model| assert!(model.try_write(1, PAYLOAD_LENGTH)));
    assert_eq!(model.stalled_slots, BTreeSet::new());
    assert!(model.get_max_latency(0..1) > 3 * COMMIT_TIMEOUT);
    // One fragment takes 13 steps.
    assert!(model.get_max_latency(1..2) <= 16 * STEP, "{:?}", model.max_latencies);
    assert!(model.get_max_latency(2..3) <= SECOND / 4, "{:?}", model.max_latencies);
}

#[test]
fn large_record_that_is_always_refused_times_out() {
    let mut model = Model::start(100_000);
    [A, B].into_iter().for_each(|node| _ = model.get_replica(node).lagging_slots.insert(0));
    assert!(model.try_write(0, 10_000_000));
    for _ in 0..40 {
        model.run_for(TICK_INTERVAL, |_| {});
        let rejection = Rejection { slot: 0, epoch: EPOCH, reason: RejectionReason::Unavailable };
        [A, B]
            .into_iter()
            .for_each(|node| model.writer.handle_rejection(node, rejection, model.now));
    }
    assert_eq!(model.stalled_slots, BTreeSet::from([0]));
}

#[test]
fn large_record_counts_as_committing_until_it_commits_or_times_out() {
    for is_stalled in [false, true] {
        let mut model = Model::start(10_000);
        let record = [SlotProgress { slot: 0, epoch: EPOCH, lsn: 2 }];
        assert!(!model.writer.is_any_record_committing(&record));
        assert!(model.try_write(0, 50_000_000));
        model.run_for(COMMIT_TIMEOUT + SECOND, |_| {});
        assert!(model.writer.is_any_record_committing(&record));
        if is_stalled {
            [A, B].into_iter().for_each(|node| model.get_replica(node).bytes_per_step = 0);
        }
        model.run_for(COMMIT_TIMEOUT + SECOND, |_| {});
        assert_eq!(model.stalled_slots.contains(&0), is_stalled);
        assert!(!model.writer.is_any_record_committing(&record));
    }
}
