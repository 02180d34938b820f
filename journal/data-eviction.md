# Eviction without names

**Problem.** An evicted key kept its name, type and deadline: 58 B with a 20 B key. Names had to fit in memory, and small values
could not be evicted. Two faults had the same cause. The entry had no field deadlines, so a hash whose fields expired was listed
for ever, and such entries filled the memory. And values over 1 MiB were evicted only after 32 rounds without progress, which
never came while small keys were read, so every write got `OOM`.

## What an evicted key leaves

Only the last option was built.

| Option | Bytes | Consequence |
|---|---|---|
| Nothing | 0 | Every absent key needs a fetch. DBSIZE reads the whole slot. Expiry must rescan storage all the time, since sessions always expire |
| A Bloom filter | 1 to 2 | No deletion, count or deadline |
| The 64-bit hash, trusted as an identity | 8, and a deadline | A collision gives a wrong count, or expires the wrong key |
| 32 bits and a 24-bit deadline | 7 | Up to 8.75 B in the allocator's size classes |
| **28 bits and a 20-bit deadline, in sorted chunks** | 6, and under 8 with all overhead | A match only causes a read. With 300,000 keys in a slot, 0.1% of absent keys match; with 14M, 5% |

A fingerprint never answers a question about one key. It says how many keys have a prefix, and when one of them may expire. The deadline is
relative to its chunk: seconds for three days, then units of 256 s. It is always rounded down, so an error costs only an early read.

**Writes without a fetch.** A plain SET of a matching key cannot tell whether it replaces that key or collides with it. Fetching first
would delay the write, and needs every command to declare the keys that it overwrites. So the fingerprint becomes *unverified*, which means due
now, and the expiry task reads the names with that prefix. A follower and a rollback use the same state. Verifying only for DBSIZE was rejected:
the old deadline would cause the same read later, and INFO would drift.

**Late scans.** A known key could never become unknown, so a scan could overlap anything. Now a key can be written, committed and forgotten
while a scan with its old value is in flight. Rejecting scans older than the last eviction would starve them under load. A scan instead takes
a ticket for its range, and eviction keeps names there until the ticket is dropped. The same rule lets tombstones be evicted.

**A trap.** A deleted key has no tombstone if nothing matches it. Evicting a colliding key then makes it unknown, and storage still has it until the
delete commits. So an uncommitted key protects its whole prefix. The property test uses only keys that collide in pairs.

**Two costs that only a load test showed.** Installing a segment sizes the index from its key density. One key in a range of one prefix
looks like 268M keys, so each verification allocated over a megabyte, and the node evicted everything else. And a range read cost one disk read
in each of up to 40 sections, so storage's filters now use the same 28 bits as a fingerprint.

**Large values** keep their name if it is under 1/256 of their size, because storage reads a value to supply its name.

## Which keys to evict

Miss rates in a simulation of the policy alone: 2M keys of equal size, memory for a quarter, the last 30M of 60M requests.

| Policy | Zipf 0.7 | 0.99 | 1.2 |
|---|---|---|---|
| CLOCK, one bit, set by the first access (before) | 45.8% | 14.0% | 2.43% |
| **One bit, set by the second access** | 42.7% | 12.6% | 2.17% |
| Two bits, counting from the first access | 44.1% | 13.2% | 2.28% |
| Two bits, from the second | 41.0% | 12.0% | 2.14% |
| Four bits, from the second | 40.4% | 11.9% | 2.14% |
| The most popular keys, known in advance | 34.4% | 9.8% | 1.65% |

The second row is free: an entry without an access time has not been used. It also keeps a bulk write from displacing the working set.
A second bit would save another 5% of the misses, but the entry's header has none left.

Large values follow the same rule as small ones now. At 120% of the limit, eviction first ignored the bit at once. But loading one leaderboard of 230 MB takes a full node of 645 MB there,
and the pass then evicts keys in use, possibly that leaderboard. In a test with 10 MB and one value of 7 MB, 25 to 28 of 1,000 keys in use were lost; now none is. The bit is ignored only
after two ordinary passes have left the memory exhausted, and `OOM` needs a third. A round's share of a slot was also rounded up, so a slot's only key aged 16 times as fast as others.

## Under load

`game` with 300,000 players at 30,000 ops/s, on one compute node with memory for about a quarter of the data: 12% of the operations fetch a key, and 0.6% cause
a read of names. With 15M players on six nodes, all processes together had 6.1 GB of RSS and no page cache. That run's machine had 43% steal, and it could not
sustain 300,000 ops/s, so it says nothing about latency.

## A quarter of the data in memory, at full size

`tercet-bench suite cold --cases quarter-memory` at 5e9b740, one run each, with at most 0.2% steal.

| Run | Cluster RAM, GB | Read p50/p99, ms | Timeouts |
|---|---|---|---|
| Healthy | 6.50 | 0.22/2,572 | 0 |
| One zone's disks stalled for 10 s | 6.81 | 0.28/60 | 918,194, nearly all in the warm-up |
| Valkey with an asynchronous replica | 33.34 | 0.23/33 | 0 |

The RAM target of a fifth is met, and the read p99 of 2 ms is not. The healthy run began with a backlog of 2.9 s from its warm-up, which took 10 s to clear. Its seconds
then had a p99 of 2.6 to 110 ms, with a median of 7. The warm-up starts with the wrong keys resident, and a miss costs five times a hit on event
loops that are already three quarters busy. That is the likely cause; the run was not profiled.

### The limit is the shared disk

The guess above was wrong, and so was a second one, that evicted leaderboards were being reloaded: nothing was loaded during the run. With `--warmup 0s --duration 40s`, the disk's
counters show the cause. At first half of the operations miss, because the preload leaves the last keys resident and not the popular ones. That needs 150,000 reads per second from the one disk
that all six storage nodes share, and it supplied 78,000 while the cluster used 11 of 32 cores. Later an operation causes 0.18 reads, or 55,000 per second, beside 14,000 writes.

| Run, one each | Disk reads per second in the backlog | Backlog gone after, s | Read p99, ms |
|---|---|---|---|
| Before | 78,000 | 24 to 27 | 3.1 to 5.1 in four later seconds |
| [Whole pages](storage-cold-reads.md#fewer-bytes-were-slower) | 95,000 | 11 to 13 | 26 in seconds 20 to 40; 2.6 to 11 in five of them |
| The same, with one zone's disks stalled | | | 7.1 before, 6.2 during and 6.0 after the stall |

RAM was 6.4 and 6.6 GB in the last two. The second had a dip to 72% of the rate from second 17 to 20, which sets its p99. Its cause was not found; that build could
[mistake a saturated disk for a capped one](storage-disk-scheduler.md). The third had 888,000 timeouts, which its p99.9 of 17 ms places in the warm-up, and none during or after the stall.
A run that started while compaction still used over a core, on a noisy host, never cleared its backlog. The benchmark waits up to a minute for compaction, and the last two runs used all of it.

So the target of 2 ms is missed at full size. With the same load and data for each compute node, but fewer of them on the disk:

| Compute nodes; players | Read p99 healthy, ms | While one zone's disks stall | Steal |
|---|---|---|---|
| 2; 5M | 1.46; about 0.7 in most seconds | 7.7 | 3.4% over the run |
| 1; 2M | 0.90 | 0.53 | 0 |

These are one run each, without a failure. The steal of the first was not recorded by second, so it may or may not explain the 7.7 ms. In both, the zone that stalls is on a loop device, whose page cache
seems to have served its reads (the second run had 0.05 disk reads per operation), which favours the healthy column.

What could still lower the reads was not built. Names are read for about 6% of them, after a SET without a fetch, and a second reference bit would save 5%. Neither affects the first accesses of a warm-up. The evictor uses
3% of a core, and an event loop's profile shows no function of eviction or fetching above 1%.
