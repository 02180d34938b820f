# One disk read per cold key

**Problem.** A cold GET cost 113 µs more CPU time than a resident one and 10 KB of disk reads, and a node served 51,000
per second. A fetch read one index block per section and then a 16 KiB block, each through the page cache and one after
another, on one of eight pool threads. The page cache also made the storage nodes a second, uncontrolled cache of the data.

## Roofline and result

`KEY_COUNT=8000000 crates/tercet-storage/benchmark.sh`, on an idle 32-core virtual machine, one run. The reads are direct and random.

| Reader | In flight | Per second | CPU µs each |
|---|---|---|---|
| `fio`, eight blocking threads (like the old pool) | 8 | 57,000 | 30.6 |
| `fio`, Linux AIO | 1, 32, 128 | 14,000, 96,000, 171,000 | 35.0, 5.2, 4.5 |
| `fio`, io_uring | 128 | 181,000 | 4.3 |
| One storage node's fetches | 1, 32, 256 | 4,900, 50,000, 112,000 | 104, 10.7, 8.2 |

A fetch reads 4.4 KB. At depth 256 the one fetch thread is 92% busy, and reaches 65% of the disk's rate; more would take a second thread.

Through a compute node (`tercet-bench suite cold`; the earlier figures are from another such machine, so the runs did not alternate):

| Case | Before | After | Target |
|---|---|---|---|
| `cold-get`, three rounds: GETs per second | 51,000 | 77,000 | 137,000 |
| Its CPU time, all roles (resident: 10 µs) | 123 µs | 54 µs | 35 µs |
| `cold-node`, two rounds: read p50/p99 | 3.97/5.95 ms | 0.56/3.62 ms | 0.4/2 ms |

That first version missed all three targets; [the final figures](#result) are below. On a busy machine, storage's share of a cold GET at saturation was 13 to 16 µs, and the compute node's 37 to 50 µs.
At low rates the cost is in sleeping and waking: one fetch at a time costs twelve times as much as one of many.

## Index

A slot has up to about 40 sections, so a fetch must exclude nearly all of them from memory.

| Choice | Reason |
|---|---|
| 4 KiB blocks with a 9-byte fence each | 0.22% of the data. The old entry had 28 bytes. A fence holds 31 bits of hash, so equal prefixes only widen a read |
| A bit that says whether the next block starts with the same prefix | Without it, the last key of each block would need two blocks |
| No filter for a slot's oldest section | It would be most of the memory, and spare a read only for absent keys. An absent key or member therefore costs one read |
| 20 bits per entry in the other sections, in one cache line | At the old 10 bits, 20 sections would add 0.2 wasted reads to each fetch. Measured: 655,808 reads for 656,101 fetches, of which some were unflushed |
| Separate entries for replacements, updates, deltas and members | A fetch stops at the newest probable replacement, and reads the parts before it in parallel. A leaderboard has updates in every section, so without member entries one member would cost one read in each |
| A large key's name, key-level effects and member fences in the directory | A member costs no second read for the key's type and deadline, and `ListLargeKeys` no read at all |
| Key entries by the 28-bit prefix | A compute node knows only that prefix of an evicted key |

The budget is kept by checkpoints, which remove filters. Dropping filters or paging them was rejected without building it:
either multiplies the reads of every fetch exactly when the node is large. With 1.5M keys of 256 bytes, the indexes took 10 MB
for 434 MB of runs, mostly the 150 bytes that each section had before as well.

**Cost** (`engine_benchmark`, 600 MB of log, three alternating runs on a busy machine, CPU time per record):

| Workload | Flush before | Flush after | Run bytes written |
|---|---|---|---|
| `game` | 366, 454, 503 ns | 492, 536, 520 ns | +1% |
| `sorted-set` | 375, 319, 371 ns | 449, 493, 524 ns | +4% |

A checkpoint of `game` is 4.6% larger, because small blocks compress less. A key that is fetched twice is read twice: the
same benchmark's repeated fetches took 11 µs from the page cache, and now take a disk read.

**Format 1.** Converting a directory at start-up would have needed the least code, but takes hours on a large disk. Serving old runs
without filters would have cost 20 reads per fetch just after an upgrade, when every slot is cold. So their index blocks are
converted in memory, their filters are kept, and compaction rewrites them. A directory written by the released binary (453,583 keys
of `game`) gave the same digest before, with its runs in format 1, and after the rewrite.

## Asynchronous reads

The fetch is a state machine without I/O. It has no error handling: on any error, and above 256 KiB, it gives up and the blocking
scanner repeats the request, so damage is detected and reported in one place. The simulator runs the same state machine.

Linux AIO was chosen because containers allow it and io_uring is only 5% faster here. One fetch alone takes six
system calls and two sleeps. The queue is one small file, since no maintained crate wraps these calls.

**Completions are coalesced.** At saturation each completion woke the thread, and sent a packet that woke the compute node. The
thread now waits for a quarter of the reads in flight, for at most 0.5 ms, which changes nothing below eight. Cold GETs on 1,000
connections, on a machine with other load, in alternating runs:

| Waits for | Thousand GETs per second | Storage µs per fetch |
|---|---|---|
| The first | 46.5, 75.6, 67.9 | 22, 15, 15 |
| **A quarter** | 91.7, 86.1 | 14, 13 |
| A half | 84.4, 84.7 | 13, 13 |

One run with an eighth stalled for 4.5 s without a failure. Eight more runs with a quarter did not repeat that, and gave 39 to 77
thousand beside other users of the disk. Its cause was not found. Prefetching the filters' cache lines, which were 8.5% of the
profile, was not measured by itself.

## Fewer bytes were slower

Reads were first aligned to the sector, which took 4.4 KB per fetch where pages take 7.8. That was a wrong guess. `cold-get` and the
warm-up of `quarter-memory` both stopped at about 80,000 reads per second with idle cores, so the disk was the limit, far below its rate in `fio`.
Thousand reads per second from run files, at depth 128, as the median of six alternating runs of one second on a busy machine:

| Read | Buffer of small pages | Buffer in a huge page |
|---|---|---|
| One aligned page, like `fio` | 119 | |
| 3,500 bytes, widened to sectors | 94 | 85 |
| 3,500 bytes, widened to pages | 105 | **124** |
| 1,800 bytes, widened to pages | | 114 |

Single runs differed by up to 40%, so the two changes' own gains are rough. In a huge page, a read is one DMA segment and not two. With both changes, on an idle machine,
`cold-get` rose from 83,000 to 107,000 per second, and the warm-up of `quarter-memory` from 78,000 to 95,000 reads.

Blocks that never cross a page were not built. Padding them would take an estimated tenth more disk, because a block's compressed size is known only afterwards. Cutting them
at page boundaries instead would take two thirds more fences. The table shows no gain from one page over two contiguous ones, and a volume with a limit on operations would gain nothing.

## Threads and polling

At 20,000 fetches per second, a fetch costs the thread 60 µs and not 8. Its caches are cold after each sleep, a wake-up takes 40 µs, and submitting a read exits
the virtual machine. So the thread is most of the way to saturation, and fetches queue for it. Uniform `game` on one cold node with four event loops, 3M players and 25,000 operations per
second, in two alternating runs of 5 s on an idle machine ("Try several fetch threads, and polling when idle"):

| Fetch threads | Polls | Read p50, ms | p99, ms | Cores of all fetch threads |
|---|---|---|---|---|
| 1 | Never | 0.58, 0.51 | 3.0, 3.0 | 1.26, 1.22 |
| 2 | Never | 0.51, 0.59 | 2.7, 50 (1.6% steal) | 1.36, 1.45 |
| 4 | Never | 0.48, 0.54 | 2.2, 2.6 | 1.42, 1.47 |
| **1** | **While reads are in flight** | 0.45, 0.44 | 29 (0.4% steal), 2.5 | 1.44, 1.46 |
| 1 | Also for 0.1 ms when idle | 0.43, 0.38 | 3.1, 2.8 | 1.62, 1.75 |
| 2 | While reads are in flight | 0.40, 0.40 | 2.4, 4.3 | 1.58, 1.59 |
| 4 | While reads are in flight | 0.42, 0.43 | 3.1, 2.5 | 1.88, 2.00 |

Polling for reads in flight gains the most for its CPU time. It stops when the last read took over 0.3 ms, so a network volume or a saturated disk costs nothing. A second thread
would gain 0.04 ms more, but the disk's queue and its overload rule would have to be shared between threads. No variant moved p99.

## Cache misses

At saturation, a quarter of the thread's samples were on eight dependent loads: the replica's slot and history, the engine's slot, its sections, filters, directory entry and fences, and the
memtable. A batch is now admitted under one lock, and prefetches one level at a time. The loads in the engine's index fell from 16% of the samples to 8%. In six alternating pairs of runs on a busy
machine, a fetch took a median of 13.7 µs before and 12.6 after; one pair was the other way round, with 13.5 and 16.1. Prefetching the whole open chunk of the memtable was added afterwards, and not measured by itself.
What remains is 37% in `io_submit`, which `fio` pays too, and 12% in the socket calls.

## Result

`tercet-bench suite cold --cases=cold-node,cold-get -- --rounds 3` on an idle machine, as the median (worst) round. The compute side changed meanwhile too.

| Case | Figure | Steal, % | Target |
|---|---|---|---|
| `cold-node`: read p50/p99, ms | 0.40/1.33 (0.66/3.84) | 0.2 (11) | 0.4/2 |
| `cold-get`, before polling and prefetching | 107,000 (105,000) per second, 36.6 µs; resident 10.7 µs | 0 (0.1) | 80% of `fio`; 25 µs more |
| `cold-get`, final | 99,000 (86,000) per second, 39.0 (44.2) µs | 1.8 (1.9) | |

`cold-node` meets its target, with no margin in p50. On a machine that ran other tests, four runs of 7 s with 1.5M players had about the same p50, but a p99 of 2.7 to 5.7 ms in the median second.
Page faults of the growing heap were a suspect for that tail, but a memory limit of 40 MB, which stops the growth, left it at 2.2 to 3.1 ms.

`cold-get` misses both. `fio` read 145,000 single pages per second on such a machine that day, so the two runs reached 74% and 68%. The four event loops are 60% busy and the three fetch threads 50%, so the
limit is the one virtual disk that the three nodes share, at 8 KB per read. The CPU time is 26 and 28 µs above a resident GET. Storage's part is 13.7 and 14.4 µs, of which `fio` needs 4.5, so these
runs do not confirm the gain of prefetching. The stall of 4.5 s did not recur in these six rounds of `cold-get`, and its cause is still unknown.

## Unflushed data

Records are still not indexed on append. A fence now starts the indexing of its slot on another thread, which replaces the
`PrepareFetches` request. A memtable's chunks grow with it, up to 16 MiB, so that a 2 GB tail has under 200 indexes and not 8,000.
`ListLargeKeys` samples a memtable that is not indexed. Under `game` at 100,000 ops/s, the successors' listings took 2% of a
storage node's CPU time. A key filter for `ReadLog` was not built: records carry checksums, so it would have to re-encode them, and
a leaderboard's own updates are most of its slot's log.
