//! The retries of ioredis, GLIDE and redis-py neither reorder nor repeat a write after a failure.
//!
//! Each program has eight clients with default settings, and prints their counts of faults.

use std::fs::File;
use std::time::Duration;

use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, NodeIndex, Role, wait_until};

use crate::{build_script_command, wait_for_success};

/// A library and a scenario of `crash_order.js` or `crash_order.py`.
type Program = (&'static str, &'static str);

const CLIENT_COUNT: usize = 8;
const BUSY_PROGRAMS: [Program; 3] = [("ioredis5", "busy"), ("ioredis6", "busy"), ("glide", "busy")];

/// Runs `programs` across `inject_fault`, which gets the owner of their keys. Returns the counts of
/// each client, by name.
fn run_across_fault(
    programs: &[Program],
    inject_fault: impl FnOnce(&Cluster, NodeIndex),
) -> Vec<impl Fn(&str) -> u64> {
    let is_large = programs.iter().any(|program| program.1.starts_with("unconnected"));
    let cluster = Cluster::builder().compute_nodes(if is_large { 6 } else { 3 }).start();
    run_on_cluster(cluster, programs, inject_fault)
}

fn run_on_cluster(
    mut cluster: Cluster,
    programs: &[Program],
    inject_fault: impl FnOnce(&Cluster, NodeIndex),
) -> Vec<impl Fn(&str) -> u64> {
    let (owner, stop_file) = (cluster.find_owner("order"), cluster.directory().join("stop"));
    let seed_address = cluster.node(cluster.find_owner("c")).address.clone();
    assert_ne!(seed_address, cluster.node(owner).address);
    let mut processes = Vec::new();
    for &(library, scenario) in programs {
        let is_python = !library.starts_with("ioredis");
        let script = if is_python { "python/crash_order.py" } else { "nodejs/crash_order.js" };
        let mut command = build_script_command(script);
        command.args([library, scenario]).arg(&stop_file).args(seed_address.rsplit(':').take(1));
        let name = format!("{library}:{scenario}");
        processes.push((cluster.processes_mut().spawn(&mut command, &name), name));
    }
    for (_, name) in &processes {
        wait_until(&format!("{name} is ready"), DEFAULT_TIMEOUT, || {
            cluster.processes_mut().read_log(name).contains("ready\n")
        });
    }
    let busy_keys =
        (processes.iter().filter(|process| process.1.ends_with("busy"))).flat_map(|(_, name)| {
            (0..CLIENT_COUNT).map(move |index| format!("{{order}}:{name}:{index}"))
        });
    let wait_for_writes = |cluster: &Cluster| {
        let mut client = cluster.connect();
        client.call_until_success(["SET", "order", "1"]);
        for key in busy_keys.clone() {
            let mut read_length = || client.call_until_success(["LLEN", &key]).as_integer();
            let length = read_length();
            wait_until(&format!("{key} grows"), DEFAULT_TIMEOUT, || read_length() > length);
        }
    };
    wait_for_writes(&cluster);
    inject_fault(&cluster, owner);
    wait_for_writes(&cluster);
    File::create(stop_file).unwrap();

    let mut counts = Vec::new();
    for (pid, name) in &processes {
        let output = wait_for_success(cluster.processes_mut(), *pid, name);
        for line in output.lines().filter_map(|line| line.strip_prefix("counts ")) {
            println!("{name}: {line}");
            let words = Vec::from_iter(line.split(' ').map(str::to_owned));
            counts.push(move |name: &str| {
                words.chunks(2).find(|pair| pair[0] == name).unwrap()[1].parse().unwrap()
            });
        }
    }
    assert_eq!(counts.len(), programs.len() * CLIENT_COUNT);
    counts
}

#[track_caller]
fn assert_no_faulty_write(programs: &[Program], inject_fault: impl FnOnce(&Cluster, NodeIndex)) {
    for get_count in run_across_fault(programs, inject_fault) {
        assert_eq!(["reordered", "repeated", "lost"].map(&get_count), [0; 3]);
    }
}

/// Kills `owner` while its last writes are in the replicas' sockets, so they commit without a reply.
pub fn kill_during_commit(cluster: &Cluster, owner: NodeIndex) {
    let storage_nodes = cluster.find_nodes(Role::Storage);
    storage_nodes.iter().for_each(|&index| cluster.pause(index));
    std::thread::sleep(Duration::from_millis(50));
    cluster.kill(owner);
    storage_nodes.iter().for_each(|&index| cluster.resume(index));
}

pub fn pause_storage_quorum(cluster: &Cluster, owner: NodeIndex) {
    let count_outages = || cluster.read_log(owner).matches("no slot has a lease").count();
    let initial_count = count_outages();
    let storage_nodes = &cluster.find_nodes(Role::Storage)[..2];
    storage_nodes.iter().for_each(|&index| cluster.pause(index));
    wait_until("the owner has closed its connections", DEFAULT_TIMEOUT, || {
        count_outages() > initial_count
    });
    std::thread::sleep(Duration::from_secs(2));
    storage_nodes.iter().for_each(|&index| cluster.resume(index));
}

/// Returns as soon as a new connection of ioredis gets no error.
fn wait_for_window_end(cluster: &Cluster) {
    cluster.connect().call_until_success(["SET", "order", "1"]);
    let address = &cluster.node(cluster.find_owner("order")).address;
    wait_until("a new connection's write executes", DEFAULT_TIMEOUT, || {
        let mut connection = Connection::open(address).unwrap();
        connection.call(["CLIENT", "SETINFO", "LIB-NAME", "ioredis"]);
        connection.call(["SET", "order", "1"]).is_ok()
    });
}

fn kill_and_wait(cluster: &Cluster, owner: NodeIndex) {
    cluster.kill(owner);
    wait_for_window_end(cluster);
}

/// Returns when the window of a busy client has just ended.
fn wait_for_early_window_end(cluster: &Cluster) {
    cluster.connect().call_until_success(["SET", "order", "1"]);
    std::thread::sleep(Duration::from_secs(2));
}

#[test]
fn concurrent_writes_keep_their_order_across_a_crash() {
    assert_no_faulty_write(&BUSY_PROGRAMS, kill_during_commit);
}

/// As when its machine is overloaded.
#[test]
fn concurrent_writes_keep_their_order_if_their_client_stalls_after_a_crash() {
    assert_no_faulty_write(&[("ioredis5", "stalling-busy")], kill_during_commit);
}

#[test]
fn redis_py_repeats_no_write_after_a_crash() {
    let programs = [("redis-py", "busy"), ("redis-py-asyncio", "busy")];
    assert_no_faulty_write(&programs, kill_during_commit);
}

/// A job without an ID of its own gets a new one each time that its script executes.
#[test]
fn bullmq_adds_no_job_twice_after_a_crash() {
    let mut cluster = Cluster::start();
    let (owner, stop_file) = (cluster.find_owner("order"), cluster.directory().join("stop"));
    let seed_address = cluster.node(cluster.find_owner("c")).address.clone();
    let mut command = build_script_command("nodejs/queue_producers.js");
    command.arg(&stop_file).args(seed_address.rsplit(':').take(1));
    let pid = cluster.processes_mut().spawn(&mut command, "producers");
    let mut client = cluster.connect();
    for index in 0..CLIENT_COUNT {
        wait_until("the producer has added jobs", DEFAULT_TIMEOUT, || {
            client.call(["LLEN", &format!("{{order}}:jobs{index}:wait")]).as_integer() > Some(2)
        });
    }
    kill_during_commit(&cluster, owner);
    File::create(stop_file).unwrap();
    let output = wait_for_success(cluster.processes_mut(), pid, "producers");
    println!("{output}");
    assert_eq!(output.matches("lost 0 repeated 0 reordered 0 ").count(), CLIENT_COUNT);
}

#[test]
fn concurrent_writes_keep_their_order_across_a_storage_outage() {
    assert_no_faulty_write(&BUSY_PROGRAMS, pause_storage_quorum);
}

#[test]
fn first_writes_of_a_client_that_was_idle_in_a_crash_keep_their_order() {
    let programs = ["ioredis5", "ioredis6", "glide"].map(|library| (library, "idle"));
    assert_no_faulty_write(&programs, kill_and_wait);
    assert_no_faulty_write(&programs, |cluster, owner| {
        cluster.kill(owner);
        wait_for_early_window_end(cluster);
    });
}

/// The random nodes to which the client sends its writes include the new owner's follower ports.
#[test]
fn first_writes_of_an_idle_client_keep_their_order_with_read_replicas() {
    let cluster = Cluster::builder().read_replicas().start();
    cluster.wait_for_read_replicas();
    let programs = ["ioredis5", "ioredis6", "glide"].map(|library| (library, "idle"));
    for get_count in run_on_cluster(cluster, &programs, kill_and_wait) {
        assert_eq!(["reordered", "repeated", "lost"].map(&get_count), [0; 3]);
    }
}

/// The client opens its connection to the new owner after the takeover, like a new client.
#[test]
fn first_writes_of_an_idle_client_keep_their_order_on_a_new_connection() {
    let programs = ["ioredis5", "ioredis6"].map(|library| (library, "unconnected-idle"));
    assert_no_faulty_write(&programs, kill_and_wait);
}

#[test]
fn transaction_fails_if_its_watch_was_on_a_crashed_owner() {
    let programs = ["ioredis5", "ioredis6"].map(|library| (library, "watch"));
    for get_count in run_across_fault(&programs, kill_and_wait) {
        // The acknowledged write precedes the WATCH.
        assert_eq!(["acknowledged", "errors"].map(&get_count), [1, 1]);
    }
}

#[test]
fn first_writes_soon_after_a_storage_outage_keep_their_order() {
    assert_no_faulty_write(&[("ioredis6", "idle")], |cluster, owner| {
        pause_storage_quorum(cluster, owner);
        wait_for_early_window_end(cluster);
    });
}

/// Its connections were closed, so the new ones look like those of a new client.
#[test]
fn first_writes_of_a_client_that_was_idle_in_a_storage_outage_keep_their_order() {
    assert_no_faulty_write(&[("ioredis6", "idle")], |cluster, owner| {
        pause_storage_quorum(cluster, owner);
        wait_for_window_end(cluster);
    });
}

/// It repeats the requests that it has sent to the silent node 2 s after it has reloaded its map.
#[test]
fn concurrent_writes_keep_their_order_while_their_former_owner_is_silent() {
    assert_no_faulty_write(&[("ioredis6", "reading-busy")], |cluster, owner| {
        cluster.pause(owner);
        std::thread::sleep(Duration::from_secs(8));
        cluster.kill(owner);
    });
}
