//! The bytes that cross zones, and the latency of reads by the endpoint that answered them.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};

use crate::statistics::Latencies;

/// IPv4 and TCP with timestamps.
const PACKET_HEADER_BYTES: u64 = 52;

/// By the purpose of the connections.
pub type ByteCounts = BTreeMap<String, u64>;

#[derive(Default)]
struct Sockets {
    open: HashMap<RawFd, (OwnedFd, String)>,
    closed_bytes: ByteCounts,
}

/// Sums the kernel's counters of TCP connections, in both directions and with headers.
#[derive(Clone, Default)]
pub struct TrafficCounter(Arc<Mutex<Sockets>>);

/// Keeps its socket open, so it must be dropped together with that.
pub(crate) struct CountedSocket {
    counter: TrafficCounter,
    descriptor: RawFd,
}

impl TrafficCounter {
    pub(crate) fn add_socket(&self, socket: impl AsFd, purpose: &str) -> io::Result<CountedSocket> {
        let socket = socket.as_fd().try_clone_to_owned()?;
        let descriptor = socket.as_raw_fd();
        self.0.lock().unwrap().open.insert(descriptor, (socket, purpose.to_owned()));
        Ok(CountedSocket { counter: self.clone(), descriptor })
    }

    /// Returns the totals since the counter was created.
    pub(crate) fn count_bytes(&self) -> ByteCounts {
        let sockets = self.0.lock().unwrap();
        let mut counts = sockets.closed_bytes.clone();
        for (socket, purpose) in sockets.open.values() {
            *counts.entry(purpose.clone()).or_default() += read_packet_bytes(socket);
        }
        counts
    }

    pub(crate) fn count_bytes_since(&self, earlier: &ByteCounts) -> ByteCounts {
        let mut counts = self.count_bytes();
        for (purpose, count) in &mut counts {
            *count = count.saturating_sub(earlier.get(purpose).copied().unwrap_or(0));
        }
        counts
    }
}

impl Drop for CountedSocket {
    fn drop(&mut self) {
        let mut sockets = self.counter.0.lock().unwrap();
        let (socket, purpose) = sockets.open.remove(&self.descriptor).expect("the socket is open");
        *sockets.closed_bytes.entry(purpose).or_default() += read_packet_bytes(&socket);
    }
}

fn read_packet_bytes(socket: &OwnedFd) -> u64 {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` consists of integers, and the kernel writes at most `length` bytes of it.
    let (result, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (level, address) = (libc::IPPROTO_TCP, (&raw mut info).cast());
        (libc::getsockopt(socket.as_raw_fd(), level, libc::TCP_INFO, address, &mut length), info)
    };
    assert_eq!(result, 0, "cannot read TCP_INFO: {}", io::Error::last_os_error());
    let packet_count = u64::from(info.tcpi_segs_in) + u64::from(info.tcpi_segs_out);
    info.tcpi_bytes_sent + info.tcpi_bytes_received + PACKET_HEADER_BYTES * packet_count
}

/// The endpoint that answered a read, as seen from the client's zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReadRoute {
    LocalOwner,
    RemoteOwner,
    Replica,
}

/// Empty unless the run has `--client-zones`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ZoneFigures {
    pub bytes: ByteCounts,
    pub reads: BTreeMap<ReadRoute, Latencies>,
}

impl ZoneFigures {
    pub fn merge(&mut self, other: &Self) {
        for (purpose, count) in &other.bytes {
            *self.bytes.entry(purpose.clone()).or_default() += count;
        }
        for (&route, latencies) in &other.reads {
            self.reads.entry(route).or_default().merge(latencies);
        }
    }

    pub fn format_lines(&self, operation_count: u64) -> Vec<String> {
        let divide = |count: u64| count as f64 / operation_count as f64;
        let mut lines = Vec::from_iter(self.reads.iter().map(|(route, latencies)| {
            let percentiles = latencies.get_percentiles();
            let percent = 100.0 * divide(percentiles.count);
            format!("  reads at {route:?}: {percentiles} ms, {percent:.1}% of the operations")
        }));
        if !self.bytes.is_empty() {
            let parts = self.bytes.iter().filter(|(_, count)| **count > 0);
            let parts = parts.map(|(purpose, &count)| format!("{purpose} {:.1}", divide(count)));
            lines.push(format!(
                "  bytes across zones per operation: {:.0} ({})",
                divide(self.bytes.values().sum()),
                Vec::from_iter(parts).join(", ")
            ));
        }
        lines
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn both_directions_count_with_headers_and_after_the_close() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut server = listener.accept().unwrap().0;
        let counter = TrafficCounter::default();
        let counted_socket = counter.add_socket(&client, "test").unwrap();
        let initial_counts = counter.count_bytes();
        client.write_all(&[0; 1000]).unwrap();
        server.read_exact(&mut [0; 1000]).unwrap();
        server.write_all(&[0; 3000]).unwrap();
        client.read_exact(&mut [0; 3000]).unwrap();
        drop(counted_socket);
        let header_bytes = counter.count_bytes_since(&initial_counts)["test"] - 4000;
        // Each of the two packets may have an acknowledgement of its own.
        assert!([104, 156, 208].contains(&header_bytes), "{header_bytes}");
    }
}
