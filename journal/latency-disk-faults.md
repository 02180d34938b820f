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

## A second failure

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

## Profile of the urgent copy

The *small* case builds a gap of 1.8M records (255 MB) in 12 s on 12 cores:

```sh
tercet-bench compare --systems tercet --compute-nodes 3 --compute-threads 1 --storage-nodes 3 --rate 150000 \
    --pipeline 8 --connections 300 --zone-round-trip 1ms --threads 2 --pin-threads --keys 2000000 --value-size 80 \
    --command 'SET key:<key> <random> => OK' --warmup 1s --duration 21s --progress \
    --fault stall-disk:zone-a@1s+12s --fault kill:storage-1@13100ms
```

The report's `outage` is too short here, because its probes are reads, which succeed. The mean write outage is
`failed` divided by the rate, plus the 250 ms timeout. Metrics and thread CPU times were sampled every 250 or 500 ms.

**Roofline.** The disk read 550 MB/s in requests of 128 KiB and 650 to 810 MB/s in 2 MiB. Synchronous writes to
the receiver's loop device reached 147 MB/s at 1 MiB and 351 MB/s at 8 MiB (`dd`, one run). So 255 MB need about 1 s.

| Finding | Change |
|---|---|
| Held records reached 64 MiB, and their slots were detached. A detached slot ignores copied records, so 1,636 slots needed a second pass | Committed held records are discarded, and copied instead |
| The copy was paced until the controller recorded the death, after 2 s | A record that stays uncommitted makes it urgent |
| The WAL interleaves slots, so each record cost the receiver several cache misses and a commit entry | The source sorts 16 MiB at a time by slot. Held records share one buffer. The copy thread fell from about 1.1 to 0.35 µs per record |
| A batch was synced once per MiB | A frame may fill its segment |
| Owners reconnected to the stalled replica and filled each connection. Reading that took 0.7 to 1.3 s | Owners wait for a greeting from the append thread |
| The receiver compacted at 90 MB/s during the copy, since the stall had looked like idleness | An urgent copy suspends compaction. A stall resets the flush timer (not measured) |
| At nice 15 a copy starved on a saturated core | Copies have a runtime of normal priority; their rate limit protects commits |

The steps were cumulative, and had one or two runs each beside compilers, so differences below 1 s are noise:

| Step | Writes resumed after, s |
|---|---|
| Before | over 9 |
| Discarding, local urgency, normal priority, 8 MiB per batch, larger reads of an idle WAL | 4.1, 3.1 |
| Sorting and one buffer: no gain yet, since the syncs became the limit | 3.6 |
| Large frames, and discarding from 16 MiB | 2.7 |
| Greeting and suspension | 1.4 |

Three alternating runs of 8301129 and d6084a2 then gave mean write outages of **5.7, 5.9 and 6.6 s against 1.5, 2.4 and
1.7 s**. The last slot had caught up after 7.8, 8.3 and 8.5 s against 1.6, 2.6 and 2.1 s. The reference cluster at peak
load, on 24 cores, took **3.2 s** for a gap of 245 MB (one run).

## Larger gaps

With `--rate 60000 --value-size 1000 --keys 1000000000`:

| Stall | Method | Result |
|---|---|---|
| 25 s, 1.6 GB | Log | 20 s: 80 MB/s once flushes set the pace. Nearly all slots resume at the end |
| 38 s, more than the retained WAL | Snapshots of 2.4 GB | 10,240 of 16,384 slots after 22 s: 70 MB/s, 512 slots at a time |

No copy thread used over a quarter of a core. The probable limit is the loop device's page cache: this machine's host
reclaims free memory, and touching it again takes 10 ms per 2 MiB, or 200 MB/s for the WAL and the runs together.

The first snapshot run **never made progress**. The source read its 2 GB of WAL before it reported `TooOld`, which took
longer than the receiver's 5 s timeout, and so the request was repeated forever. `TooOld` now follows the index search,
and a pass sends an empty item per 128 MiB.

## Not done

- The time still grows with the gap, and beyond the retained WAL with the node's data. Only rejoining after a hole of
  committed records would bound it.
- A slot that changes its owner during a pass needs a second one.
- Write p99 during a paced catch-up was not measured again, because it was 12 to 16 ms even when healthy while other
  work ran on the machine. One cause of the transient is fixed: the backlog of a stall counted as the write rate, so the
  copy started at 76 MB/s. It now starts at 15 MB/s or less.
