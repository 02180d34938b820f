//! The libraries' scans of a cluster whose nodes change.

use std::process::Command;

use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, Role, wait_until};

use crate::{build_script_command, get_client_ports, wait_for_success};

#[test]
fn scan_iter_is_complete_if_a_node_returns_meanwhile() {
    let mut cluster = Cluster::start();
    let (mut client, index) = (cluster.connect(), cluster.find_nodes(Role::Compute)[0]);
    (0..600).for_each(|number| assert!(client.call(["SET", &number.to_string(), ""]).is_ok()));
    let address = cluster.node(index).address.clone();
    let mut wait_for_ownership = |is_owner: bool| {
        wait_until("the slots have moved", DEFAULT_TIMEOUT, || {
            let owners = client.refresh_slot_map();
            owners
                .is_ok_and(|owners| owners.iter().any(|owner| owner.address == address) == is_owner)
        });
    };
    cluster.kill(index);
    wait_for_ownership(false);

    let resume_file = cluster.directory().join("resume");
    let mut command = build_script_command("python/scan.py");
    command.arg(&resume_file).arg(get_client_ports(&cluster)[1].to_string());
    let pid = start_paused_scan(&mut cluster, &mut command);
    cluster.restart(index);
    wait_for_ownership(true);
    std::fs::write(resume_file, "").unwrap();
    assert_eq!(wait_for_success(cluster.processes_mut(), pid, "scan"), "paused\nlisted 600 keys\n");
}

#[test]
fn scan_iter_with_one_page_for_each_node_is_complete_after_a_drain() {
    let mut cluster = Cluster::start();
    let mut client = cluster.connect();
    (0..60).for_each(|number| assert!(client.call(["SET", &number.to_string(), ""]).is_ok()));
    let resume_file = cluster.directory().join("resume");
    let mut command = build_script_command("python/scan.py");
    command.arg(&resume_file).args([&cluster.port().to_string(), "1000"]);
    // A page also ends early while slots are loading.
    for address in cluster.get_addresses(Role::Compute) {
        let mut connection = Connection::open(&address).unwrap();
        wait_until("one page covers the node", DEFAULT_TIMEOUT, || {
            let reply = connection.call(["SCAN", "0", "COUNT", "1000"]);
            // The cursor after a complete first page is in the last slot.
            let cursor = reply.as_array().and_then(|reply| reply[0].as_integer());
            cursor.is_some_and(|cursor| cursor % 16_384 == 16_383)
        });
    }
    let pid = start_paused_scan(&mut cluster, &mut command);
    cluster.run_command(&["drain", &cluster.get_addresses(Role::Compute)[1]]);
    std::fs::write(resume_file, "").unwrap();
    assert_eq!(wait_for_success(cluster.processes_mut(), pid, "scan"), "paused\nlisted 60 keys\n");
}

#[test]
fn scan_of_ioredis_is_complete_after_a_rolling_restart() {
    let mut cluster = Cluster::start();
    let resume_file = cluster.directory().join("resume");
    let mut command = build_script_command("nodejs/scan.js");
    command.arg(&resume_file).arg(cluster.port().to_string());
    let pid = start_paused_scan(&mut cluster, &mut command);
    for index in cluster.find_nodes(Role::Compute)[..2].to_vec() {
        let address = cluster.node(index).address.clone();
        cluster.restart(index);
        wait_until("the node serves", DEFAULT_TIMEOUT, || {
            cluster.node(index).fetch_path("/ready").contains(" 200 ")
                && (cluster.connect().refresh_slot_map())
                    .is_ok_and(|owners| owners.iter().any(|owner| owner.address == address))
        });
    }
    std::fs::write(resume_file, "").unwrap();
    let output = wait_for_success(cluster.processes_mut(), pid, "scan");
    assert!(output.contains("missing keys: "), "{output}");
    let is_complete = output.contains("missing keys: 0");
    tercet_testkit::expect_known_failure(if is_complete { Ok(()) } else { Err(output) });
}

#[test]
fn glide_keeps_sending_requests_if_a_node_is_added_during_a_scan() {
    let builder = Cluster::builder().added_nodes(3);
    // The library's deadlock needs a redirect while the scan reloads the map.
    builder.retry_until("the known issue shows: GLIDE hangs", has_glide_hung_after_join);
}

fn has_glide_hung_after_join(mut cluster: Cluster) -> bool {
    let mut client = cluster.connect();
    (0..300).for_each(|number| assert!(client.call(["SET", &number.to_string(), ""]).is_ok()));
    let stop_file = cluster.directory().join("stop");
    let mut command = build_script_command("python/concurrent_scan.py");
    command.arg(&stop_file).arg(cluster.port().to_string());
    let pid = cluster.processes_mut().spawn(&mut command, "scan");
    wait_until("the scan starts", DEFAULT_TIMEOUT, || {
        cluster.processes_mut().read_log("scan").contains("started")
    });
    let added_nodes = ["a", "b", "c"].map(|zone| cluster.add_node(Role::Compute, zone));
    wait_until("the added nodes have slots", DEFAULT_TIMEOUT, || {
        client.refresh_slot_map().is_ok_and(|owners| {
            let has_slots =
                |&index| owners.iter().any(|owner| owner.address == cluster.node(index).address);
            added_nodes.iter().all(has_slots)
        })
    });
    std::fs::write(stop_file, "").unwrap();
    wait_for_success(cluster.processes_mut(), pid, "scan").contains("hangs: True")
}

fn start_paused_scan(cluster: &mut Cluster, command: &mut Command) -> u32 {
    let pid = cluster.processes_mut().spawn(command, "scan");
    wait_until("the scan pauses", DEFAULT_TIMEOUT, || {
        cluster.processes_mut().read_log("scan").contains("paused")
    });
    pid
}
