//! The controllers' wall clocks, which decide between two storage nodes that disagree.

use std::io;
use std::time::Duration;

use tercet_cluster::Topology;
use tercet_cluster::message::{ClockReport, Hello};
use tercet_log::Time;
use tercet_log::lease_holder::ClockOffset;
use tercet_net::clock::read_monotonic_ns;
use tercet_net::{Network, Service};
use tokio::task::JoinSet;
use tokio::time::timeout;

const READ_TIMEOUT: Duration = Duration::from_secs(1);

/// Each task returns the zone and the clock of one controller, unless that does not answer.
pub fn read_controller_clocks(
    network: &Network,
    topology: &Topology,
) -> JoinSet<Option<(String, ClockOffset)>> {
    let hello = Hello { cluster_id: topology.cluster_id };
    let start_read = |address: &String| {
        let read = timeout(READ_TIMEOUT, read_clock(network.clone(), address.clone(), hello));
        async { read.await.ok()?.ok() }
    };
    topology.controller_addresses.iter().map(start_read).collect()
}

async fn read_clock(
    network: Network,
    address: String,
    hello: Hello,
) -> io::Result<(String, ClockOffset)> {
    let mut connection = network.connect(&address, Service::Clock).await?;
    let send_time = Time(read_monotonic_ns());
    connection.send(&hello).await?;
    let ClockReport { zone, wall_clock_ms } = connection.receive().await?;
    Ok((zone, ClockOffset::new(wall_clock_ms, send_time, Time(read_monotonic_ns()))))
}
