//! A storage node's read connections.

use tercet_data::effect::Effect;
use tercet_log::HashRange;
use tercet_log::message::{
    ReadClass, ReadError, ReadItem, ReadOperation, ReadRequest, ReadResponse, ReadTarget,
};
use tercet_net::Service;
use tercet_resp::hash_slot;

use super::wire::{WireClient, find_storage_node};
use super::*;

#[test]
fn pipelined_fetches_take_about_one_disk_read_each() {
    let (cluster, [a, ..]) = start_cluster(configure_cluster());
    // Later writes cause flushes, which leave no key of generation 0 in memory.
    let mut client = cluster.connect();
    wait_until("the keys are flushed", DEFAULT_TIMEOUT, || {
        assert!(client.call_until_success([&b"SET"[..], b"filler", &[0; 100_000]]).is_ok());
        read_metric(&cluster, a, "flushes_total") >= Some(4)
    });
    let (client, address) = (WireClient::connect(&cluster), &cluster.node(a).address);
    let storage_node = find_storage_node(&client.read_topology(), address);
    let entries: Vec<_> = (0..TAG_COUNT).flat_map(|tag| generate_entries(0, tag)).collect();
    let previous_count = read_metric(&cluster, a, "fetch_reads_total").unwrap();

    // More than a connection may have outstanding.
    let request_count = 3000;
    client.run(async {
        let connection = client.network.connect(address, Service::UrgentRead).await.unwrap();
        let tercet_net::Connection { mut sender, mut receiver } = connection;
        for (request_id, [key, _]) in (0..request_count).zip(entries.iter().cycle()) {
            let operation = ReadOperation::Fetch {
                target: ReadTarget { slot: hash_slot(key), owner_epoch: None, min_lsn: 0 },
                key: key.clone().into(),
                member_range: HashRange::ALL,
                max_key_bytes: Some(1 << 20),
            };
            let class = ReadClass::Demand;
            sender.enqueue(&ReadRequest { request_id, storage_node, class, operation }).unwrap();
        }
        let receive_responses = async {
            let mut pending_ids = std::collections::BTreeSet::from_iter(0..request_count);
            while !pending_ids.is_empty() {
                let response: ReadResponse = receiver.receive().await.unwrap();
                assert!(pending_ids.remove(&response.request_id) && response.is_last);
                let [_, expected] = &entries[response.request_id as usize % entries.len()];
                match &response.items[..] {
                    [ReadItem::Effects { effects, .. }, ReadItem::SnapshotEnd { .. }] => {
                        assert!(Effect::decode(effects).unwrap().body.ends_with(expected));
                    }
                    // The burst can exceed a slow disk's rate.
                    [ReadItem::Failed { error: ReadError::Overloaded, .. }] => {}
                    items => panic!("unexpected {items:?}"),
                }
            }
        };
        tokio::join!(async { sender.flush().await.unwrap() }, receive_responses);
    });
    let read_count = read_metric(&cluster, a, "fetch_reads_total").unwrap() - previous_count;
    let served_count = request_count - read_metric(&cluster, a, "refused_fetches_total").unwrap();
    assert!((served_count..served_count * 11 / 10).contains(&read_count), "{read_count} reads");
}
