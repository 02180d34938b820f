//! The healthy set.

use super::*;

const PROCESS: (NodeId, Incarnation) = (NodeId(9), Incarnation(1));
const HELLO: Hello = Hello {
    compute_node: PROCESS.0,
    incarnation: PROCESS.1,
    storage_node: NODE,
    witnessed_mark: DiskMark { boot_count: 0, wal_position: 0 },
};
const RENEWAL_COUNT: u64 = 200;

/// Returns the detector and the time of the last renewal.
fn run_renewals(receives_grants: bool) -> (FailureDetector, Time) {
    let mut now = Time(0);
    let mut detector = FailureDetector::new(now);
    detector.handle_connect(&HELLO, ConnectionId(1), now);
    for request_id in 1..=RENEWAL_COUNT {
        now = now + LEASE_RENEWAL_INTERVAL;
        let last_grant_id = if receives_grants { request_id - 1 } else { 0 };
        detector.handle_renewal(&HELLO, request_id, last_grant_id, now);
        detector.poll_view(now);
    }
    (detector, now)
}

/// Polls as the detector requests, and returns when it lists the process as expired.
fn poll_until_expiry(detector: &mut FailureDetector) -> Time {
    loop {
        let now = detector.get_poll_time();
        if detector.poll_view(now).expired == [PROCESS] {
            return now;
        }
    }
}

#[test]
fn process_is_healthy_only_while_it_echoes_grants() {
    let (mut detector, now) = run_renewals(true);
    assert_eq!(
        detector.poll_view(now),
        HealthView { healthy: vec![PROCESS], ..Default::default() }
    );
    let (mut detector, now) = run_renewals(false);
    assert_eq!(
        detector.poll_view(now),
        HealthView { expired: vec![PROCESS], ..Default::default() }
    );
}

#[test]
fn process_expires_with_its_lease_and_later_after_a_false_expiry() {
    let (mut detector, renewal_time) = run_renewals(true);
    let now = poll_until_expiry(&mut detector);
    assert_eq!(now, renewal_time + LEASE_DURATION);

    detector.handle_renewal(&HELLO, RENEWAL_COUNT + 1, RENEWAL_COUNT, now);
    assert!(detector.has_unreported_return());
    assert_eq!(detector.poll_view(now).healthy, [PROCESS]);
    assert!(poll_until_expiry(&mut detector) > now + 2 * LEASE_DURATION);
}

#[test]
fn process_is_closed_once_its_last_connection_closes() {
    let (mut detector, now) = run_renewals(true);
    detector.handle_connect(&HELLO, ConnectionId(2), now);
    detector.handle_disconnect(&HELLO, ConnectionId(1));
    assert_eq!(detector.poll_view(now).healthy, [PROCESS]);
    detector.handle_disconnect(&HELLO, ConnectionId(2));
    assert_eq!(detector.poll_view(now), HealthView { closed: vec![PROCESS], ..Default::default() });
}

#[test]
fn connection_that_closes_after_expiry_is_no_evidence_of_exit() {
    let (mut detector, _) = run_renewals(true);
    let now = poll_until_expiry(&mut detector);
    detector.handle_disconnect(&HELLO, ConnectionId(1));
    assert_eq!(detector.poll_view(now), HealthView::default());
}

#[test]
fn process_that_reopens_unused_connection_is_not_expired() {
    let (mut detector, mut now) = run_renewals(true);
    detector.handle_disconnect(&HELLO, ConnectionId(1));
    for _ in 0..8 {
        now = now + LEASE_DURATION;
        detector.poll_view(now);
    }
    detector.handle_connect(&HELLO, ConnectionId(2), now);
    assert_eq!(detector.poll_view(now), HealthView::default());

    for request_id in [RENEWAL_COUNT + 1, RENEWAL_COUNT + 2] {
        detector.handle_renewal(&HELLO, request_id, request_id - 1, now);
    }
    assert_eq!(detector.poll_view(now).healthy, [PROCESS]);
    assert_eq!(poll_until_expiry(&mut detector), now + LEASE_DURATION);
}

#[test]
fn paused_reporter_lists_no_expiry() {
    for (pause_ms, is_abstaining) in [(300, false), (1000, false), (15_000, true)] {
        let (mut detector, now) = run_renewals(true);
        let view = detector.poll_view(now + Duration::from_millis(pause_ms));
        assert_eq!((view.healthy, view.is_abstaining), (vec![PROCESS], is_abstaining));
    }
}
