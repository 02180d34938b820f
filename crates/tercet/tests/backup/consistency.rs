//! A backup ends at one time in all slots.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::SystemTime;

use rustix::process::Signal;
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, wait_until};

use crate::continuous::Archiver;
use crate::support::*;

const WRITER_COUNT: usize = 32;

/// Calls `back_up` while each writer increments a debit, and after the reply a credit in another slot.
fn run_during_transfers<T>(cluster: &mut Cluster, back_up: impl FnOnce(&mut Cluster) -> T) -> T {
    let (is_stopped, started_count) = (&AtomicBool::new(false), &AtomicU64::new(0));
    thread::scope(|scope| {
        for index in 0..WRITER_COUNT {
            let mut client = cluster.connect();
            scope.spawn(move || {
                let keys = ["debit", "credit"].map(|name| format!("{name}:{index}"));
                while !is_stopped.load(Relaxed) {
                    let time = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
                    client.call_until_success(["SET", &format!("time:{index}"), &time]);
                    let values = keys.each_ref().map(|key| client.call(["INCR", key]).as_integer());
                    assert!(values[0].is_some() && values[0] == values[1], "{values:?}");
                    started_count.fetch_add((values[1] == Some(1)).into(), Relaxed);
                }
            });
        }
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            wait_until("a transfer of each writer", DEFAULT_TIMEOUT, || {
                started_count.load(Relaxed) == WRITER_COUNT as u64
            });
            back_up(cluster)
        }));
        is_stopped.store(true, Relaxed);
        result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

#[track_caller]
fn assert_each_credit_has_its_debit(cluster: &Cluster, location: &str) {
    cluster.run_command(&["restore", location, "--overwrite"]);
    let (mut client, listing) =
        (cluster.connect(), cluster.run_command(&["list-backups", location]));
    let end_time = listing.split_once("all writes before ").unwrap().1.lines().next().unwrap();
    for index in 0..WRITER_COUNT {
        let time = client.call_until_success(["GET", &format!("time:{index}")]);
        assert!(time.as_str().unwrap() <= end_time, "a write was sent at {time:?}: {listing}");
        let [debit, credit] = ["debit", "credit"].map(|name| {
            let reply = client.call_until_success(["GET", &format!("{name}:{index}")]);
            reply.as_str().unwrap().parse::<u64>().unwrap()
        });
        assert!((credit..=credit + 1).contains(&debit), "debit {debit}, credit {credit}");
    }
}

#[test]
fn single_backup_has_no_credit_without_its_debit() {
    let mut cluster = Cluster::builder().compute_nodes(2).start();
    let location = cluster.directory().join("backups").display().to_string();
    run_during_transfers(&mut cluster, |cluster| cluster.run_command(&["backup", &location]));
    assert_each_credit_has_its_debit(&cluster, &location);
}

#[test]
fn end_of_a_continuous_backup_has_no_credit_without_its_debit() {
    for signal in [Signal::KILL, Signal::TERM] {
        let mut cluster = Cluster::builder().compute_nodes(2).start();
        let location = run_during_transfers(&mut cluster, |cluster| {
            let archiver = Archiver::start(cluster, "1h");
            archiver.wait_for_time(cluster, &capture_time());
            archiver.send_signal(signal);
            archiver.wait_for_exit(cluster);
            archiver.location
        });
        assert_each_credit_has_its_debit(&cluster, &location);
    }
}
