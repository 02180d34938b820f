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

## Results are reserved before they are built

An independent test (model-run) ran ten workloads against `--total-memory 1GiB`. Besides the listed gaps it found two more: a transaction or script that grows its slot in small steps,
since a locked slot's growth is not counted, and tracked keys with long names, which took 1,968 MiB.

| Command, on a key of | Peak growth, MB |
|---|---|
| COPY: a list of 14 MB; a sorted set of 30; a hash of 58; a string of 60 | 34; 114; 238; 179 |
| RENAME of that hash; DUMP of it | 182; 181 |
| SORT of 4M elements in 14 MB; with STORE; 60,000 in 59 MB with STORE | 110; 140; 290 |
| ZUNION of 2M members in 61 MB; ZUNIONSTORE | 156; 237 |
| RESTORE of 4M elements in 8 MB; of a string of 60 MB | 268; 302 |

So a stored result is charged five times its sources, a returned one twice, and each element 40 bytes. That overestimates by up to a factor of two or three. RESTORE and the patterns of SORT cannot be
estimated. They get an allowance, stop before their first write if it is too small, and start over with twice as much.

The reservation comes out of the tables' peak, so eviction makes room for it, and only as far as `--total-memory` requires. The command waits with its slot locked, which also keeps
its sources resident. An earlier attempt had failed for lack of that eviction ([sort-limit-memory.md](fixes/sort-limit-memory.md)).

A large key cannot be reserved by its size in storage: building it took between one and three times its final size. A factor of three would refuse keys that fit. The load therefore
checks the resident size before each chunk, and gives up at 90% of the memory.

With these changes, the workloads other than tracking peaked at 235 to 717 MiB, and streams with millions of pending entries at 922.

## The overcommit permits reserve their memory

At 2 TB the peak of a node with 16 GiB was 8 GiB, and its `--max-memory` of 7.3 GB did not hold two shares of hot keys. A fifth of the memory was set aside for the one connection and the one script that may exceed their budgets.
Another fifth was the tables' own margin, from which large results already reserved.

| Option, for 16 GiB | `--max-memory` | Verdict |
|---|---|---|
| Writes wait from 110% on, and the clients' budget is halved | 8.8 GB | Not built. It lowers two limits, and still falls short |
| **A permit reserves from the tables' margin while it is held** | 9.3 GB | Chosen. Both permits fit beside full tables, so neither causes eviction. Only the headroom of writes shrinks meanwhile |
| The same with a smaller margin | Over 10 GB | Not built. A large request would then wait for eviction, and for freed pages to be released |

| Workload, in a cgroup of 1,024 MiB; one run each | Peak, MiB | Before |
|---|---|---|
| HGETALL of 16 hashes of 20 MB, and 360 stalled connections | 777 | 752 |
| HLEN of 4 hashes of 160 MB | 838 | 789 to 808 |
| 200 MB of followed keys, and their takeover under that load | 782 | Not run |

In a cgroup of 4,096 MiB, a node with full tables peaked at 3,090 MiB under requests of 127 MB, scripts of 44 MB, copies of 100 MB and the loss of its peer. No node of 16 GiB was run.

## All roles in cgroups

Each process had a cgroup (v1) of its own and default memory flags, on two to four cores of a busy machine. The tables were full. About 200 connections for each compute node sent large values, transactions, scripts,
KEYS, commands with large results and reads of evicted keys. As many more did not read their replies, or did not finish their requests. Each minute one node was killed and restarted.

| Run | Compute, peak of limit | Storage | Controllers | Killed by the kernel |
|---|---|---|---|---|
| Three compute nodes, 10 minutes | 778 of 1,024 MiB | 1,271 of 2,048 | 37 of 512 | None |
| One compute node, strings of 420 MB | 10,931 of 16,384 | 2,048 of 2,048 | | [All storage nodes](fixes/storage-copies-large-strings.md), during the set-up |
| After that fix: strings of 100 MiB, requests of 507 MB, 7 minutes | 12,368 of 16,384 | 3,236 of 3,548 | 32 of 512 | None |
| After that fix: three compute nodes, 30 minutes, 29 crashes | 800 of 1,024 | 1,367 of 2,048 | 35 of 512 | None |

The peaks are resident sizes. The load is a script outside the project; `memory_limit.rs` has a shorter one, for a compute node only.

## The estimate with a small `--max-memory`

200 writers of 120 KB exceed the estimate of 196 MiB for `--max-memory 50MB`. We guessed that a smaller default for the connections' budget would meet it. Four runs each:

| `--max-client-memory` | Peak, MiB |
|---|---|
| 128 MB, about the default | 305 to 319 |
| 32 MB | 237 to 245 |
| 8 MB | 205 to 226 |

Even 8 MB misses it, and would lower the limits of replies and scripts too, so the default stays. The estimate is for small requests, and `--total-memory` is the bound.

## Open

Socket buffers count only in cgroup v2, whose memory controller the test machine lacks. In these runs a node's client sockets held at most 37 MiB, sampled every 30 s.
