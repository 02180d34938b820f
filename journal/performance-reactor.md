# One reactor per event loop, and when a batch is sent

**Problem.** Each connection was a task in the runtime's first-in, first-out queue. An acknowledgement from
storage, and then each reply that it released, waited behind every ready connection. A batch of records went
through two more tasks, often on the other event loop, before it reached a socket. No lookup was prefetched at
depth 1.

## Roofline

Shares of a compute node's CPU time for `game` at depth 1, at 17.6 µs per operation, after these changes:

| `send` | `recv` | `epoll_wait` | User space |
|---|---|---|---|
| 57% | 10% | 3% | 29% |

On loopback, 33 of the 57 points are the receiving side of TCP, which runs inside the sender's system call. So
about 12 µs are fixed for any server, and only 5 µs are Tercet's. No source line has more than 1.1%.

A message to a sleeping storage node costs the sender an interrupt. With a batch every 500 µs, that wake-up
alone was 9% of the profile, and a group commit costs the storage node 150 to 300 µs whatever its size. The
number of batches therefore matters more than anything that is done per record.

## Design (991338b)

- Clients have their own epoll instance, which one task serves. After at most 200 µs for woken connections and
  200 µs for ready ones, it yields, and the runtime reads the storage sockets.
- It reads from up to 8 connections, prefetches for all of them, and then executes.
- A waker is two integers, and one timer serves all connections.
- The thread that ends a batch writes it to the three sockets itself.

**The first version was slower.** It sent a batch every 500 µs. The old queue had been an accidental batching
policy, whose batches grew with the number of ready connections. One node with two loops, storage on tmpfs, a
busy machine, one run each; CPU µs per operation as compute + storage:

| | Tasks | Reactor, 500 µs | Reactor, 2 ms | Reactor, adaptive (a later run) |
|---|---|---|---|---|
| Depth 1 | 19.4 + 4.2 | 20.0 + 5.1 | 19.9 + 4.5 | 19.1 + 2.4 |
| Depth 16 | 4.2 + 3.0 | 6.6 + 8.2 | | 4.3 + 1.3 |

The adaptive policy delays a record only when its latency is mostly queueing anyway:

1. A loop with nothing else to do sends at once. Otherwise it waits for 200 µs, and that grows to 4 ms while its
   utilization stays above 8/9.
2. With more than 16 uncommitted records, a batch waits up to 1 ms to reach a quarter of the excess. This covers
   many unpipelined writers, whose loop is mostly idle.

## Result

Reference cluster on a quiet machine, 300,000 players, three alternating runs of 2 s, e7b9fd2 against e6022ea.
The latter also has [huge pages for entries](performance-huge-pages.md) and changes to the storage node.

| Case | Compute µs, before | After | Thousand ops/s, before | After |
|---|---|---|---|---|
| `game`, depth 1 | 21.9, 20.5, 19.3 | 19.9, 16.6, 20.6 | 500, 559, 597 | 540, 702, 536 |
| `game`, depth 16 | 5.13, 4.66, 4.62 | 4.35, 4.66, 4.51 | 2,085, 2,399, 2,329 | 2,446, 2,192, 2,443 |
| SET, depth 1 | 29.0, 28.6, 29.1 | 22.5, 22.7, 23.5 | 236, 252, 241 | 345, 339, 338 |
| SET, depth 16 | 7.00, 7.07, 7.15 | 6.33, 6.29, 6.57 | 603, 569, 559 | 919, 881, 858 |
| GET and SET, 1 thread | 2.31, 2.36, 2.37 | 2.13, 2.28, 1.90 | 440, 430, 426 | 477, 449, 539 |
| GET and SET, 8 threads | 3.39, 3.41, 3.41 | 2.82, 2.91, 2.92 | 1,782, 1,726, 1,720 | 2,349, 2,198, 2,437 |

The gain for saturated `game` is within the noise. At 50,000 operations per second on one node (pinned threads,
tmpfs, four alternating runs) compute CPU time fell from 36.2-37.2 to 27.8-32.3 µs, read p50 from 0.19-0.26 to
0.07-0.12 ms, and write p50 from 0.71-0.97 to 0.29-0.54 ms. The four parts of the design were not measured separately.

## Rejected

- **At least 600 µs between batches while one is uncommitted** (e2cffe3, removed in edaa3f4). In the same four
  runs it cost 32.4-33.8 µs on compute, saved about 2 µs on storage, and added up to 0.5 ms to write p50.
- **Holding the batch of a nearly saturated loop when it goes idle** (b66ab13, removed in 2bdd2c0). In closed-loop
  `game` at depth 1, a loop is 94% busy but still sleeps 1,100 times a second, and sends a batch each time. With the
  delay, storage used 3.32 and 3.07 µs per operation, against 3.22 and 2.97 without it (7 to 24% steal). Starting it
  at 80% utilization gave 3.42 against 2.81. An unconditional delay would add its length to writes at peak load.
- **Sending to the third replica late.** Not built. A saturated loop sends only 250 batches a second, so little is
  left to save there. Below saturation, a commit would wait for the slower of two replicas instead of the second
  of three.

## Total against `baseline`

At b2d9bc4, with the storage node's changes, as medians of three runs: 1.15 and 1.34 times the operations per
CPU-second for `game` at depths 1 and 16, and 1.48 and 1.64 times for SET. Throughput is 2.1 times on 8 threads, 1.23
times for ZINCRBY and 1.36 times for ZREVRANK. The 8-thread case gave 2,024k operations per second in those 4 s runs,
against 2,349k in the 2 s runs above. It is not known whether the length or the later commits explain that.
