# The default of `--max-memory` follows from the peak

## Problem

The default was 70% of the memory, and the documented peak 175% of that, plus one request of 1 GiB, one script and the largest key.
In a cgroup of 1 GiB, the kernel killed a node with default flags under the load of `fault_scenarios/memory_limit.rs`.

## Options

| Option | Outcome |
|---|---|
| Keep 70%, and lower the limit of the tables by what else is resident | Not built. Eviction frees blocks and rarely pages, so the measured overhead grows as keys are evicted, and the cache would empty itself |
| Count buffers and scripts as part of `--max-memory` | Not built. They grow faster than eviction returns pages, so the peak stays the same |
| Only lower the default | Not enough: one request or script could be larger than a small node |
| **Divide the memory once, and bound one request, reply and script by a share of it** | Chosen |

The cost is cache: 43% of 16 GiB instead of 70%, and 49% of 96 GiB. An explicit `--max-memory` is kept.

## Measurements

Peak usage of a cgroup (v1) of 1,024 MiB, dev profile, on a busy machine. All workloads include writers of 120 kB and 24 MB, scripts of 2 and 8 MB,
a request of 300 MB and a script of 120 MB.

| Workload | Before | With the division | With the three changes below |
|---|---|---|---|
| HGETALL of 16 hashes of 20 MB, and 360 stalled connections | killed | 746, 790, 792 | 752 |
| HLEN of 4 hashes of 160 MB | killed | killed in 2 of 2 runs | 793, 808, 789 |
| Scripts that write their heaps | not run | 949 | 761 |

## What failed

The division already let eviction make room for keys that are loading, and the second workload still killed the node.

1. Hashes in constant use are evicted only above 120%, which ignored the loading key. Counting it gave a run that survived, at the very limit.
2. The resident size was then up to 450 MB above the allocated size, because freed pages were purged every 100 ms. Above 60% of the memory that is now 10 ms.
3. An evicted key is deallocated in the background. A load therefore waits, for up to 2 s, until the resident size leaves room for it.

The last two were not measured separately.

## Open

Socket buffers count only in cgroup v2, whose memory controller the test machine lacks. `TCP_NOTSENT_LOWAT` would bound the unsent bytes of each
connection; it was not tried. Commands that copy a key are not bounded, because the cost estimate measures time, and would refuse commands that need no memory.
