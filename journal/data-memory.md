# Memory per key

**Problem.** The RSS targets are 332 B for a 256 B string with a TTL (0.8 of Valkey's 415 B) and
860 B for a hash of 30 fields (0.9 of 956 B). With a 20 B key, one allocation holds the string in
290 B and the hash in 807 B. jemalloc rounds these to 320 B and 896 B, so no header packing can
reach the targets. The size classes have to change.

**Method.** `cargo bench -p tercet-data --bench structures -- strings` (4M keys), `sessions` (4M keys,
100 B to 1 KB, mean 256 B) and `hashes` (1M keys), over 2,731 tables. RSS growth per key, after as
many random overwrites as keys. One run each, on a machine that was also compiling: RSS repeats
well, but CPU time varied by up to 2x between runs, so it ranks nothing here.

| Allocator for entries | strings | sessions | hashes |
|---|---|---|---|
| jemalloc | 336.2 | 332.3 | 923.0 |
| glibc `malloc` (`std::alloc::System`) | 324.2 | 322.4 | 834.4 |
| **slabs inside jemalloc pages** | 326.7 | 315.0 | 843.9 |

glibc meets both targets with a three-line change, which was not expected. It was rejected by
reasoning, not by a measurement: loader threads allocate entries and event loops replace them, and
glibc returns a freed chunk to the arena that it came from, where the event loops do not allocate.
Those bytes would also be missing from jemalloc's statistics. The experiment was not committed; it
replaces the two allocator calls of `thin_bytes.rs`. It is the option to try if `slab.rs` ever
becomes a burden.

The slabs (129 B to 2 KiB) are shared by all threads, behind per-thread caches of 30 blocks per class.

- Pages are 8 to 14 KiB, and each class takes the page size with the least waste. Larger or aligned
  pages were ruled out on paper, because jemalloc pads allocations from 16 KiB on by 4 KiB. A block
  finds its page through an offset in spare bits of its length header.
- The first table of classes gave 1,009 to 1,024 B a larger block than jemalloc does. A unit test
  found it. Such sizes now bypass the slabs.
- Cost: eviction frees blocks for reuse but rarely a whole page, so a memory limit must follow
  `SlotTable::memory_bytes` and not the allocator's statistics. RSS is 2 to 4% above that figure.

**The index costs 10 B per key** (measured: accounted bytes minus block size). A bucket is one word:
a 48-bit pointer, whose low bits hold a size hint for prefetching, and 16 hash bits. hashbrown
segments were the suggested design and were not built. They need two dependent cache misses before
the entry instead of one, expose no address to prefetch, double in size, and read every entry to
grow. Here a segment is sorted by hash, so it grows by 25% without reading an entry, and `SCAN` can
stop after `COUNT` keys. Loading in hash order puts a whole segment into one probe cluster; the
probe switches to binary search after 16 buckets for that reason.

**Expiry costs about 1 B per key.** An ordered index of all deadlines would cost 16 B or more, and
the string target leaves 5 B. Sampling, as in Redis, leaves expired keys behind and needs periodic
work for each of thousands of tables. The schedule keeps the earliest 1/32 of the deadlines and
refills itself with an incremental sweep. Expiring 4M keys took 0.4 to 1.0 µs of CPU per key.

**Instructions per operation** (callgrind, 100,000 keys, with undo records and about 130
instructions of benchmark loop). Moving the multi-byte LEB128 case out of line and forcing four
entry accessors inline gave:

| | before | after |
|---|---|---|
| GET | 760 | 692 |
| SET EX, overwrite | 2,711 | 2,569 |
| HGET of 30 fields | 1,186 | 1,112 |
| HSET of 1 field | 4,355 | 3,682 |

Undo records are about 13% of a SET, without their allocations. With 4M keys cache misses dominate:
in two runs a GET took 0.97 µs, and 0.68 to 0.69 µs when 16 were prefetched together. Transparent
huge pages (`thp:always`) showed no gain above the noise in one run and need a quiet machine.
