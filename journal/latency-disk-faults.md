# Catching up after a stalled disk

**Problem.** With one zone's disks stalled for 60 s, commits continue on the other two. But when the stall ended,
write p99 rose from about 3.7 ms to 10, 11 and 7.7 ms for three seconds, and p50 from 1.6 to 4.0 ms (one compute node
at 55,000 operations per second). The peer that supplies the missing records is one of the two disks that every
commit needs. It read its retained WAL in 8 MiB requests, first backward to find the starting record and then
forward. Each WAL write is padded to 4 KiB, so the WAL is several times larger than its records.

## Changes

| Change | Reason |
|---|---|
| Each flush records the slots' last LSNs and its WAL positions | The backward search covers one flush interval instead of the whole gap |
| The WAL is read in 128 KiB requests, as it is consumed | A WAL write waits behind one small read, and the receiver's pace reaches the disk |
| A gap is copied at three times the write rate plus 8 MB/s, rising by 2 MB/s each second | A fixed rate is either too slow for heavy writes or needlessly fast for light ones |
| The pause after a slow WAL write is capped by the rate that compaction needs | With 128 KiB requests, whole pauses would allow only 13 MB/s at saturation |

Summarizing segments in the background during the stall was not built: it would add reads while only two disks
work. The changes were made together, and their gains were not measured separately.

Write p99 per second after the stall, on the reference cluster with 0.1% steal (commit 07877aa): 11, 6.7, 5.2, 4.7,
3.5, 3.5, 3.0 ms, beside about 3.3 during the stall. The cluster's RSS peaked at 4.47 GB during the stall and 4.79 GB
after it. That is six times the load of the first run on the same kind of disk, so the two are not comparable, and a
transient remains. In this test all six nodes share the disk, including the one that writes the copied records.

## A second failure: missed

If a node of another zone dies just after the stall, its slots cannot commit until the gap is closed, because logs
have no holes. The rate limits end once that node is recorded as down.

| Run | Writes per second and replica | Steal | Writes resumed after |
|---|---|---|---|
| One compute node, three storage nodes | 10,000 | 2% | about 2.5 s |
| Reference cluster, commit 935e21d | 30,000 | 2.8 cores in that phase | about 13 s; the limit is 10 s |

The second run was not profiled or repeated, and the case was never run before these changes, so **they may have
caused the miss**. Even an urgent copy is a serial chain of small steps:

- The peer reads an estimated 700 MB of WAL in 5,500 sequential requests, where it used to make about 180. At the
  1 to 2 ms per request that steal causes, that alone is 5 to 11 s.
- The receiver waits for one WAL batch per 256 KiB response: about 900 synchronous writes, on a loop device.
- Both ends run at low priority, and the benchmark's proxy moves 32 KiB per turn.

The first of these was tried in 4e4b8e3, which read whole segments while the source had a down peer. Writes resumed
after about 12.5 s with it (8% steal, no LTO) and 9 s without it (6% steal), one run each with 500,000 players. That
shows no gain, so it was removed.

Next steps, in order: profile the copy; let an urgent copy
queue several MiB per batch; then, since the time still grows with the stall, let a replica rejoin after a hole of
committed records.
