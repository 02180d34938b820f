# One reader of the log

**Problem.** Backup and export each polled the log, export every 200 ms, with new connections and a probe of every slot each time. A change feed needs a lag under
100 ms at 300,000 writes per second. Storage kept as little as 128 MiB of log, whoever was reading, and an export that fell behind copied its slots again.

## How a storage node finds new commits

| Option | Verdict |
|---|---|
| Wake on a commit, and call `read_log` for the changed slots | Not built. By reading: each changed slot takes its group's lock, applies the queued writes, copies up to 16 KiB of memtable and seals hot slots into small chunks, which every fetch then searches |
| **Share each batch of the WAL writer with the followers** | One allocation and a reference count for each record on the append thread, only while there is a follower. The follower keeps the uncommitted records itself, and calls `read_log` only for what it has not seen appended |

The first version of the model test expected no `TooOld` with unlimited retention. It can occur: a flushed record whose slot has had a truncation is identified by its epoch, and the
history may have been pruned. The reader treats that like any expired record.

## Failures

A stream cannot tell an idle replica from one that lags or is cut off from the owner, so a quorum is still probed, twice a second. Instead of a second set of rules for streams, any
anomaly returns all slots to a round. The cost is that a slot without an owner, or without a quorum, raises the other slots' lag to about 1 s.

## Named positions

| Option | Verdict |
|---|---|
| The LSNs of all slots in the controllers | About 50 kB to every node with each report. The reader needs them beside its output anyway |
| The LSNs sent to each storage node | Lost in a rolling restart, unless the engine's formats change |
| **A counter in the controllers** | 16 bytes. Each node notes its WAL position at each advance, and a restarted node retains all it has. It retains 20 to 30 s more than needed |

## The fallback

Format 2 had neither the epochs of records nor a way to find an LSN without reading a snapshot. Format 3 adds the epoch to each record, and every slot's LSN to the manifests of snapshots and
to one manifest for each GiB. An index in every manifest would cost at least 16 kB every 2 s on an idle cluster.

## Measurements

Release build, reference cluster, `SET` of 100 bytes to 200,000 keys at 300,000 per second in pipelines of 16. The machine had a load average of about 55 on 32 cores from other work.

| Run | Records per second | Lag in ms: median, p99, maximum | Follower's CPU time in 8 s | Write p99 in ms: alone, followed | Storage CPU time in s: alone, followed |
|---|---|---|---|---|---|
| 1 | 206,000 | 19, 42, 76 | 1.2 s | 811, 2,933 | 14.7, 14.3 |
| 2 | 292,000 | 16, 35, 60 | 1.5 s | 281, 741 | 12.5, 14.2 |

The cluster could not hold the rate on that machine, with or without a follower. The followed runs were the slower ones both times, so **the effect on the servers' p99 is not
measured yet**, and may not be zero. `crates/tercet-reader/benchmark.sh` does that on a quiet machine.

An export that applied every batch at once took 26 µs of its own CPU time and 27 µs of Valkey's for each record, against 12 and 13 µs with polling (`game` at 60,000 operations per second, one run each), because
each slot of a batch is one script call. With at most five batches a second, at 30,000 operations per second, it takes 12 to 14 and 14 to 16 µs, against 18 and 15 µs (two alternating runs). The lag that it prints is now
up to 0.7 s instead of 0.3 s, because only a probe confirms it.
