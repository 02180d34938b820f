# Batching appends and wake-ups

**Problem.** At `baseline`, a `game` operation at depth 1 cost 20 µs on compute and 6 µs on storage, and 60%
of the compute profile was the kernel. Every event loop took the writer's mutex for each record, and each
commit woke its connection with a system call. With 8 event loops, only 4.9 cores were busy.

**Method.** Consecutive runs on the same virtual machine differed by more than the effects, so variants ran at the same
time, each as one compute node with 2 event loops and 3 storage nodes: `tercet-bench compare --systems tercet
--compute-nodes 1 --storage-nodes 3 --threads 2 --connections 168 --players 150000 --leaderboard-members 200000
--duration 4s`. Figures are compute CPU µs per operation, in two runs.

## Roofline and io_uring

`socket_roofline`, an example of `tercet-bench`, is a thread that only receives and sends:

| µs per request | epoll | io_uring |
|---|---|---|
| 350 B replies | 7.90, 8.09 | 8.27, 8.15 |
| 5,600 B replies | 9.58, 9.52 | 10.12, 9.42 |

io_uring had registered files, multishot receives, deferred task work and one system call per batch. The time
is in TCP, which on loopback includes the receiver's side, and not in entering the kernel. A driver was
built later: see [performance-alternatives.md](performance-alternatives.md).

## Staging and the wake queue (kept)

Each thread stages records in a shard of its own, and the writer takes them in batches. Wake-ups from other
threads go through one queue per event loop. From four event loops on, the writer has its own thread.
Together with prefetching, 80/20 GET and SET on 8 threads rose from 935k (856k to 936k) to 1,731k (939k to
1,756k) operations per second. The parts were not measured separately.

With 2 event loops, CPU time at depth 1 did not change, but write p99 did. At 50,000 operations per second with 1 ms
between zones, it was 7.58, 8.51 and 8.32 ms for `baseline`, and 2.48, 2.64 and 3.02 ms for df5aae1 in the same
three 3 s runs. Other changes lie between those commits, so this is not attributed to one.

## A replication thread with a fixed interval (commit 9029f12, removed in ff06afb)

Every node had a thread that sent a batch each 200 µs. Beside one saturated event loop it added about 0.67 cores
for 86,000 writes per second, because batches did not grow with the load. On the reference cluster, `game` fell
from 36.3k to 31.2k operations per CPU-second (one run each, on a disturbed host). A batch now ends when the
event loop reaches the end of its run queue.

## Wake-up moderation (commit 9029f12, removed in 6b1eea7)

A busy event loop slept until its poll interval ended, instead of being woken by each request.

| Poll interval | Closed loop | 50,000 per second | Read p50 at that rate, ms |
|---|---|---|---|
| Before all changes | 18.8, 18.7 | 29.1, 30.0 | 0.12, 0.11 |
| 0 | 18.7, 18.1 | 30.1, 30.3 | 0.12, 0.12 |
| 100 µs | 18.8, 18.4 | 30.0, 30.6 | 0.19, 0.18 |
| 250 µs | 18.8, 19.2 | 27.8, 28.2 | 0.33, 0.34 |

The guess that the loop's own wake-ups explain the gap between 19 and 30 µs was wrong: removing most of them saved 7%, and
tripled the read latency.

## Left open

With 50 pipelining connections on one event loop, compute and storage appear to take turns: INCR left the loop
35% idle at 8.5 ms per round trip. The task that sends a batch waits behind the other ready connections.
[performance-reactor.md](performance-reactor.md) continues from here.
