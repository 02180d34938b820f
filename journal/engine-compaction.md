# Runs, compaction and read cost

All figures are from `cargo run --release -p tercet-engine --example engine_benchmark`, unless stated, on a
32-core machine with a load average above 60. Elapsed times are upper bounds.

## Files span slots

A file per slot would cost 16,384 syncs per flush. With shared files, a checkpoint trigger per slot would leave
every file partly dead. So the trigger is global (estimated garbage against live data), and work sweeps over the slots
in order, which frees old files as it passes them. Liveness is derived from generations and LSN ranges rather than
stored, so the manifest is a list of IDs, and a job that raced with `FLUSHALL` or a snapshot needs no special case.

## Space budget

`disk_use_is_bounded_under_overwrites` (simulated disk, deterministic, scaled-down sizes, uniform overwrites of
256-byte values). Peak disk use, WAL included, over live keys and values:

| Run overhead | WAL retention | Peak | Run bytes written per log byte |
|---|---|---|---|
| 60% | runs / 4 | 2.20 | not recorded |
| 60% | runs / 8 | 1.99 | 2.63 |
| **50%** | **runs / 8** | **1.87** | **2.81** |
| 40% | runs / 8 | 1.75 | 3.12 |

The first row was the initial guess, expected to give 1.85. It overlooked that retention is a share of the runs,
garbage included, and that a step's output coexists with its input. Below about 1 GB per node, the WAL's fixed
150 to 290 MB alone breaks the 2x target.

Tail size alone misses deletes, which are smaller than what they remove. Each replacement therefore counts as one
average key, and large keys are counted exactly, from the run directory.

## A 2 GB tail in one slot

`WORKLOAD --checkpoint-min-tail-bytes 8000000000 --batch-size 2000`, after a reopen, cold page cache, 8 scan
threads, one run each, before the changes of the next section. No network and no table building.

| Workload | Records | First fetch | Later fetches, p50 / p99 | Scan | Scan CPU | Read / sent |
|---|---|---|---|---|---|---|
| `distinct` | 12.3M | 14 ms | 0.58 / 4.3 ms | 1.30 s | 3.30 s | 1,777 / 1,607 MB |
| `overwrites` | 12.3M | 21 ms | 0.25 / 3.2 ms | 0.26 s | 0.53 s | 377 / 107 MB |
| `sorted-set` | 26.7M | 4 ms (empty memtable) | 1.03 / 5.4 ms, one member | 0.75 s | 2.88 s | 526 / 215 MB |
| `list` | 17.8M | 103 ms | | 2.48 s | 1.71 s | 777 / 101 MB |

A list is folded by one thread. For `game` (700 MB of log), 8,192 slots were scanned in 0.10 s, and a fetch took
0.38 ms at p99.

## Changes

Three alternating runs of 390 MB, before and after. The changes were built together, but each affects a different figure.

| Change | Figure | Before | After |
|---|---|---|---|
| Touch 32 sorted effects ahead, so that cache misses overlap | `sorted-set` flush, ns per record | 847, 1,034, 1,054 | 409, 393, 372 |
| | `game` flush | 456, 664, 478 | 384, 476, 516 |
| Size a slot's buffer from its previous one | `game` append, ns per record | 767, 1,214, 728 | 549, 764, 915 |
| Report a large key from the directory, without sorting its unflushed members | `sorted-set` first fetch, ms | 1, 779, 646 | 49, 33, 54 |

Both `game` rows are within the noise. The 1 ms run presumably had just flushed.

## Not done

- Filters hold key hashes only, so fetching one member reads two blocks of every section that has the key.
- Blocks that LZ4 cannot shrink make it back off exponentially. The gain was not measured.
