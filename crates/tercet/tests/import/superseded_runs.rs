//! A run that another has replaced changes nothing, and leaves nothing that misleads its successor.

use rustix::process::Signal;
use tercet_testkit::Value;

use crate::data_set::call_all;
use crate::export_live::start_export;
use crate::support::{Migration, save_snapshot, start_both_sides, wait_for_reply};

#[test]
fn resumed_exporter_does_not_change_the_live_target() {
    let (mut cluster, mut client, server, mut target) = start_both_sides(&[]);
    call_all(&mut client, &["SET gold 100"]);
    let first = start_export(&mut cluster, &server);
    first.send_signal(Signal::STOP);
    start_export(first.cluster, &server).cut_over();
    call_all(&mut target, &["SET gold 50", "SET purchase 1"]);
    first.send_signal(Signal::CONT);
    first.assert_exit(1, "superseded");
    assert_eq!(call_all(&mut target, &["GET gold", "DBSIZE"]), ["50".into(), 2.into()]);
}

#[test]
fn resumed_importer_does_not_change_the_live_cluster() {
    let (mut cluster, mut client, server, mut source) = start_both_sides(&[]);
    let first = Migration::start_import(&mut cluster, &[&server.address()]);
    first.send_signal(Signal::STOP);
    call_all(&mut source, &["INCRBY gold 100"]);
    call_all(&mut client, &["CONFIG SET import-clock-ms 0", "FLUSHALL"]);
    Migration::start_import(first.cluster, &[&server.address()]).cut_over();
    call_all(&mut client, &["SET gold 50"]);
    first.send_signal(Signal::CONT);
    first.assert_exit(1, "superseded");
    assert_eq!(call_all(&mut client, &["GET gold", "DBSIZE"]), ["50".into(), 1.into()]);
}

#[test]
fn superseded_importer_leaves_the_clock_of_its_successor() {
    let (mut cluster, mut client, server, _) = start_both_sides(&[]);
    let first = Migration::start_import(&mut cluster, &[&server.address()]);
    first.send_signal(Signal::STOP);
    Migration::start_import(first.cluster, &[&server.address()]);
    let expected = call_all(&mut client, &["CONFIG GET import-clock-ms"]);
    first.send_signal(Signal::TERM);
    first.send_signal(Signal::CONT);
    first.assert_exit(1, "the import is incomplete");
    assert_eq!(call_all(&mut client, &["CONFIG GET import-clock-ms"]), expected);
}

#[test]
fn next_import_releases_the_clock_of_a_killed_importer() {
    let (mut cluster, mut client, server, _) = start_both_sides(&[]);
    Migration::start_import(&mut cluster, &[&server.address()]).send_signal(Signal::KILL);
    cluster.run_command(&["import", "--rdb", &save_snapshot(&server)]);
    call_all(&mut client, &["SET lock 1 PX 1"]);
    wait_for_reply(&mut client, "GET lock", Value::Null);
}

#[test]
fn silent_importer_loses_its_lease_and_fails() {
    const ACTIVITY: &str = "An import has stopped expiry";
    let (mut cluster, mut client, server, _) = start_both_sides(&[]);
    let importer =
        Migration::start_import(&mut cluster, &[&server.address(), "--lease-seconds", "5"]);
    assert!(importer.cluster.run_command(&["status"]).contains(ACTIVITY));
    importer.send_signal(Signal::STOP);
    call_all(&mut client, &["SET lock 1 PX 1"]);
    wait_for_reply(&mut client, "GET lock", Value::Null);
    assert!(!importer.cluster.run_command(&["status"]).contains(ACTIVITY));
    importer.send_signal(Signal::USR1);
    importer.send_signal(Signal::CONT);
    importer.assert_exit(1, "did not renew its lease for 5 s");
}

#[test]
fn importer_renews_its_lease_and_fails_if_a_client_releases_the_clock() {
    let (mut cluster, mut client, server, _) = start_both_sides(&[]);
    let mut importer =
        Migration::start_import(&mut cluster, &[&server.address(), "--lease-seconds", "5"]);
    call_all(&mut client, &["SET lock 1 PX 1"]);
    // It prints a line each second.
    (0..9).for_each(|_| importer.wait_until_following());
    assert_eq!(call_all(&mut client, &["GET lock"]), ["1".into()]);
    call_all(&mut client, &["CONFIG SET import-clock-ms 0"]);
    importer.send_signal(Signal::USR1);
    importer.assert_exit(1, "a client has changed import-clock-ms");
}

#[test]
fn overwrite_ignores_the_markers_of_a_stopped_export() {
    let (mut cluster, mut client, server, mut target) = start_both_sides(&[]);
    call_all(&mut client, &["SET gold 100", "SET purchase 1"]);
    let rehearsal = start_export(&mut cluster, &server);
    rehearsal.send_signal(Signal::TERM);
    rehearsal.assert_exit(1, "SIGTERM");
    call_all(&mut target, &["SET gold 999", "DEL purchase", "SET rehearsal 1"]);
    Migration::start(&mut cluster, &["export", "--target", &server.address(), "--overwrite"])
        .cut_over();
    let reads = ["GET gold", "GET purchase", "GET rehearsal"];
    assert_eq!(call_all(&mut target, &reads), call_all(&mut client, &reads));
}
