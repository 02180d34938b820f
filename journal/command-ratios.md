# The worst ratios of the command families

`tercet-bench suite commands` compares 600 cases with Valkey. The figures before are from an earlier run with six groups side by side, so only large differences mean anything.
[performance.md](../docs/performance.md#command-families) has the current ones.

## Changes

| Case | Cause | Change | Before | After |
|---|---|---|---|---|
| SCAN of 12 keys | It checked the lease of each of 16,384 empty slots, and awaited a confirmation for each | Consecutive slots with one lease form a run, which is checked once. A lease counts its fenced slots, and a run is valid while that count is unchanged | 0.01 | 0.26 to 0.35 |
| SCAN of 7,000 keys | The same, and twelve formatted keys of metadata for each call | Also constant keys | 0.25 to 0.36 | 0.38 to 0.49 |
| SINTERCARD with a limit | The estimate of its cost ran the intersection too, without batching | The command stops itself at an event loop's limit, and is repeated on another thread | 0.32 to 0.47 | 1.1 to 1.4 |
| DBSIZE of 12 keys | A cached count was used only if the request was already confirmed, which in the default mode it is not. Concurrent calls did not share the cache | Runs, with one confirmation at the end; a shared cache | 668 to 787 µs | 7 to 8 µs |
| DBSIZE with keys in every slot | The same | The same | 521 to 726 µs | 97 to 114 µs |
| INFO | jemalloc sums its arenas for over half of the time | Calls within 10 ms share the sum | 285 to 333 µs | 40 µs |

DBSIZE and INFO are CPU time in three alternating runs of 4,000 calls. A lone INFO gains almost nothing.

## What stands in the way

**RENAME of a large key, 0.03.** An effect names one key, and storage sorts effects by key hash. That is what lets a fetch, a fold, a digest or a backup read one key without the others.
So a rename logs every field: 6,000 effects for the benchmark's two renames, and 5 ms of the cluster's CPU time, or 0.8 µs for each effect. COPY of the same key costs the same, and is at 0.7 to 1.3, because Valkey must copy too.

| Option | Why it was not built |
|---|---|
| An effect that names the source key | Every reader of one key would have to find the source's state at that LSN, and compaction would have to keep it |
| Large values stored under an ID, to which the key points | It makes RENAME constant. It also changes the stored format, adds a read to each miss of a large key, and separates values from their keys in the hash order that loading uses |
| Logging only the difference from the existing destination, also for BITOP and the STORE commands | The benchmark repeats one result, so it would show a gain that a new destination does not have |

**BITOP and SDIFFSTORE, 0.39 to 0.54.** The same rule. BITOP at 4,000 to 6,000 a second writes 400 to 600 MB/s of results to each of three replicas, and Valkey sends 50 bytes for each.

**SCAN, 0.26 to 0.49.** A page of ten keys visits about ten slots, each with a lock, a transaction and a wait for its confirmation. It took 6.5 µs of user time, before the last two small changes, and no function had over 14% of that. A node whose slots have
many keys visits one slot for a page.

**Short reads and messages, from 0.39.** GET takes 0.65 µs of user time, MULTI with GET 2.5 µs, and MULTI with SPUBLISH 2.6 µs. The profile of the transaction is flat: `memmove` has 10%, and no other function over 7%. Nothing was changed.
