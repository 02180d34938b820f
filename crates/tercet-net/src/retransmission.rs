//! Shortens TCP's wait before it retransmits (`journal/detection-timeouts.md`).

use std::os::fd::AsRawFd;

use tokio::net::TcpStream;

/// From `linux/tcp.h`.
const TCP_RTO_MIN_US: libc::c_int = 45;
/// Added to the round trip. The kernel also shortens its delayed acknowledgements to fit. Its default
/// of 200 ms is most of a lease, and stalls commits whenever two replicas lose a packet in that time.
const MIN_TIMEOUT_US: libc::c_int = 20_000;

/// Has no effect before Linux 6.15, which refuses the option.
#[allow(unsafe_code)]
pub(crate) fn shorten_retransmission_timeout(stream: &TcpStream) {
    let value = std::ptr::from_ref(&MIN_TIMEOUT_US).cast();
    let length = size_of_val(&MIN_TIMEOUT_US) as libc::socklen_t;
    // SAFETY: the descriptor is open, and `value` points to `length` bytes of static memory.
    unsafe {
        libc::setsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, length)
    };
}
