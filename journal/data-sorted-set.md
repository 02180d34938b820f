# The large sorted set

**Problem.** The targets are 48 B per 16 B member (0.6 of Valkey's 80 B), three times Valkey's
ZINCRBY and ZREVRANK rate on 5M members (Valkey: 11.6 and 7.0 µs at depth 16), and loading 30M
members within 10 s.

**Layouts, by calculation.** Only the last was built.

| Layout | B per member | Objection |
|---|---|---|
| One allocation per member; the tree and the hash table point to it | 65 | too large; one cache miss per element of a range |
| Members in the leaves; hash table of (hash bits, score) | 43 | ZSCAN cannot find a member from its score when scores are equal |
| **Members in the leaves; hash table of (36 hash bits, leaf ID)** | 43 | a leaf split updates 32 references |

A lookup goes from the hash table to the leaf and searches one-byte fingerprints. A rank then climbs
parent links, so neither compares a score. The leaf format is also the packed encoding.

**Measurements.** `cargo bench -p tercet-data --bench structures -- sorted-set`: 5M members, integer
scores up to 1M, uniform access, then 2M ZINCRBYs. The four variants ran at the same time, once, at a
load average of 28. Times are CPU ns with prefetching for a pipeline of 16, and are noisy.

| Leaves | RSS after insert | RSS after updates | ZINCRBY | ZRANK |
|---|---|---|---|---|
| `Vec<u8>` in jemalloc, up to 64 elements (commit daa2e00) | 46.4 | 52.7 | 3,128 | 1,220 |
| **slab blocks, up to 64** | 45.1 | 47.8 | 2,335 | 837 |
| slab blocks, up to 48 | 46.9 | 49.1 | 2,314 | 1,086 |
| slab blocks, up to 32 | 46.3 | 50.8 | 2,327 | 943 |

The slab rows include three changes that were not measured separately: a 16 B instead of a 32 B leaf
table entry, a prefetch of the parent, and no stored separator member unless scores tie. Without
prefetching, the chosen variant took 3,925 and 1,729 ns.

Wrong guesses: the first version met the memory target only until leaves began to move between size
classes. Smaller leaves were expected to be faster, because they halve the cache lines per
operation, and were not.

**Bulk build** (`-- load-sorted-set`): 5M members in 0.47 s on 8 threads, 557 CPU ns per member and
42.1 B accounted, excluding storage and the network. Insertion costs 2.0 to 2.7 µs per member at that
size. The build sorts (score, address) pairs without reading members, then sorts each tie.

**RENAME and COPY** first rebuilt the value from its effects, because the member hash is keyed with
the key hash. That blocked an event loop for 5.5 s at 5M members, longer than the failure detector's
timeout. RENAME now moves the value (0.48 and 0.85 s in two runs, all of it encoding effects) and
COPY clones it (1.9 s under load). The value keeps its old seed until it is reloaded, so a member
cursor carries 26 bits of the seed and restarts if they differ. Encoding outside the event loop
would remove the remaining stall and has not been built.
