# Restore and import send every value in parts

**Problem.** A cluster grows values far beyond its limit for one request, which is 27 MB on a node of 1 GiB. Such a backup [could not be restored](fixes/restore-large-values.md).

| Option | Result |
|---|---|
| Divide only above the target's `client-query-buffer-limit` | Not built. It needs a permission, differs by node, and `RESTORE` reserves five times its payload and runs on an event loop |
| Divide above a fixed 8 MiB, and read the limit only to explain a failure | Chosen |
| Strings by `APPEND` | Each growth reserves a second copy, so a node of 1 GiB stops at 255 MiB. `SETBIT` creates more |
| Strings by one `SETRANGE` of the last byte, and then of each part that is not all zeros | Chosen. It restores 320 MiB on such a node |
| Documents by one `JSON.SET` for each member | Only for a member that is large or has a null, which `JSON.MERGE` would drop. The others are merged, and elements and text are appended |

A document is built from front to back, so its members keep their order, and no state on the way exceeds the limit.

The largest element fills a request, so its transaction, which adds a marker and a deadline, exceeded the limit by about 200 bytes. A transaction may now exceed it by 1/1024.

One run each with `--total-memory 1GiB`, in a development build on a busy machine:

| Value | Restore | Import |
|---|---|---|
| String of 320 MiB | 4.2 s | 10.0 s |
| Stream of 330 MB | 3.6 s | 5.2 s |
| List of 330 MB | 7.1 s | 6.2 s |
| Hash of 600 MB, which exceeds `--max-memory` | 79 s | 7.5 s |
| Array of 64 MiB, with 1.6 million objects | 3.4 s | 5.4 s |
| Object of 64 MiB, with 1.9 million members | 9.2 s | 10.4 s |
| JSON string of 64 MiB, with 402 MB of text | 3.8 s | 7.0 s |
| Element of 26,843,510 bytes | 0.5 s | 0.5 s |

With 16 GiB, a string of 512 MiB took 11.6 and 14.3 s, and a stream of 700 MB 7.8 and 10.5 s.

The hash first failed with `OOM`, although single `HSET`s had built it: the parts arrived faster than the node evicted them. A transaction that gets `OOM` is now repeated each second for 15 s, with the same ID
(`transaction_is_repeated_while_the_node_lacks_memory`). That also delays the error for a value that cannot fit.

**Wrong guess.** That an import could decide by the size in the file. Compression makes a bitmap 88 times smaller, so it decodes every string above 64 KiB.

**Remains.** A string, list or stream above `--max-memory` is reloaded for almost every write, in the source as in a restore. `--verify` reads each value with one `DUMP`, and fails by name if that does not fit.
