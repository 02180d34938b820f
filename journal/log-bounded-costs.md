# What long commands and a catch-up cost other requests

The targets: during any command, other slots have no error, a read p99 under 1 ms and a write p99 under 10 ms. During a catch-up, the write p99 is within 1.5 times the healthy one. A key under
10 MB is readable within 0.2 s of its slot. All runs use `crates/tercet-log/benchmark.sh` on one machine with 32 cores, where all three replicas share one disk.

## Mistakes in the measurement

- Percentiles over 15 s hid a command of 3 s. Each command is now repeated for the whole measurement.
- Reads shared their connections with writes, so a slow disk showed as slow reads.
- The small load went to another node than the large keys. A trace of the owner's event loops showed them asleep.
- It also used one slot, since `--tag-slots` is a list. The figures below have that flaw unless they say otherwise.
- A gap that was written at once outran the peers' WAL retention, which starts when the node is recorded as down. So "records" were snapshots.
- A client that buffered a 200 MB line gave a read p99 of 17 ms, and 0.6 to 0.9 ms without.

## Long commands

Keys of 10M elements or 200 MB, beside 16,000 reads and 4,000 writes per second on the same node. The p99 in ms, of one run on an idle machine and one on a machine with 16% other load. No request failed.

| Command | Reads | Writes |
|---|---|---|
| None | 0.32, 0.18 | 1.7, 1.0 |
| ZRANGE, HGETALL, SINTER, LREM, SORT, DUMP, BITCOUNT, GET in Lua: the worst | 0.68, 0.67 | 4.4, 4.2 |
| GET | 0.62; 0.62 to 0.70 in six other runs | 2.1 |
| LRANGE of 1M elements in Lua | 1.8 with 6% steal, 0.76 | 5.8, 4.3 |
| RENAME | 1.2, 0.29 | 24, 2.2 |
| COPY | 2.1, 0.18 | 5.9, 12 |
| SUNIONSTORE | 1.2, 0.26 | 7.8, 2.8 |
| ZREMRANGEBYRANK of 2M | 3.0, 0.20 | 5.0, 1.4 |
| SPOP of 2M | 1.9, 0.15 | 21, 5.0 |
| LTRIM and DEL | 1.9, 0.36 | 34, 7.5 |

Reading commands meet the target. Writing ones missed it in one run of the two, and COPY in both.

- **Writes.** A scheduler trace of the append thread during RENAME shows it waiting for its direct write, up to 32 ms, and for nothing in the process. The limit is the disk, which here takes three copies of each
  large record and their flushes. Each case also inherits the compaction of the one before.
- **Reads.** During SUNIONSTORE, SPOP and LTRIM, the same trace shows no event loop running for over 2.5 ms at a time, and a trace of its system calls no lock wait over 1.4 ms. In earlier runs on the idle machine,
  *other nodes'* reads had a p99 of 1.1 to 2.4 ms during these commands. So the likely cause is the virtual machine, under fresh memory and disk traffic. That is not proven.
- Sending a large reply in turns of 64 KiB instead of 256 KiB lowered the read p99 beside GET from 0.62–0.70 to 0.39–0.49 ms (six runs each), and the large replies' rate by 8%. It was not kept.

## Catch-up

The write p99 in ms, with a gap of 1 GB unless stated.

| Case | Healthy | Replica paused | Copying | Ratio |
|---|---|---|---|---|
| Snapshots, 2 GB | 1.7 | 4.8 | 1.9 | 1.1 |
| Snapshots | 1.6 | 4.4 | 2.9 | 1.9 |
| Records, the receiver on tmpfs | 1.7 | 4.3 | 3.4 | 2.1 |
| Records, another machine | 1.0 | 1.5 | 4.0 | 3.8 |
| Records, with 11% steal | 1.5 | 10 | 10 | 7 |
| Records, all slots, idle machine | 1.7 | 2.3 | 4.6 | 2.8 |
| Records, all slots, another machine, 100 MB/s achieved | 1.06 | 1.55 | 3.3 | 3.1 |
| The same with `--catch-up-rate 32MB` | 0.93 | 1.8 | 1.3 | 1.4 |

The target is met at 32 MB/s and missed at the default rate. The default stays, since a third of the rate triples the time with only two complete replicas. There are two reasons for the miss.

1. A replica that is merely paused already costs about 1.5 times or more, without any copy. A healthy commit takes the second fastest of three disks, which hides each one's tail. Until the replica
   has caught up, it takes the slower of two. So the target leaves almost nothing for the copy itself.
2. A block trace shows the receiver moving five times the gap: WAL, flush, a compaction's reads and writes, and discards. On one machine that is the sources' disk too. A snapshot is written once.

The trace also showed reads of up to 1 MB on the sources, because one read without a WAL write in between counted as an idle node. They now stay at 128 KiB unless 64 reads meet no write. All rows of records have
that change; its own gain was not measured.

A permanent witness would restore the third disk during a catch-up, and so remove the first reason. It was not built: the loss of its partner would then block claims (`log-witnesses.md`).

## Replay

Keys of 4 to 8 MB of all six types, after 400,000 changes each or 4,000 LREM and RPUSH pairs, were readable at most 2 ms after their slot when the owner was killed (two runs on the idle machine). Successors
follow keys of that size, so this is the usual path of a takeover.

With `TERCET_MAX_MEMORY=90MB` and `200MB`, the successor's budget does not hold them, and all six load at once right after their histories were written. The list, hash, sorted set and stream then took
at most 0.18 s. The set took 0.35 and 0.47 s and the string 0.33 and 0.43 s, which misses the target. That was not profiled.
