# Reading a key in proportion to its size

**Problem.** Three things made a read's cost depend on the key's history.

1. `LREM` logged its search, so each replay searched the list again: 4,000 removals cost 4,000 passes over 4 MB.
2. Only the garbage of the whole node started a checkpoint. A small key could have gigabytes of deltas or removed members, and a
   trimmed list was read whole.
3. A read of an unflushed key built its value, encoded it, copied that twice, and only then found that it was too large to send.
   A scan of the slot did the same. Neither stopped when its reader gave up.

One compute node is killed and restarted; times are from its slot's first answer. Single runs on a busy machine, unless two are given.

| Case | Before | After |
|---|---|---|
| 4,000 `LREM` and `RPUSH` pairs on a 4 MB list | Unreadable for over 40 s; 234 CPU-s on storage | 0.12 and 0.10 s; 0.16 CPU-s |
| An unflushed stream of 200 MB: readable after | 2.0 and 3.3 s | 0.79 and 0.84 s |
| Its CPU time on storage | 5.9 and 10.0 s | 1.1 and 1.0 s |
| Growth of the three replicas' peak memory | 4.1 and 5.0 GB | 0.34 and 0.36 GB |

For the stream, estimating a fetch's size before the replay and streaming the reducer's output gave 1.35 s and 1.7 GB. Leaving large
keys out of a scan's replay, and streaming a read whose only source is the memtable, gave the rest.

## Searches

`LREM` now logs the indexes of up to 128 removed elements. Above that it logs the search, since removing by index renumbers the list's
chunks each time, and 128 of those cost about one pass. The first version found the indexes with the list's general iterator, which made
the command itself slower; it now searches chunk by chunk, as before.

## Long histories

| Option | Verdict |
|---|---|
| The owner logs the whole value once its deltas exceed it | The count is lost with each eviction and takeover, and a large value becomes a large write |
| Checkpoint the slot | Rewrites 120 MB at the customer's size for each few MB of one queue's history |
| Fold the key during the flush | A large key would delay the flush, and so the appends |
| **Compaction rewrites the slot's newest section, with the key's whole value** | The cost is the key's size, after at least twice that much history |

If the key is most of its slot, the slot is checkpointed instead, which also frees the history.

Bytes do not show that one `LTRIM` has removed a gigabyte. So the directory counts the elements that each section adds to and removes from a
large key, however small that section's part is. The resulting estimate assumes elements of equal size. When it has caused a fold
that freed less than half, it is not used for that key until its bytes cause one. Two cases remain, both bounded by the key's earlier size
and ended by the next checkpoint: hash values that are overwritten by much shorter ones, and a deleted consumer group's pending entries.

`histories.rs` grows, churns and trims a key of each type, and bounds the bytes read after every flush. Without folds, it read 389 KB for a
string of 10 KB at the first violation. Unflushed history is bounded by the memtable, and replayed in linear time.
