//! The healthy set.

use super::*;

const PROCESS: (NodeId, Incarnation) = (NodeId(9), Incarnation(1));
const HELLO: Hello = Hello {
    compute_node: PROCESS.0,
    incarnation: PROCESS.1,
    storage_node: NODE,
    witnessed_mark: DiskMark { boot_count: 0, wal_position: 0 },
};

/// Runs 3 s of renewals, and returns the detector and the time.
fn run_renewals(receives_grants: bool) -> (FailureDetector, Time) {
    let mut now = Time(0);
    let mut detector = FailureDetector::new(LEASE_DURATION, now);
    detector.handle_connect(&HELLO, ConnectionId(1), now);
    for request_id in 1..=30 {
        now = now + LEASE_RENEWAL_INTERVAL;
        let last_grant_id = if receives_grants { request_id - 1 } else { 0 };
        detector.handle_renewal(&HELLO, request_id, last_grant_id, now);
        detector.poll_view(now);
    }
    (detector, now)
}

#[test]
fn process_is_healthy_only_while_it_echoes_grants() {
    let (mut detector, now) = run_renewals(true);
    assert_eq!(
        detector.poll_view(now),
        HealthView { healthy: vec![PROCESS], ..Default::default() }
    );
    let (mut detector, now) = run_renewals(false);
    assert_eq!(detector.poll_view(now), HealthView::default());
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
fn paused_reporter_abstains() {
    let (mut detector, now) = run_renewals(true);
    assert!(detector.poll_view(now + Duration::from_secs(15)).is_abstaining);
}
