# Injecting network and disk faults into real processes

## Problem

Production code has no fault switches, and the test kernel has no netem. Faults must tell links apart,
and the same mechanism must add an accurate 1 ms round trip for benchmarks. The options below were
compared by reasoning; only the chosen ones were built.

## Network

| Option | Why not |
|---|---|
| Namespaces and nftables | Real drops, but no delay, and it needs root |
| A TUN device with a user-space delay line | Real TCP behaviour, but a copy and a wake-up for each packet, acknowledgements included |
| **A TCP proxy** | Chosen |

Storage nodes and controllers listen on 127.0.0.2, and the proxy takes their advertised address on
127.0.0.1, so no address in the topology changes. The connection's preamble names the caller. Deadlines
use `timerfd` or busy-polling, because `epoll_wait` rounds 0.5 ms up to 1 ms.

The cost is realism. There is no retransmission backoff after a partition heals, no collapse of the
congestion window under loss, and a dead node accepts and then closes instead of refusing. Runs on
separate machines have to cover those.

## Disks

| Option | Why not |
|---|---|
| `LD_PRELOAD` | Misses direct system calls |
| seccomp notifications | Can delay or fail a call without root, but cannot lose unsynced data or change free space |
| FUSE | A file system to write, with its own semantics for direct I/O |
| **ext4 on a loop device** | Chosen, although it needs root |

One mechanism gives four faults with the kernel's own behaviour: `FIFREEZE` stalls, a ballast file fills,
and `EXT4_IOC_SHUTDOWN` without a log flush gives EIO and, after a remount, a power loss. Each ioctl first
checks that the descriptor is on the loop device, and a watchdog process thaws and unmounts if the harness
dies, because writers to a frozen file system cannot be killed.

A completed direct write reaches the image whether or not it was synced. So this power loss cannot detect
a missing flush of the device's cache; the simulated disk does.
