//! redis-py scans the nodes that had slots when it connected.

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_until};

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
    let pid = cluster.processes_mut().spawn(&mut command, "scan");
    wait_until("the scan pauses", DEFAULT_TIMEOUT, || {
        cluster.processes_mut().read_log("scan").contains("paused")
    });
    cluster.restart(index);
    wait_for_ownership(true);
    std::fs::write(resume_file, "").unwrap();
    assert_eq!(wait_for_success(cluster.processes_mut(), pid, "scan"), "paused\nlisted 600 keys\n");
}
