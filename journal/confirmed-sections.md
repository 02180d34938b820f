# A peer confirms what a flush or compaction has written

**Problem.** [A miss cost one disk read](one-read-misses.md) because a slot stayed confirmed through its rewrites. A fault that repeated in both computations of a rewrite, or a changed bit
in a list of sections, was then [served](fixes/rewritten-section-served-alone.md). A second replica for every read had caught both, at twice the disk reads of a cold takeover.

## Options

| Option | Requests per miss | Background reads | Verdict |
|---|---|---|---|
| Trust a rewrite | 1.02, measured | None | The bug |
| A second replica for every read | 2.02, measured earlier | None | Safe, but it halves what a takeover can load |
| Each flush makes its slots unconfirmed | Not built | All data twice for each flush | A large node would almost never be confirmed |
| A peer recomputes the section from its WAL | Not built | The log | The same code with the same cut repeats the same bug, and a merge has no log |
| A checksum of each block in memory | Not built | None | It would pass the test, and miss any fault before the checksum |
| **Only the keys of new sections are unconfirmed** | 1.02 to 2.03, below | Below | Chosen |

## Design

Each section has the LSN at which a comparison of its slot has confirmed it. A read is unconfirmed if the filter of a section without such an LSN may have its key. A record in memory can hide a
wrong value from a comparison, so reads at an earlier LSN stay unconfirmed too. Nothing is stored, and no message changes.

A rewrite that loses a key also leaves it out of the filter, and the read would return an older value. So a third pass lists the inputs' keys without the reducer, and looks each up in the new filter.
If one is missing, the section counts for every key. The list of sections, each directory entry and each large key have checksums in memory, and a mismatch makes the read unconfirmed.

Slots are compared in batches of 4 MiB, once a quarter of a batch is unconfirmed. Two replicas read it, so comparisons need at most 8 bytes for each byte that was written, before readahead.
[Shared comparisons](shared-comparisons.md) have since halved that. Another 32 MiB in each round lets an idle node finish. A scan of several targets asks a peer only for the unconfirmed ones.

## Results

One compute node of 64 MiB and three storage nodes, with 1M keys of 300 bytes (380 MB of runs on each), memtables of 16 MiB and uniform keys. One run each of development builds, on a machine
with a load average of 60 to 150. A request is one disk read, unless the key is in memory. Bytes are totals of the three nodes.

| Phase | Requests per miss: before | After | Run bytes read: before | After |
|---|---|---|---|---|
| Just after the load | 1.03 | 2.03 | | |
| The next 100 s, idle | | | 0.2 GB | 19.5 GB |
| Reads only | 1.02 | 1.02 | | |
| 3,000 SETs per second, for 120 s | | | 10.3 GB | 15.8 GB |
| The same with 500 GETs per second | 1.02 | 1.62 | 5.5 GB | 15.7 GB |

The bytes during writes include the compute node's own scans. That phase overwrites 30% of the keys, which is a hard case: a node whose writes are a small part of its data has fewer unconfirmed keys.
But recently written keys are often the hot ones, and those need two replicas. The compute node predicts from a replica's last answer whether to ask two, so a mix of both kinds also wastes requests.
Two of the last phase's 420,000 requests got an error, whose text was not kept; an earlier run of this design had 1.48 requests per miss and no error.
The time of a cold takeover and the CPU time of the third pass were not measured.

**Wrong guesses.** The first comparison of 1.15 GB should read 2.3 GB, and read 26.5. I blamed scattered slots and changes of peers, but with dense batches and no early hedges it read 29.6. A trace of the reads showed the cause:
compaction can copy all sections of a slot into one run, and each of their cursors reads 128 KiB ahead into a buffer of its own. These sections have 1 KB. Selecting the buffer that holds the section gave 19.5 GB.
Cursors of one run still do not share their readahead, and that affects every scan of such a run.
