//! Ports and CPU capacity shared between test processes. The kernel releases each
//! reservation however the process ends.

use std::cell::RefCell;
use std::fs::{File, TryLockError};
use std::net::{Ipv4Addr, TcpStream, UdpSocket};
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use crate::wait::{DEFAULT_TIMEOUT, wait_for_value};

/// Redis's test harness also probes each port plus 10000.
const PORT_RANGE: Range<u16> = 14000..55000;
const PORTS_PER_UNIT: u16 = 100;
const CORES_PER_CLUSTER: usize = 3;

/// Consecutive loopback ports that no other test uses until this value is dropped.
pub struct PortBlock {
    unallocated: Range<u16>,
    _guards: Vec<UdpSocket>,
}

impl PortBlock {
    /// Reserves at least `port_count` TCP ports.
    pub fn reserve(port_count: u16) -> Self {
        let length = port_count.next_multiple_of(PORTS_PER_UNIT);
        // An outgoing connection could take a reserved port in the ephemeral range.
        let [first_ephemeral, last_ephemeral] = read_ephemeral_range();
        let mut first_ports: Vec<u16> = (PORT_RANGE.start..=PORT_RANGE.end - length)
            .step_by(PORTS_PER_UNIT.into())
            .filter(|&port| port + length <= first_ephemeral || port > last_ephemeral)
            .collect();
        assert!(
            !first_ports.is_empty(),
            "ip_local_port_range leaves no {length} ports in {PORT_RANGE:?}"
        );
        // A random start makes it unlikely that a finished test's clients reach a new cluster.
        let random = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0);
        let start_index = random as usize % first_ports.len();
        first_ports.rotate_left(start_index);
        wait_for_value("a free port block", DEFAULT_TIMEOUT, || {
            first_ports
                .iter()
                .find_map(|&first_port| Self::try_reserve(first_port..first_port + length))
        })
    }

    fn try_reserve(ports: Range<u16>) -> Option<Self> {
        // A bound UDP port is the lock on a unit: it has the same scope as the TCP ports
        // (the network namespace, for all users) and does not conflict with them.
        let guards = (ports.clone().step_by(PORTS_PER_UNIT.into()))
            .map(|port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok())
            .collect::<Option<_>>()?;
        // Probing with a listener would leak it into a child that another thread is forking.
        let is_free =
            ports.clone().all(|port| TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_err());
        is_free.then_some(Self { unallocated: ports, _guards: guards })
    }

    /// Returns the first of `port_count` consecutive ports that no earlier call returned.
    pub fn allocate(&mut self, port_count: u16) -> u16 {
        let first_port = self.unallocated.start;
        let remaining_count = self.unallocated.len();
        assert!(
            usize::from(port_count) <= remaining_count,
            "port_count {port_count} exceeds the {remaining_count} unallocated ports"
        );
        self.unallocated.start += port_count;
        first_port
    }
}

fn read_ephemeral_range() -> [u16; 2] {
    let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range");
    let text = text.expect("cannot read ip_local_port_range");
    let ports: Vec<u16> = text.split_whitespace().filter_map(|port| port.parse().ok()).collect();
    ports.try_into().expect("ip_local_port_range must hold two ports")
}

/// The right to run clusters. Limiting their number keeps failure detectors from
/// firing because of CPU starvation.
pub(crate) struct ClusterPermit {
    _lock: File,
}

impl ClusterPermit {
    /// Waits for a permit. A thread's clusters share one, so a test with two cannot deadlock.
    pub(crate) fn acquire(lock_directory: &Path) -> Arc<Self> {
        thread_local!(static THREAD_PERMIT: RefCell<Weak<ClusterPermit>> = const { RefCell::new(Weak::new()) });
        if let Some(permit) = THREAD_PERMIT.with_borrow(Weak::upgrade) {
            return permit;
        }
        std::fs::create_dir_all(lock_directory).expect("cannot create lock_directory");
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let permit_count = (core_count / CORES_PER_CLUSTER).max(1);
        let lock = wait_for_value("a cluster permit", Duration::MAX, || {
            (0..permit_count)
                .find_map(|index| try_lock_file(&lock_directory.join(format!("{index}.lock"))))
        });
        let permit = Arc::new(Self { _lock: lock });
        THREAD_PERMIT.set(Arc::downgrade(&permit));
        permit
    }
}

fn try_lock_file(path: &Path) -> Option<File> {
    let file = File::create(path).unwrap_or_else(|error| panic!("cannot create {path:?}: {error}"));
    match file.try_lock() {
        Ok(()) => Some(file),
        Err(TryLockError::WouldBlock) => None,
        Err(TryLockError::Error(error)) => panic!("cannot lock {path:?}: {error}"),
    }
}
