use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const NODES: [NodeId; 3] = [LOCAL, NodeId(2), NodeId(3)];
const LOCAL: NodeId = NodeId(1);
const EPOCH: Epoch = Epoch(4);
const ZONE_MODE: ReadMode = ReadMode::Zone { host: HostId(9) };
/// By node, in microseconds.
const ROUND_TRIPS: [u64; 3] = [100, 1000, 1200];

/// An owner of one claim. Times are in microseconds.
struct Owner {
    holder: LeaseHolder,
    clocks: StorageClocks,
    id: LeaseId,
    /// How far the replicas' clocks are ahead of the owner's.
    clock_lead: u64,
}

fn make_time(microseconds: u64) -> Time {
    Time(microseconds * 1000)
}

fn make_reading(microseconds: u64) -> ClockReading {
    ClockReading { monotonic: make_time(microseconds), wall_clock_ms: microseconds / 1000 }
}

impl Owner {
    fn new(read_mode: ReadMode, learner: Option<NodeId>) -> Self {
        let mut holder = LeaseHolder::new(read_mode);
        let slots = SlotRange::new(0, 9);
        let claim = Claim { slots, epoch: EPOCH, replicas: NODES, learner, released_epoch: None };
        let id = holder.add_claim(&claim);
        holder.set_local(LOCAL, true);
        NODES.into_iter().for_each(|node| holder.set_connected(node, Channel::Periodic, true));
        Self { holder, clocks: StorageClocks::default(), id, clock_lead: 0 }
    }

    /// Has renewed with all replicas at 50 and 100 ms, and with the local one at 102 ms.
    fn start_renewing(read_mode: ReadMode) -> Self {
        let mut owner = Self::new(read_mode, None);
        for time in [50_000, 100_000] {
            NODES.into_iter().for_each(|node| _ = owner.renew_lease(node, time));
        }
        owner.renew_lease(LOCAL, 102_000);
        owner
    }

    fn request_grant(&mut self, node: NodeId, time: u64) -> LeaseGrant {
        let request = self.holder.build_renewal(node, Channel::Periodic, make_reading(time));
        let LeaseRequest::Renew { request_id, slots, .. } = request else { panic!() };
        let ClockReading { monotonic, wall_clock_ms } = make_reading(time + self.clock_lead);
        let (fenced_slots, host) = (Vec::new(), Some(HostId(node.0.into())));
        LeaseGrant {
            request_id,
            slots,
            fenced_slots,
            wall_clock_ms,
            boot_count: 1,
            host,
            monotonic_ns: monotonic.0,
        }
    }

    fn receive_grant(&mut self, node: NodeId, grant: &LeaseGrant, time: u64) -> GrantOutcome {
        self.holder.handle_grant(
            (node, Channel::Periodic),
            grant,
            &mut self.clocks,
            make_time(time),
        )
    }

    fn renew_lease(&mut self, node: NodeId, time: u64) -> GrantOutcome {
        let grant = self.request_grant(node, time);
        self.receive_grant(node, &grant, time + ROUND_TRIPS[node.0 as usize - 1])
    }

    fn get_status(&self) -> LeaseStatus {
        self.holder.get_status(self.id).unwrap()
    }

    /// Whether the local replica's answer confirms a read that arrived just before `time`.
    fn is_confirmed_locally(&mut self, time: u64) -> bool {
        self.renew_lease(LOCAL, time);
        self.get_status().confirms(make_time(time - 1))
    }

    /// Returns the nodes that get a renewal, which none of them answers, and the next poll time.
    fn poll_round(&mut self, time: u64) -> (Vec<u32>, Option<u64>) {
        let round = self.holder.poll_confirmation_round(make_time(time));
        round.targets.iter().for_each(|&(node, _)| _ = self.request_grant(node, time));
        let nodes = round.targets.iter().map(|(node, _)| node.0).collect();
        (nodes, round.next_poll_time.map(|time| time.0 / 1000))
    }

    fn start_read(&mut self, time: u64) -> (Vec<u32>, Option<u64>) {
        self.holder.request_confirmation(self.id, make_time(time - 1));
        self.poll_round(time)
    }
}

#[test]
fn earlier_boot_of_a_grantor_is_refused() {
    let mut holder = LeaseHolder::default();
    let actual = [1, 2, 1, 0, 2].map(|count| holder.record_boot_count(NODES[0], count).is_ok());
    assert_eq!(actual, [true, true, false, true, true]);
}

#[test]
fn delayed_grant_counts_from_its_own_send_time() {
    let mut owner = Owner::new(ReadMode::Quorum, None);
    let delayed = owner.request_grant(NODES[0], 10_000);
    owner.request_grant(NODES[0], 15_000_000);
    assert_eq!(owner.renew_lease(NODES[1], 15_000_000).changed_leases, []);
    let outcome = owner.receive_grant(NODES[0], &delayed, 15_002_000);
    assert_eq!(outcome.changed_leases, [(owner.id, owner.get_status())]);
    assert_eq!(owner.get_status().renewal, make_reading(10_000));
}

#[test]
fn learner_grant_and_partial_grant_do_not_count() {
    let mut owner = Owner::new(ReadMode::Quorum, Some(NODES[2]));
    owner.renew_lease(NODES[0], 10_000);
    assert_eq!(owner.renew_lease(NODES[2], 10_000).changed_leases, []);
    let mut partial = owner.request_grant(NODES[1], 10_000);
    partial.slots = vec![(SlotRange::new(0, 4), EPOCH), (SlotRange::new(6, 9), EPOCH)];
    assert_eq!(owner.receive_grant(NODES[1], &partial, 11_000).changed_leases, []);
}

#[test]
fn fenced_and_released_slots_are_not_renewed() {
    let mut owner = Owner::new(ReadMode::Quorum, None);
    let mut grant = owner.request_grant(NODES[0], 10_000);
    grant.fenced_slots = vec![(SlotRange::new(3, 4), EPOCH)];
    assert_eq!(owner.receive_grant(NODES[0], &grant, 11_000).fenced_slots, grant.fenced_slots);
    assert_eq!(owner.holder.release(&[(SlotRange::new(8, 20), EPOCH)]).len(), 3);
    let expected = [(SlotRange::new(0, 2), EPOCH), (SlotRange::new(5, 7), EPOCH)];
    assert_eq!(owner.request_grant(NODES[1], 20_000).slots, expected);
}

#[test]
fn wall_clock_jump_ends_lease() {
    let deadline = make_reading(1_000_000).add_lease_duration();
    assert!(make_reading(1_236_000).is_before(deadline));
    assert!(!make_reading(1_237_000).is_before(deadline));
    assert!(!ClockReading { wall_clock_ms: 16_000, ..make_reading(1_001_000) }.is_before(deadline));
}

#[test]
fn local_grant_confirms_only_from_another_host_within_the_lease() {
    let same_host = ReadMode::Zone { host: HostId(LOCAL.0.into()) };
    for (read_mode, time, expected) in [
        (ZONE_MODE, 110_000, true),
        (ZONE_MODE, 290_000, false),
        (same_host, 110_000, false),
        (ReadMode::Quorum, 110_000, false),
    ] {
        let actual = Owner::start_renewing(read_mode).is_confirmed_locally(time);
        assert_eq!(actual, expected, "{read_mode:?} at {time}");
    }
}

#[test]
fn local_grant_confirms_nothing_if_it_is_late_partial_or_from_another_boot() {
    type Edit = fn(&mut LeaseGrant);
    let edits: [(Edit, u64); 4] = [
        (|_| {}, 2100),
        (|grant| grant.slots.clear(), 100),
        (|grant| grant.boot_count += 1, 100),
        (|grant| grant.host = None, 100),
    ];
    for (edit_grant, round_trip) in edits {
        let mut owner = Owner::start_renewing(ZONE_MODE);
        let mut grant = owner.request_grant(LOCAL, 110_000);
        edit_grant(&mut grant);
        owner.receive_grant(LOCAL, &grant, 110_000 + round_trip);
        assert!(!owner.get_status().confirms(make_time(109_999)), "{grant:?}");
    }
}

#[test]
fn clock_mismatch_lasts_until_a_quorum_grants_a_later_renewal() {
    let mut owner = Owner::start_renewing(ZONE_MODE);
    let earlier_grant = owner.request_grant(NODES[1], 109_000);
    owner.clock_lead = 3000;
    assert!(!owner.is_confirmed_locally(110_000));
    owner.clock_lead = 0;
    owner.receive_grant(NODES[1], &earlier_grant, 111_000);
    assert!(!owner.is_confirmed_locally(120_000));
    owner.renew_lease(NODES[1], 130_000);
    owner.renew_lease(NODES[2], 130_000);
    assert!(owner.is_confirmed_locally(140_000));
}

#[test]
fn pause_between_the_sends_of_one_renewal_is_a_mismatch() {
    let mut owner = Owner::start_renewing(ZONE_MODE);
    let remote_grant = owner.request_grant(NODES[1], 150_000);
    owner.clock_lead = 5_000_000;
    owner.renew_lease(LOCAL, 150_000);
    owner.receive_grant(NODES[1], &remote_grant, 150_200);
    assert!(!owner.is_confirmed_locally(151_000));
}

#[test]
fn reads_use_the_fewest_replicas_and_replace_a_late_one() {
    let mut owner = Owner::start_renewing(ZONE_MODE);
    assert_eq!(owner.poll_round(105_000), (vec![], None));
    assert_eq!(owner.start_read(110_000), (vec![1], Some(111_125)));
    assert_eq!(owner.poll_round(110_500), (vec![], Some(111_125)));
    assert_eq!(owner.poll_round(111_125).0, [2, 3]);
    assert_eq!(owner.start_read(112_000).0, [2, 3]);

    let mut owner = Owner::start_renewing(ReadMode::Quorum);
    assert_eq!(owner.start_read(110_000).0, [1, 2]);
    owner.renew_lease(LOCAL, 110_000);
    assert_eq!(owner.poll_round(111_000), (vec![], Some(112_250)));
    assert_eq!(owner.poll_round(112_250).0, [3]);
}

#[test]
fn quorum_reads_ask_the_local_replica_less_often_and_are_no_slower() {
    let mut owner = Owner::start_renewing(ReadMode::Quorum);
    let (mut grants, mut counts, mut arrivals) = (BTreeMap::new(), [0; 3], Vec::new());
    for time in (110_000..130_000).step_by(10) {
        for ((_, node), grant) in grants.extract_if(..=(time, NODES[2]), |_, _| true) {
            owner.receive_grant(node, &grant, time);
        }
        arrivals.retain(|&arrival| !owner.get_status().confirms(make_time(arrival)));
        let max_latency = ROUND_TRIPS[1] + CONFIRMATION_INTERVAL.as_micros() as u64;
        assert!(arrivals.iter().all(|arrival| time - arrival <= max_latency), "at {time}");
        arrivals.push(time - 1);
        owner.holder.request_confirmation(owner.id, make_time(time - 1));
        for (node, _) in owner.holder.poll_confirmation_round(make_time(time)).targets {
            let index = node.0 as usize - 1;
            grants.insert((time + ROUND_TRIPS[index], node), owner.request_grant(node, time));
            counts[index] += 1;
        }
    }
    assert!(counts[0] <= 35 && counts[1] >= 100 && counts[2] == 0, "{counts:?}");
}

#[test]
fn slow_local_replica_costs_reads_one_round_trip_to_the_other_two() {
    for round_trips in [[40_000, 200, 1200], [40_000, 1000, 1200], [5000, 1200, 200]] {
        let (mut owner, mut random) = (Owner::new(ZONE_MODE, None), ChaCha8Rng::seed_from_u64(1));
        for (node, round_trip) in NODES.into_iter().zip(round_trips) {
            let grant = owner.request_grant(node, 50_000);
            owner.receive_grant(node, &grant, 50_000 + round_trip);
        }
        let (mut grants, mut arrivals, mut next_arrival) = (BTreeMap::new(), Vec::new(), 100_000);
        for time in (100_000..1_000_000).step_by(10) {
            for ((_, node), grant) in grants.extract_if(..=(time, NODES[2]), |_, _| true) {
                owner.receive_grant(node, &grant, time);
            }
            arrivals.retain(|&arrival| !owner.get_status().confirms(make_time(arrival)));
            let max_latency = 1200 + 2 * CONFIRMATION_INTERVAL.as_micros() as u64;
            assert!(
                arrivals.iter().all(|arrival| time - arrival <= max_latency),
                "{round_trips:?} at {time}"
            );
            if time >= next_arrival {
                next_arrival = time + random.random_range(0..3000);
                arrivals.push(time - 1);
                owner.holder.request_confirmation(owner.id, make_time(time - 1));
            }
            for (node, _) in owner.holder.poll_confirmation_round(make_time(time)).targets {
                let answer_time = time + round_trips[node.0 as usize - 1];
                grants.insert((answer_time, node), owner.request_grant(node, time));
            }
        }
    }
}

#[test]
fn writes_share_fewer_renewals_and_delay_no_read() {
    let mut owner = Owner::start_renewing(ZONE_MODE);
    let mut send_times = Vec::new();
    for time in (110_000..130_000).step_by(10) {
        owner.holder.request_write_confirmation(owner.id, make_time(time - 1));
        for (node, _) in owner.holder.poll_confirmation_round(make_time(time)).targets {
            assert_eq!(node, LOCAL);
            owner.renew_lease(node, time);
            send_times.push(time);
        }
    }
    let interval = (ROUND_TRIPS[1] - ROUND_TRIPS[0]) / 2;
    assert_eq!(send_times, Vec::from_iter((110_000..130_000).step_by(interval as usize)));
    let next_time = send_times.last().unwrap() + interval;
    assert_eq!(owner.poll_round(130_000), (vec![], Some(next_time)));
    assert_eq!(owner.start_read(130_010).0, [1]);
}

#[test]
fn slow_network_gets_four_rounds_in_each_round_trip() {
    let mut owner = Owner::new(ReadMode::Quorum, None);
    for node in NODES {
        let grant = owner.request_grant(node, 50_000);
        owner.receive_grant(node, &grant, 54_000);
    }
    let (mut grants, mut round_count) = (BTreeMap::new(), 0);
    for time in (100_000..140_000).step_by(10) {
        for ((_, node), grant) in grants.extract_if(..=(time, NODES[2]), |_, _| true) {
            owner.receive_grant(node, &grant, time);
        }
        owner.holder.request_confirmation(owner.id, make_time(time - 1));
        let targets = owner.holder.poll_confirmation_round(make_time(time)).targets;
        round_count += u32::from(!targets.is_empty());
        for (node, _) in targets {
            grants.insert((time + 4000, node), owner.request_grant(node, time));
        }
    }
    assert!((40..44).contains(&round_count), "{round_count} rounds");
}

#[test]
fn rounds_keep_their_pace_however_often_reads_arrive() {
    let mut owner = Owner::start_renewing(ZONE_MODE);
    let mut round_count = 0;
    for time in (110_000..130_000).step_by(10) {
        owner.holder.request_confirmation(owner.id, make_time(time - 1));
        let round = owner.holder.poll_confirmation_round(make_time(time));
        assert!(round.next_poll_time > Some(make_time(time)));
        for (node, _) in round.targets {
            owner.renew_lease(node, time);
            round_count += 1;
        }
    }
    let expected = 20_000 / CONFIRMATION_INTERVAL.as_micros();
    assert!((expected..expected + 4).contains(&round_count), "{round_count} rounds");
}
