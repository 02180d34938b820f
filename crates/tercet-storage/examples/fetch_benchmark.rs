//! Fetches random keys from one storage node of a running cluster, without a compute node.
//!
//! Write the keys first, for example with `tercet-bench preload --setup 'SET key:<key> <random>'`.
//! Divide the node's CPU time by the printed count for the cost of a fetch.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use clap::Parser;
use tercet_controller_client::ControllerClient;
use tercet_log::HashRange;
use tercet_log::message::{
    ReadClass, ReadItem, ReadOperation, ReadRequest, ReadResponse, ReadTarget,
};
use tercet_net::{Network, NetworkConfig, Service};

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    network: NetworkConfig,
    /// Address of a storage node that holds all slots
    #[arg(long)]
    node: String,
    /// The number of keys, from key:000000000000 on
    #[arg(long)]
    keys: u64,
    /// Requests in flight
    #[arg(long, default_value_t = 256)]
    depth: usize,
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let network = Network::for_admin(&arguments.network)?;
    let controller = ControllerClient::spawn(network.clone(), arguments.network.controllers);
    let topology = controller.read_topology().await;
    let node = topology.storage_nodes.iter().find(|(_, node)| node.address == arguments.node);
    let (&storage_node, _) = node.ok_or(anyhow::anyhow!("--node is not a storage node"))?;
    let mut connection = network.connect(&arguments.node, Service::UrgentRead).await?;

    let (start_time, mut send_times, mut latencies) = (Instant::now(), HashMap::new(), Vec::new());
    let (mut request_id, mut missing_count) = (0, 0);
    while start_time.elapsed() < arguments.duration {
        while send_times.len() < arguments.depth {
            request_id += 1;
            let key = format!("key:{:012}", rand::random_range(0..arguments.keys));
            let slot = tercet_resp::hash_slot(key.as_bytes());
            let operation = ReadOperation::Fetch {
                target: ReadTarget { slot, owner_epoch: None, min_lsn: 0 },
                key: key.into(),
                member_range: HashRange::ALL,
                max_key_bytes: Some(1 << 20),
            };
            let request =
                ReadRequest { request_id, storage_node, class: ReadClass::Demand, operation };
            connection.sender.enqueue(&request)?;
            send_times.insert(request_id, Instant::now());
        }
        connection.sender.flush().await?;
        let mut next_response = Some(connection.receive().await?);
        while let Some(ReadResponse { request_id, items, .. }) = next_response {
            latencies.extend(send_times.remove(&request_id).map(|time| time.elapsed()));
            missing_count += u64::from(!matches!(items[0], ReadItem::Effects { .. }));
            next_response = connection.receiver.receive_buffered()?;
        }
    }
    latencies.sort_unstable();
    let count = latencies.len();
    println!(
        "{count} fetches, {:.0} per second, {missing_count} without a value, p50 {:.2?}, p99 {:.2?}",
        count as f64 / start_time.elapsed().as_secs_f64(),
        latencies[count / 2],
        latencies[count * 99 / 100],
    );
    Ok(())
}
