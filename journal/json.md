# JSON documents: packed chunks, and deltas at exact locations

The goal was that one field's update costs the same in a document of any size: in time, in log bytes, and in the committed version that readers see meanwhile.
A document should also take no more than 1.5 times its text in memory. The results are in [performance.md](../docs/performance.md#json-documents).

## The log

| Option | Decision |
|---|---|
| The whole document | 10 KB instead of 36 to 54 bytes for each update of a typical player |
| The command | Storage, backups and the change feed would evaluate paths. A fix to a filter or to float arithmetic would then change stored data |
| **The exact location and the result** | Chosen. Five operations cover all commands, and applying one needs no path evaluation or arithmetic |

A command first derives all of its deltas from the unchanged document, in an order in which none moves another's location, and then applies them. So an error changes nothing.
Storage's folding and a successor use the same function as the command.

## The representation

Only the chosen option was built. The others were rejected by their layout.

| Option | Problem |
|---|---|
| `serde_json::Value`, `ijson` | A node of 8 to 32 bytes and often an allocation for each value and name, where the text has a few bytes |
| A persistent tree of `Arc` nodes | Committed versions are free, but each update copies a path, and the memory is the same |
| One packed buffer | Compact, but a lookup scans, and an update that changes a length moves the rest |
| **Packed chunks of about 512 bytes** | Chosen. A large container is a sequence of chunks, and an object has a linear-hashing index with six bytes for each name |

The encoding resembles CBOR, but a container has its length in bytes, so a lookup skips it. A float such as `0.75` is stored in decimal form in three bytes, because nine bytes would make
documents of numbers larger than their text.

Updates are in place, and keep their inverse. A read of the committed version applies the inverses, replies, and applies the changes again. Beyond 32 KiB of uncommitted changes, it waits for the commit instead.

Inserting an item updates the start indexes of the later chunks, which takes some microseconds for each megabyte. A tree of chunks would remove that, and was not worth its code below the limit of 64 MiB.
The chunks of a document are not defragmented.

## Paths and text

`serde_json` parses text, directly into the packed form. `jsonpath-rust` and `serde_json_path` need `serde_json::Value` or a trait that returns `&Vec<Self>`, have no legacy syntax, and cannot stop a costly query.
So paths have their own parser, which the JSONPath compliance suite and a fuzzer check. Regular expressions use the lazy DFA of `regex-automata`, so that matching is charged to the command's budget.

## Which module to follow

The two modules differ, and the tests of redis-py and fakeredis expect RedisJSON. Its licence excludes its code, so those tests were the reference. Valkey JSON was built and run as a second one: 14,000 random commands differed only
in cases that [json.md](../docs/json.md#differences-from-redisjson-and-valkey-json) lists. A live import of 5,993 writes from it, and a live export of 2,303 records to it, ended without a difference.

## The cost of an update

The target is at most twice an `HINCRBY`. The first version cost the cluster 2.0 to 2.6 times as much. A profile showed that most of the excess was in storage, and not in the handler: a flush drops a hash's
superseded updates, but kept every delta of a document, and a compaction then applied each one on all three replicas.

CPU time in µs for `JSON.NUMINCRBY` and for `JSON.SET`, in two runs each, with the old and the new build side by side:

| Document | | Compute | Storage | Cluster over `HINCRBY` |
|---|---|---|---|---|
| 1 KB | Before | 3.9 to 4.5 | 5.0 to 5.9 | 2.0 to 2.2 |
| | After | 3.2 to 4.0 | 2.0 to 2.4 | 1.0 to 1.2 |
| 10 MB | Before | 4.9 to 8.2 | 7.9 to 9.0 | 2.3 to 2.6 |
| | After | 4.6 to 4.7 | 3.7 to 4.1 | 1.4 to 1.9 |

The gains of single changes are from one run each, and so only indicate their order:

| Change | Gain |
|---|---|
| The reducer drops a scalar that a later delta overwrites | Storage from 5.9 to 2.6 µs at 1 KB, and from 9.9 to 6.1 at 10 MB |
| It finds equal locations by sorting, instead of with a hash table | None by itself: 5.5 to 7.0 |
| It prefetches the deltas that it will compare | From those to about 3.9 |
| A loop for paths of names and indexes, cheaper validation, and a prefetch of each chunk (not timed separately) | Compute from 4.4 to 4.1 at 1 KB, and from 6.4 to 5.1 at 10 MB |
| `JSON.SET` no longer looks up its path for the estimate of its cost. It leaves the event loop if it finds a large value | From 6.0 to 4.4 at 10 MB |

**What remains.** The handler alone still takes 1.8 to 2.8 times `HINCRBY`'s: it parses a path and descends three levels twice, once to derive the delta and once to apply it. That order is what makes a failed command change nothing.
The growth from 1 KB to 10 MB is cache misses. A lookup reads a bucket, its entries, a chunk's position, the chunk and its bytes, each depending on the one before. `locate_item` and `find_item` were 21% of the event loop's samples at 10 MB.
The pipeline's prefetcher could hide that if it parsed paths, which was not tried.

## Temporary memory

A command reserves twice its largest document and six times its arguments, if it is costly. A bound for any path would be 64 times the document, which small nodes could not give. So matches, text and deltas beyond
that count against the command's spare memory. A command that exhausts it has changed nothing, and is repeated with twice as much, as `RESTORE` is.

## Failures and wrong guesses

- **A random hash stopped all writes.** The first sorting reducer compared only neighbours, so a collision of 32 bits decided whether a delta was dropped. Either result is correct, but storage computes each run twice and compares the bytes.
  With 200,000 locations every flush failed. The property tests had too few locations to collide. The reducer's output must be a function of its input alone.
- **Reads from storage.** A document whose members were removed one by one was still read as its old state plus all deltas: 794,624 bytes for a value of 5,574. The rule that rewrites a key
  with many obsolete deltas needs an element count, which documents first lacked.
- **Spare capacity.** Chunks kept the capacity of their largest size, so a shrinking object exceeded the memory target.
- **The fuzzer** found a panic in decoding a delta whose location was a string.
- **GLIDE** uses RESP3 by default and expects Valkey JSON's replies, while redis-py expects RedisJSON's. The client's library name now selects the form.
- **A benchmark** showed `JSON.SET` at 12 microseconds and `JSON.NUMINCRBY` at 5. The cost estimate was suspected. In fact the runs were shorter than the interval of storage's folding, which fell into the same command's run each time.
