//! Connections of a user whose permissions change, or who is deleted.

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_for_value};

use crate::support::{Client, start_single_node};

#[test]
fn blocked_command_is_checked_against_the_current_permissions() {
    let cluster = start_single_node();
    let [mut administrator, mut worker] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    administrator.assert_replies("ACL SETUSER worker on >secret ~* +@all", "+OK");
    worker.assert_replies("AUTH worker secret\nBLPOP jobs 0", "+OK");
    administrator.wait_for_blocked_clients(1);
    administrator.assert_replies("ACL SETUSER worker resetkeys\nRPUSH jobs job", "+OK | 1");
    worker.assert_received("-NOPERM...");
    administrator.assert_replies("LLEN jobs", "1");
}

#[test]
fn connection_of_a_deleted_user_closes_although_its_name_is_in_use_again() {
    let cluster = Cluster::start();
    let mut administrator = Client::connect_to_first(&cluster);
    let index = cluster.find_nodes(Role::Compute)[1];
    // The paused node usually sees both changes in one refresh.
    for round in 0..5 {
        administrator.assert_replies(&format!("ACL SETUSER service on >{round} +ping"), "+OK");
        // After a long pause, the node also closes connections because it has lost its leases.
        let mut service = wait_for_value("the user can log in", DEFAULT_TIMEOUT, || {
            let mut client = Client::connect(&cluster.node(index).address);
            let reply = client.0.try_call(["AUTH", "service", &round.to_string()]).ok()?;
            reply.as_error().is_none().then_some(client)
        });
        cluster.pause(index);
        administrator.send("ACL DELUSER service\nACL SETUSER service on >new ~* +@all");
        administrator.assert_received("1 | +OK");
        cluster.resume(index);
        service.assert_closed();
    }
}
