# io_uring, partitioned slots and other allocators

Commit a51db45 has all three in the server, behind switches. d8c48a4 removed them.

**Method.** Reference cluster on a quiet machine, 300,000 players, closed loop, three alternating runs of 2 s with
one binary. Figures are compute CPU µs per operation. No request failed.

| | `game`, depth 1 | `game`, depth 16 | GET and SET, 8 threads | The same, thousand ops/s |
|---|---|---|---|---|
| **epoll, per-slot locks** | 19.9, 16.6, 20.6 | 4.35, 4.66, 4.51 | 2.82, 2.91, 2.92 | 2,349, 2,198, 2,437 |
| io_uring | 18.1, 17.5, 19.3 | 4.36, 4.54, 4.41 | 2.92, 2.96, 2.95 | 2,411, 2,324, 2,292 |
| Slots partitioned by thread | 19.8, 22.0, 21.5 | 5.23, 4.73, 5.03 | 3.55, 3.67, 3.56 | 2,185, 2,126, 2,175 |

## io_uring

It had multishot receives into provided buffers, registered files, deferred task work, and one system call for the
sends of up to 8 connections. It copied input and output once more than the epoll driver does, and had no
backpressure on input.

At depth 1 its mean is 4% lower, inside epoll's range; in one pair of runs on a single node it was higher (22.5
against 19.1 µs). The kernel's share of the profile was the same, 67% against 66%. `epoll_wait`, file lookups and
system call entry are about 5% of the time, and the rest is TCP. A gain of that size would not pay for a second
driver, since epoll must stay for containers that block io_uring. A network card may give another result.

## Slots partitioned by thread

A connection split each run of data commands by `slot % threads` and sent one message to each owner. Owners
prefetched across messages, and the connection merged their replies. Transactions and scripts still took the slot's
lock, so the owner took it too, uncontended.

The guess was that it would win on 8 threads, because a slot's header and undo records would stay in one cache. It
cost 22% more there. A lock moves two or three cache lines per command, and they can be prefetched. A message moves
the request and the reply, which are larger, and the merge copies the reply again. The buckets and entries miss the
cache in both designs.

## Allocators

Entries of 129 B to 2 KiB are in slabs with any allocator. One node, `game` at depth 16, three simultaneous runs on a
busy machine:

| | Compute µs | Compute RSS, MB | RSS of three storage nodes, MB |
|---|---|---|---|
| **jemalloc** | 6.18, 4.08, 5.91 | 277, 274, 273 | 706, 706, 683 |
| mimalloc | 5.37, 4.13, 5.15 | 292, 293, 290 | 822, 764, 738 |
| glibc | 6.82, 4.14, 6.11 | 264, 266, 266 | 621, 648, 631 |

They were equal in the least disturbed run. mimalloc was 13% faster in the other two, but has 6% more RSS, which is
more than the margin of the memory targets.
