//! Restores that are paused, replaced or disturbed between their steps.

use rustix::process::{Pid, Signal, kill_process};
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, Value, wait_for_value};

use crate::support::*;

const LIST_COUNT: usize = 16;
const ELEMENT_COUNT: i64 = 4000;

/// Returns the location of a backup of lists that take several transactions each.
fn create_backup(cluster: &Cluster) -> String {
    let mut client = cluster.connect();
    for index in 0..LIST_COUNT {
        let elements = (0..ELEMENT_COUNT).map(|element| format!("{element:01000}"));
        let command = ["RPUSH".to_owned(), format!("list:{index}")].into_iter().chain(elements);
        client.call_until_success(command.collect::<Vec<_>>());
    }
    let location = cluster.directory().join("backups").display().to_string();
    cluster.run_command(&["backup", &location]);
    call_all(&mut client, &["FLUSHALL"]);
    location
}

fn read_lists(cluster: &Cluster, template: &str) -> Vec<Value> {
    let mut client = cluster.connect();
    let read = |index| call_all(&mut client, &[&template.replace('@', &format!("list:{index}"))]);
    (0..LIST_COUNT).flat_map(read).collect()
}

fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// Pauses a restore when some lists exist, and most do not.
fn start_paused_restore(cluster: &mut Cluster, location: &str) -> u32 {
    wait_for_value("a pause before the end of a restore", DEFAULT_TIMEOUT, || {
        let mut command = cluster.build_command(&["restore", location, "--jobs", "1"]);
        let pid = cluster.processes_mut().spawn(&mut command, "restore");
        let list_count = wait_for_value("a restored list", DEFAULT_TIMEOUT, || {
            send_signal(pid, Signal::CONT);
            std::thread::sleep(std::time::Duration::from_millis(10));
            send_signal(pid, Signal::STOP);
            let counts = read_lists(cluster, "EXISTS @").into_iter();
            Some(counts.filter(|count| count.as_integer() == Some(1)).count())
                .filter(|&count| count > 0)
        });
        if list_count <= LIST_COUNT / 2 {
            return Some(pid);
        }
        assert!(resume_until_exit(cluster, pid));
        call_all(&mut cluster.connect(), &["FLUSHALL"]);
        None
    })
}

fn resume_until_exit(cluster: &mut Cluster, pid: u32) -> bool {
    send_signal(pid, Signal::CONT);
    let get_status = || cluster.processes_mut().get_exit_status(pid);
    wait_for_value("the restore's exit", DEFAULT_TIMEOUT, get_status).success()
}

#[test]
fn replaced_restore_changes_nothing_when_it_resumes() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let location = create_backup(&cluster);
    let pid = start_paused_restore(&mut cluster, &location);
    cluster.run_command(&["restore", &location, "--overwrite"]);
    assert!(
        read_lists(&cluster, "RPUSH @ live") == vec![Value::from(ELEMENT_COUNT + 1); LIST_COUNT]
    );

    assert!(!resume_until_exit(&mut cluster, pid));
    assert!(read_lists(&cluster, "LLEN @") == vec![Value::from(ELEMENT_COUNT + 1); LIST_COUNT]);
    assert!(read_lists(&cluster, "LINDEX @ -1") == vec![Value::from("live"); LIST_COUNT]);
}

#[test]
fn restore_continues_after_the_owner_restarts_between_its_writes() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let location = create_backup(&cluster);
    let pid = start_paused_restore(&mut cluster, &location);
    cluster.restart(cluster.find_nodes(Role::Compute)[0]);
    assert!(
        resume_until_exit(&mut cluster, pid),
        "{}",
        cluster.processes_mut().read_log("restore")
    );

    let elements = (0..ELEMENT_COUNT).map(|element| Value::from(&*format!("{element:01000}")));
    let expected = Vec::from_iter(elements);
    assert!(
        read_lists(&cluster, "LRANGE @ 0 -1")
            .iter()
            .all(|list| list.as_array() == Some(&expected[..]))
    );
}

#[test]
fn restore_fails_if_the_cluster_is_flushed_between_its_writes() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let location = create_backup(&cluster);
    let pid = start_paused_restore(&mut cluster, &location);
    call_all(&mut cluster.connect(), &["FLUSHALL"]);
    assert!(!resume_until_exit(&mut cluster, pid));
    cluster.run_command(&["restore", &location, "--overwrite"]);
    assert!(read_lists(&cluster, "LLEN @") == vec![Value::from(ELEMENT_COUNT); LIST_COUNT]);
}
