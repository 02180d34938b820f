//! A deposed owner's late writes.

use tercet_log::message::RejectionReason;
use tercet_resp::hash_slot;
use tercet_testkit::ClusterClient;

use super::wire::WireClient;
use super::*;

/// F1. The `remove_guards` example of `tercet-sim` also runs this with a compute node that ignores
/// its lease, so that only the storage nodes' fence can refuse the late writes.
#[test]
fn deposed_owner_gets_no_write_acknowledged() {
    let cluster = configure_cluster().start();
    let owner = cluster.find_owner("counter");
    let mut old_connection = cluster.connect().connect_to_owner("counter").unwrap();
    assert_eq!(cluster.connect().call_until_success(["SET", "counter", "1"]).as_str(), Some("OK"));
    assert_eq!(old_connection.call(["PING"]).as_str(), Some("PONG"));
    let (wire_client, slot) = (WireClient::connect(&cluster), hash_slot(b"counter"));
    let topology = wire_client.read_topology();
    cluster.pause(owner);

    let mut addresses = cluster.get_addresses(Role::Compute);
    addresses.retain(|address| *address != cluster.node(owner).address);
    let mut client = ClusterClient::new(addresses);
    wait_until("another node serves the slot", DEFAULT_TIMEOUT, || {
        client.refresh_slot_map().is_ok()
            && client
                .find_owner_address("counter")
                .is_ok_and(|address| address != cluster.node(owner).address)
    });
    assert!(client.call_until_success(["SET", "counter", "1000"]).is_ok());
    let epoch = topology.slots.get(slot).unwrap().assigned_owner.epoch;
    for node in cluster.find_nodes(Role::Storage) {
        wait_until("the replica is fenced", DEFAULT_TIMEOUT, || {
            wire_client.is_fenced(&topology, &cluster.node(node).address, slot)
        });
    }

    // Without controllers, the old owner can learn of its successor only from storage.
    cluster.kill_nodes(&cluster.find_nodes(Role::Controller));
    (0..100).for_each(|_| old_connection.send(["INCR", "counter"]).unwrap());
    cluster.resume(owner);
    for _ in 0..100 {
        let reply = old_connection.receive().unwrap();
        assert!(reply.as_error().is_some(), "P3: a late write got the reply {reply:?}");
    }
    assert_eq!(client.call_until_success(["GET", "counter"]).as_str(), Some("1000"));

    // Whether the old owner sent its writes depends on when it read the replicas' notices. This
    // sends one in its name, which each replica must refuse.
    let mut owner_rejection_count = 0;
    for node in cluster.find_nodes(Role::Storage) {
        let count_rejections = || read_metric(&cluster, node, "rejected_appends_total").unwrap();
        let previous_count = count_rejections();
        let reason = wire_client.append_record(&topology, &cluster.node(node).address, slot);
        assert!(
            matches!(reason, RejectionReason::StaleEpoch { promised_epoch }
                if promised_epoch > epoch),
            "{reason:?}"
        );
        assert!(count_rejections() > previous_count);
        owner_rejection_count += previous_count;
    }
    assert_eq!(client.call_until_success(["GET", "counter"]).as_str(), Some("1000"));
    // `remove_guards` reads this line.
    println!("rejected appends: {owner_rejection_count}");
}
