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

All three targets are missed. On a busy machine, storage's share of a cold GET at saturation was 13 to 16 µs, and the compute node's 37 to 50 µs.
At low rates the cost is in sleeping and waking: one fetch at a time costs twelve times as much as one of many.

## Index

A slot has up to about 40 sections, so a fetch must exclude nearly all of them from memory.

| Choice | Reason |
|---|---|
| 4 KiB blocks with a 9-byte fence each | 0.22% of the data. The old entry had 28 bytes. A fence holds 31 bits of hash, so equal prefixes only widen a read |
| A bit that says whether the next block starts with the same prefix | Without it, the last key of each block would need two blocks |
| Reads aligned to the device's sector, not to pages | 4,210 bytes per fetch, measured. Page alignment would read about 7 KB, and padding blocks to pages does not work with compression |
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

## Unflushed data

Records are still not indexed on append. A fence now starts the indexing of its slot on another thread, which replaces the
`PrepareFetches` request. A memtable's chunks grow with it, up to 16 MiB, so that a 2 GB tail has under 200 indexes and not 8,000.
`ListLargeKeys` samples a memtable that is not indexed. Under `game` at 100,000 ops/s, the successors' listings took 2% of a
storage node's CPU time. A key filter for `ReadLog` was not built: records carry checksums, so it would have to re-encode them, and
a leaderboard's own updates are most of its slot's log.
