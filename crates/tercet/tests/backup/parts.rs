//! Restores that several processes share, by `--slots`.

use tercet_testkit::Cluster;

use crate::support::*;

/// The boundaries are not those of the backup's groups of 64 slots.
const PARTS: [&str; 3] = ["0-4999", "5000-9999,16000-16383", "10000-15999"];

#[test]
fn concurrent_parts_restore_everything_and_finish_checks_that() {
    let cluster = Cluster::builder().compute_nodes(2).start();
    let location = cluster.directory().join("backups").display().to_string();
    let mut client = cluster.connect();
    write_all_types(&mut client);
    let expected = read_all_types(&mut client);
    cluster.run_command(&["backup", &location]);
    let target = Cluster::builder().compute_nodes(2).start();
    let build_part = |slots| target.build_command(&["restore", &location, "--slots", slots]);
    let finish = ["restore", &location, "--finish"];

    let children = [PARTS[0], PARTS[1]].map(|slots| build_part(slots).spawn().unwrap());
    children.into_iter().for_each(|mut child| assert!(child.wait().unwrap().success()));
    assert_fails_with(target.build_command(&finish), "1 ranges of slots are not complete");
    assert_fails_with(target.build_command(&finish), "--slots 10000-15999: no run has completed");
    assert_fails_with(build_part(PARTS[0]), "the selected slots have");
    target.run_command(&["restore", &location, "--slots", PARTS[0], "--overwrite"]);
    target.run_command(&["restore", &location, "--slots", PARTS[2]]);
    assert!(target.run_command(&finish).starts_with("All slots are restored from backup "));

    assert!(read_all_types(&mut target.connect()) == expected);
    // Only a cluster without markers and guards has exactly these keys.
    let listing = target.run_command(&["restore", &location, "--overwrite", "--dry-run"]);
    assert!(listing.ends_with("Would replace 311 existing keys.\n"), "{listing}");
    assert_fails_with(target.build_command(&finish), "no run with --slots is recorded");
}

#[test]
fn finish_refuses_parts_that_differ_failed_or_were_flushed() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let location = cluster.directory().join("backups").display().to_string();
    let mut client = cluster.connect();
    // The keys are in the slots 3300 and 15495.
    call_all(&mut client, &["SET b 1", "SET a 1"]);
    let restore = |slots| cluster.run_command(&["restore", &location, "--exact", "--slots", slots]);
    let build_finish = || cluster.build_command(&["restore", &location, "--finish"]);
    cluster.run_command(&["backup", &location]);
    restore("0-8191");
    cluster.run_command(&["backup", &location]);
    call_all(&mut client, &["SET b 2", "SET a 2"]);
    restore("8192-16383");
    assert_eq!(call_all(&mut client, &["GET b", "GET a"]), ["2".into(), "1".into()]);
    assert_fails_with(build_finish(), "--slots 0-8191: written from \"backup ");

    restore("0-8191");
    let names = std::fs::read_dir(&location).unwrap().map(|entry| entry.unwrap().path());
    for entry in std::fs::read_dir(names.max().unwrap().join("data")).unwrap() {
        let path = entry.unwrap().path();
        std::fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
    }
    let repetition = ["restore", &location, "--exact", "--slots", "100-199"];
    assert_fails_with(cluster.build_command(&repetition), "is damaged");
    assert_fails_with(build_finish(), "--slots 100-199: no run has completed");
    call_all(&mut client, &["FLUSHALL"]);
    assert_fails_with(build_finish(), "no run with --slots is recorded");
}
