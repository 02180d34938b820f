# The first second after a takeover

**Problem.** Recovery met its targets on a quiet machine, but other slots' read p99 was 5.8 ms in the 5 s after a zone loss, against a
target of 1 ms. With 15 to 18% steal, a crash took 1.55 s and had collateral.

## Where the delay is

Other slots' read p99 in ms, by second, in three zone losses at 200,000 ops/s with at most 0.2% steal:

| Before | The fault's second | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| 0.2 | 40 | 0.4 | 0.3 | 0.3 | 0.3 |
| 0.3 | 48 | 3.1 | 0.3 | 0.2 | 0.3 |
| 0.2 | 6.9 | 0.3 | 0.2 | 0.2 | 0.3 |

From the actual send, it was 0.42 ms over the whole run. So reads wait in the client for a connection, and only while the backlog drains.
A profile of half that cluster, cut into 100 ms intervals, in percent of a core:

| From the last slot served | Each event loop | Fetch threads | Loaders | Scan and listing threads | Disk reads a second |
|---|---|---|---|---|---|
| Before the fault | 60 | 0 | 0 | 0 | 0 |
| 0 to 0.2 s | 87 to 99 | 126 | 22 | 53 | 44,000, then 26,000 |
| 0.3 to 0.5 s | 77 to 87 | 98 | 30 | 12 | 11,000 |
| 1.1 s, when loading is fastest | 80 to 85 | 41 | 310 | 143 | 6,000 |
| Resident | 70 to 80 | 28 | 0 | 0 | 1,700 |

The survivors' own new load takes three quarters of their event loops, and 250 ms of the lost nodes' requests must fit into the rest. Over half
of a loop's time is in the kernel, mostly TCP, and no function of ours has more than 2%. Slot locks and accepting connections do not
show in the profile.

**Wrong guess: loading.** It reaches three cores a second later, when p99 is already back at 0.3 ms. Loaders that yield to the event loops
would therefore not touch the bad second. With loading limited to 1 MB/s that second still had 0.5, 4.0 and 16 ms (another seed, and 3 to 4% steal in the last two).
Delaying all scans by 3 s gave 13 to 30 ms in that second, against 0.4 to 20, in four rounds each beside other load: no sign of a gain.

## What was kept

| Change | Gain by itself |
|---|---|
| The lifecycle and scheduler index slots in an array. B-tree searches were over half of a claim's CPU time | From `Assign` to the claim of 2,731 slots: 26 to 41 ms before, 8 to 12 after, in three rounds each on a busy machine |
| A replica whose lease renewal is unanswered counts as slow. It used to look fast until it was marked down, and a third of the scans waited 1 s for it | A small data set was resident 0.46 to 0.48 s after a zone loss, against 1.4 to 1.6 (two runs each) |
| Owned slots that are loading are not polled | Main thread, with 16,384 slots loading: 14 ms of CPU time a second, against 61 |

## Hot keys on the successor

A successor that follows *all* keys bounds what the hottest ones could gain. A crash at 250,000 ops/s with `--cpu-contention 15`, one seed:

| Successor holds | Recovery, s | Collateral, s | Other slots' read p99 in the fault's second, ms (3.4 before it) |
|---|---|---|---|
| Large keys | 0.30, 0.40, 0.45 | 0, 0.05, 0.20 | 27, 29, 56 |
| All keys | 0.25, 0.30, 0.80\* | 0, 0, 0.50\* | 6.4, 3.2, 14\* |

\* With 11% real steal on top.

So misses are what turns the backlog into a queue, and a warm successor removes it. But any hot small key means following every slot's log:

| | Large keys | All keys |
|---|---|---|
| CPU µs per operation, depth 16, three alternating runs on a busy machine | 17.8, 17.4, 19.8 | 19.0, 19.7, 21.0 |
| Cores at depth 1 and 250,000 ops/s, with the contention | 8.9 | 9.0 |
| Idle compute node, percent of a core (limit 2) | 1.25 | 3.8 |

And a part of the keys buys only a part of the gain. Share of one group's first 21,600 player requests that miss, by sampling the distribution:

| Resident at the takeover | 2M players, Zipf 0.99 | 70M players, Zipf 0.7 |
|---|---|---|
| Nothing | 44% | 96% |
| 4,000 recently used keys, which is what the 200 ms wait for the old lease could fetch | 40% | 95% |
| The hottest 1% of the players | 34% | 75% |
| The hottest 10% | 18% | 50% |

**Rejected.** It would cost 6 to 13% more CPU time under pipelining, a tenth of the memory and three times the idle CPU time, always, to halve the misses in one second
of a failure. The owner would also have to publish its hot keys. Prefetching during the lease wait gains almost nothing, because a key misses
only once anyway, and a silent failure has no such wait. Scans already start in that wait, at the pacer's floor.

## Four groups

Two successors in each other zone give each 1.25 times its load after a crash, in place of 1.5. It was built, and moved four ranges to four nodes.
Its three rounds met 33 to 51% real steal and were late before the fault, so **it has no valid figure**. It was not kept: a zone loss
still gives 1.5 times and is the worst case, each node needs twice the storage connections, and clients were tested with two groups.

The three designs are in "Try full successors, delayed scans and four groups".

## Emulated steal

`--cpu-contention` runs a thread at the highest priority on each core, in bursts of up to 2 ms. At 15% it is milder than real steal of the same share:
recovery was 0.30 to 0.45 s, where 18% of real steal gave 1.65. Presumably a hypervisor's pauses are longer, and also hit the threads that emulate the disk.

## Result

`tercet-bench suite recovery --systems tercet --cases CASE`, five runs each unless stated, as the median (worst). Times are seconds, and steps are from the fault.
No run had a `TRYAGAIN`, or a failure on other slots.

| Case, and time after the fault | Steal, % | Recovery | First answer | Collateral | Other slots' read p99, ms | Elected, assigned, claiming, served |
|---|---|---|---|---|---|---|
| `crash`, 5 s | 0.3 (0.6) | 0.25 (0.30) | 0.44 (0.49) | 0 | 0.55 (0.91) | none, 0.01, 0.01, 0.23 |
| `size-1GB`, 5 s, three runs | 0.1 | 0.25 (0.25) | 0.44 (0.46) | 0 | 0.50 (2.2) | none, 0.01, 0.02, 0.22 |
| `size-8GB`, likewise | 0.2 | 0.25 (0.30) | 0.40 (0.41) | 0 | 0.34 (0.37) | none, 0.01, 0.01, 0.24 |
| `size-33GB`, likewise | 0.1 (0.3) | 0.25 (0.30) | 0.26 (0.40) | 0 | 0.31 (0.77) | none, 0.01, 0.01, 0.23 |
| `silent-machine`, 5 s | 0.1 (0.5) | 0.30 (0.30) | 0.48 (0.48) | 0 | 0.60 (0.76) | none, 0.24, 0.24, 0.26 |
| `silent-zone`, 60 s, one run | 0.1 | 0.45 | 0.50 | 0.10 | 0.34 | 0.25, 0.25, 0.26, 0.28 |
| `silent-zone`, 5 s | 0 (0.1) | 0.40 (0.55) | 0.46 (0.50) | 0 (0.20) | 16 (45) | 0.24, 0.26, 0.27, 0.28 |
| `silent-zone`, 30 s | 5.4 (19) | 0.60 (1.15) | 0.53 (0.60) | 0.25 (0.70) | 12 (78) | 0.23, 0.33, 0.33, 0.35 |
| `board-owner`, 3 s | 1.2 (28) | 0.30 (1.05) | 0.48 (0.51) | 0 (0.70) | 1.1 (67) | none, 0.01, 0.01, 0.24 |

The workload does not read the data that the `size` cases add.

**The zone loss misses 1 ms** over 5 s. It meets it over 60 s only by dilution: the fault's second had 37 ms. The five short quiet rounds had 0.24 to 45 ms, and two had collateral. The limit is the event loops'
CPU time while the backlog drains. The rounds share a seed, and the leader's zone changes between them, so the share of hot keys that it holds probably decides.

In one quiet round, and in at least three with steal, the last `Assign` came about 0.1 s after the election. That was not explained. Six rounds at a light load did not show it.
