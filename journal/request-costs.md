# Where the CPU time of an operation goes

The reference cluster with `game` and 300,000 players, on a 32-core virtual machine that ran nothing else, before [busy polling](busy-polling.md). CPU time and context switches
are from `/proc/PID/task/*/schedstat`, and system calls from `perf stat` in a run of their own. All figures are per operation, and times are in µs.

## 150,000 operations per second

With 1 ms between zones and pinned threads. Times are the medians of three runs, whose totals were 61, 62 and 70.

| Thread | CPU | System calls | Sends | Context switches | Floor | How the floor is counted |
|---|---|---|---|---|---|---|
| First event loops | 27.6 | 2.4 | 0.77 | 0.16 | 21 | 13.5 for a server that only receives and sends, 3.1 for the command, and 0.36 messages to storage at 12 |
| Second event loops | 11.9 | 1.7 | 0.61 | 0.15 | 0 | One loop could serve most nodes |
| Lease threads of storage | 8.4 | 0.57 | 0.19 | 0.19 | 4.4 | 0.2 confirmations, each with a wake-up of 10, a receive and a send |
| Append threads | 11.6 | 0.32 | 0.10 | 0.17 | 4.6 | 0.057 WAL writes at 50, and 0.15 messages at 12 |
| Flush and compaction | 0.1 | | | | 0.6 | No flush fell into these runs. That is its cost at depth 16 |
| Successors, controllers and other background threads | 1.1 | 0.1 | | 0.03 | 0 | |
| **All** | **62** | **5.1** | **1.7** | **0.7** | **31** | |

An event loop's profile on ten cores is 41% `send`, 18% sleeping and waking, 8% `recv`, and 29% user space, where no function has over 3.4%. Over half of a `send` is the receiver's side of loopback TCP.

## Saturated

| Thread | Depth 1, 382,000 per second | Depth 16, 1,572,000 per second | At depth 16: system calls; sends | Floor at depth 16 |
|---|---|---|---|---|
| Event loops | 28.6 | 6.9 | 0.25; 0.105 | 1.3 for the sends and receives, and the commands |
| Lease threads of storage | 3.1 | 0.56 | 0.033; 0.010 | 0.2 |
| Append threads | 4.8 | 1.3 | 0.040; 0.010 | 0.4, for 0.006 WAL writes and their messages |
| Flush | 1.4 | 0.68 | | |
| Others | 1.1 | 0.3 | | |
| **All** | **39** | **9.5** | | |

Two nodes on ten cores need 19.3 and 4.5 µs on their loops, and 27 and 6.3 in all. So the same code is half as expensive again when all 32 virtual cores are busy, presumably because they share physical
cores and caches. At depth 16 a loop's profile is 70% user space: 9% prefetching, 4% copying, 3% dispatch, 2% each for parsing and for finding the command, and no other function above 1.5%.

At 300,000 operations per second without `--pin-threads` and with `--no-busy-poll`, read p99 was 15 to 210 ms in six runs. That is saturation: the busiest loops, presumably on the nodes with
the hottest players, were 93 to 99% busy.

## A WAL write takes three requests after a preload

In a trace of the append threads, each WAL write slept three times: for the data, for the inode, and for the disk's cache flush. A bulk load leaves up to four segments that are allocated but
not pre-written, and each write to those converts an extent. At 5 MB/s they last for 7 s, which is most of a short run.

| Seconds after the preload | Inode writes for each WAL write |
|---|---|
| 0 to 7 | 1.0 |
| From 9 on | 0.19 |

The rest is the file's modification time, which ext4 without a journal writes once per clock tick even for `O_DSYNC`. An unprivileged process cannot turn that off.
Earlier figures for write latency have this transient. After a warm-up of 10 s, a WAL write took 0.39 to 0.45 ms instead of 0.56 to 0.72, and write p50 was 2.06 to 2.27 ms instead of 2.35 to 2.56.

From 5 to 25 s after a preload, the successors load their hot keys, which added 6 to 8 µs per operation. In a run of 60 s on ten cores, following then cost 1.1 µs, and flushes 0.7. So steady figures need a warm-up of 30 s.

## What stands in the way of the targets

| Target | Result | Cause | What would reach it |
|---|---|---|---|
| Read p50 of 0.3 ms | 0.32 | 0.1 ms until the round, 0.05 in the benchmark's proxy, and the lease thread's wake-up | A round every 150 µs gave 0.28 to 0.32, for 2 µs more |
| Write p50 of 1.8 ms, p99 of 2.8 | 2.1 and 3.2, after the transient | Six nodes share a disk that needs a cache flush. Each spends 80% of its time in WAL writes, so a record also waits for the previous one | One node on three replicas with 0.35 ms per write has 1.74 and 2.14. Several writes in flight were not built, since recovery relies on one |
| 35 µs per operation | 68, of which polling is about 9 | The floor above is 31 at the present pace of messages, with every thread at its least. A confirmation costs storage 41 µs, of which two fifths are sleeping and waking | Lease reads need 42. Nothing that keeps the guarantee |
| Twice the durable peer's operations per CPU-second; 2.5 times at depth 16 | About 1.05 | That is 19 and 4 µs for the whole cluster. The event loops alone need 28 and 6.9, and at depth 1 two thirds of that is the kernel | Nothing known |
| 60 bytes between zones | 67 | The effects are 45, and packets 15 | Half as many messages, which adds 0.2 ms to a write. Implying commit LSNs and acknowledgements would save only 4 |

Confirmations and appends cost the same at half the load because their intervals bound a request's wait. A pace that followed the load would double that wait at half the load, to save CPU time that is idle anyway.

**Not built:** letting a local owner's records wait at the replica for a write that another zone triggers. By calculation it saves a quarter of the WAL writes, but it needs a timer on the storage node and a field that gives the slack.
