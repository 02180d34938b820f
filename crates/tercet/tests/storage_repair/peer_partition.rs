//! No two storage nodes reach each other, and all other links work.

use tercet_net::Preamble;
use tokio::io::{AsyncWriteExt, copy, copy_bidirectional, sink};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use super::*;
use crate::differing_replicas::{change_cluster, restart_compute_node, start_with_large_key};
use crate::wire::WireClient;

#[derive(Clone, Copy)]
enum LinkFault {
    Silent,
    Closed,
}

async fn forward_connection(
    mut caller: TcpStream,
    target_address: String,
    blocked_addresses: Vec<String>,
    fault: LinkFault,
) -> io::Result<()> {
    let preamble = Preamble::read(&mut caller).await?;
    if blocked_addresses.contains(&preamble.address) {
        return match fault {
            LinkFault::Silent => copy(&mut caller, &mut sink()).await.map(drop),
            LinkFault::Closed => Ok(()),
        };
    }
    let mut target = TcpStream::connect(target_address).await?;
    [&caller, &target].into_iter().try_for_each(|stream| stream.set_nodelay(true))?;
    target.write_all(&preamble.encode()).await?;
    copy_bidirectional(&mut caller, &mut target).await.map(drop)
}

/// Stops the compute node, and restarts the storage nodes behind proxies on the returned runtime.
fn partition_storage_nodes(cluster: &mut Cluster, fault: LinkFault) -> Runtime {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(2).enable_all().build().unwrap();
    let listeners = [(); 3].map(|()| runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap());
    let addresses =
        Vec::from_iter(listeners.iter().map(|listener| listener.local_addr().unwrap().to_string()));
    let nodes = cluster.find_nodes(Role::Storage);
    for ((&node, listener), address) in nodes.iter().zip(listeners).zip(&addresses) {
        let (target_address, addresses) = (cluster.node(node).address.clone(), addresses.clone());
        runtime.spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(forward_connection(
                    caller,
                    target_address.clone(),
                    addresses.clone(),
                    fault,
                ));
            }
        });
        cluster.node_mut(node).set_flag("--advertise", address);
    }
    cluster.kill_nodes(&[nodes.clone(), cluster.find_nodes(Role::Compute)].concat());
    nodes.iter().for_each(|&node| cluster.restart(node));
    // A peer that is recorded as down is not asked for a confirmation.
    let wire = WireClient::connect(cluster);
    wait_until("the storage nodes are up behind their proxies", DEFAULT_TIMEOUT, || {
        let topology = wire.read_topology();
        topology
            .storage_nodes
            .values()
            .all(|node| !node.is_down && addresses.contains(&node.address))
    });
    runtime
}

fn check_reads_in_partition(fault: LinkFault) {
    let cluster = start_with_large_key(&["RPUSH large"; 3]);
    // This changes nothing, but waits until every replica has the key.
    let (mut cluster, nodes) = change_cluster(cluster, b"", b"", false);
    nodes.iter().for_each(|&node| wait_until_ready(&cluster, node));
    let _proxies = partition_storage_nodes(&mut cluster, fault);
    restart_compute_node(&mut cluster);
    let mut client = cluster.connect();
    let element = client.call_until_success(["LINDEX", "large", "0"]);
    assert!(element.as_bytes().unwrap().starts_with(b"written"));
    assert_eq!(client.call_until_success(["DBSIZE"]).as_integer(), Some(3));
    cluster.run_command(&["backup", &cluster.directory().join("backups").display().to_string()]);
}

#[test]
fn confirmed_reads_succeed_while_peer_links_are_silent() {
    check_reads_in_partition(LinkFault::Silent);
}

#[test]
fn confirmed_reads_succeed_while_peer_connections_are_closed() {
    check_reads_in_partition(LinkFault::Closed);
}
