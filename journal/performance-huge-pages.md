# Huge pages for entries

**Problem.** With GET and SET at depth 16, 16% of the profile was in prefetch instructions, which wait for page
table walks: 6.9% for entries, 5.7% for buckets and 3.6% for slots. A random access takes 480 ns in this virtual
machine, and 300 ns with huge pages.

**Options.**

1. Huge pages for jemalloc's whole heap. With its default arena count that added 85 to 95 MB of RSS to a node. The
   first touch of a huge page takes about 6 ms here, on whichever thread allocates, and the kernel's background
   collapsing blocks readers too.
2. **Slab pages from a pool of huge pages** (899d36b). A background thread keeps 2 MiB touched, which only event
   loops may take. Loader threads touch their own. Slabs hold about 90% of a node's data.

With the pool, the share of entry prefetches fell from about 7% to about 4% (one profile each, on a busy machine).
Adding option 1 on top (`_RJEM_MALLOC_CONF=thp:always,narenas:4`) gave these compute CPU µs, by the method of
[performance-alternatives.md](performance-alternatives.md):

| | `game`, depth 1 | `game`, depth 16 | GET and SET, 8 threads |
|---|---|---|---|
| **Pool** | 19.9, 16.6, 20.6 | 4.35, 4.66, 4.51 | 2.82, 2.91, 2.92 |
| Pool and heap | 19.8, 19.5, 20.4 | 4.62, 4.57, 4.38 | 2.74, 2.72, 2.84 |

That is at most 4%, for 8 MB per node and the page faults above, so it stays off.

**Memory.** Pages must have one size to be reused across classes, so they are now 16 KiB instead of the best of four
sizes. They are aligned, so a block no longer stores its offset, and they have no jemalloc metadata (about 150 B
each). A hash of 30 fields fell from 867.5 to 851.6 B, and a string stayed at 311 B.

A sorted-set member rose from 47.6 to 50.4 B. The coarser classes were the first suspect, but a simulation of the
leaves attributes only 0.3 B to them. Keeping 4 instead of 16 MiB of free pages changed nothing.
The process's mappings showed a quarter of the leaves outside the pool: sizes for which jemalloc has a smaller class
bypassed the slabs, and the new classes had widened those ranges. The bypass now ends at 1 KiB.

The old binary also measured 49.6 B in a second run, because RSS was read 2 s after the preload, while jemalloc
still held its freed buffers. The memory suite now waits 12 s, for every system. With both changes a member
takes 45.0 B; they were not measured separately. The wait did not change Valkey's figure (80.1 and 80.3 B).
