# Committed versions of a key

**Problem.** Reads must return the committed version without waiting, while later writes execute on
uncommitted state. On a busy leaderboard some write is always uncommitted.

**Options.**

1. Stage writes beside the committed value and apply them at commit. Every write command would have
   to work on an overlay, and each write would look up its key and member twice. Not built.
2. Copy-on-write structures. A ZINCRBY would copy about 4 KB of tree path and a segment of the
   member index, and parent links would be impossible. Not built.
3. **Write in place and keep undo records.** Only reads see an overlay, and handlers see neither.
   A replaced entry is its own pre-image, a packed value is copied, and a large collection records
   the old state of each changed member.

A committed rank is the latest rank plus, for each undo record, [old element is before] minus [new
element is before]. Successive changes to one member cancel, so this needs no deduplication.

**Cost on 5M members** (`cargo bench -p tercet-data --bench structures -- sorted-set`, CPU ns, one
concurrent run of both versions on a loaded machine):

| Uncommitted writes | 0 | 30 | 500 |
|---|---|---|---|
| ZREVRANGE 0 99, sorting all changes (commit daa2e00) | 503 | 4,467 | 49,581 |
| ZREVRANGE 0 99, sorting only the changes near the range | 402 | 1,372 | 9,587 |
| ZRANK | 947 | 1,236 | 4,165 |

Callgrind then showed 28% of a ZRANK with 30 uncommitted writes in passes that searched the undo log
for pre-images and deadlines. Counting those records reduced it from 4,811 to 3,553 instructions, of
which about 130 came from inlining in the same commit.

The cost is linear, so past 512 undo records of one key a read waits for the commit instead. Changes
in the middle of a large list, overwrites inside a large string and changes to a large stream have no
undo record either. The last two would need handlers to read through a view type instead of a slice
or a `&Stream`.

## Against blocking reads

The blocking variant is commit a81ecfd with `uses_committed_view` forced to false in `execution/mod.rs`, so that
each read waits for the commit of the state that it saw. One compute node served `game` at 50,000 operations per
second on 500 connections, with 1 ms between zones, pinned threads and storage on tmpfs. Read p50/p99 in ms, in
three alternating runs of 5 s:

| | Run 1 | Run 2 | Run 3 | Compute cores |
|---|---|---|---|---|
| Committed versions | 0.08/0.39 | 0.10/0.48 | 0.07/0.21 | 1.47 to 1.59 |
| Blocking | 0.09/2.16 | 0.10/1.51 | 0.14/3.71 | 1.52 to 1.63 |
| Committed versions with `--read-mode quorum` | 2.4/13 | 2.9/13 | 2.3/10 | 1.96 to 2.15 |

Blocking turns read p99 into the commit latency, 1.4 ms at the median here and more on a disk, so it cannot meet the
0.5 ms target. It saves no CPU time, although this variant still kept the undo records.

A quorum read waits for the renewal in flight and then for its own, which is 1.5 round trips on average. Parking
every read also saturates the two event loops at this rate.
