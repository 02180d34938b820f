# Failing a write that a later one has overtaken

## Problem

A library learns of a slot's owner while an earlier write is still being redirected or forwarded, and sends a later write straight there. That one cause was behind six known issues:
[unawaited writes](unawaited-writes.md), [threads of redis-py](fixes/redis-py-threads-split-pipeline.md), [fred](fixes/fred-reorders-pipeline.md),
[a command behind a transaction](fixes/command-overtakes-ioredis-transaction.md), slots that return, and [GLIDE after two crashes](fixes/glide-divides-pipelines.md).
The earlier attempts were delays, because a planned move was to cause no error. The customer's rule is order, so an error is better.

## Decision

The owner decides, because only it knows whether a later write has come. The other node reports each redirected write before its MOVED, and a tunnel carries the age of its writes.
[client-libraries.md](../docs/client-libraries.md#overtaken-writes) has the rule.

| Option | Verdict |
|---|---|
| The former owner fails each write in flight behind its first MOVED | Rejected on reading. It fails them whether or not they were overtaken, and misses a reload of the map that another slot has caused |
| An error in place of MOVED for each pipeline of redis-py, or for each transaction with a command behind it | The same. A client that sends only those would never learn the owner |
| A window for fred after each handoff | The same, for every write of a second |
| **Reports, and a comparison of keys on the owner** | Chosen |
| Comparing slots instead of keys | It would fail the unrelated callers of a busy slot. Writes to different keys leave the same data in either order |
| Comparing hosts instead of connections for a redirect | Two processes that write one key would fail each other in each move. A tunnel has no other choice, so only a connection's first write to a key counts there |

## Measurements

Model-run, with development builds on a shared machine, once each.

| Load | Before | After |
|---|---|---|
| Six threads of one redis-py client, pipelines of 1,000 distinct `RPUSH`, 40 moves | 5 of 339 reordered | 0 of 432 reordered, 6 with errors |
| GLIDE, two of three nodes crash | 2,015 pipelines reordered | 0 |
| ioredis 5 and 6, an unawaited write every 4 ms on four clients, 24 moves | Not run | 0 reordered, 10 errors |
| One ioredis client, 32 callers that await distinct `ZADD` on one key, 20 moves | No error possible | 20 errors in 82,000 writes |
| Eight such clients with four callers each | The same | 10 in 84,000 |
| Four clients whose transactions are all `INCR` and `EXPIRE` of one key | The same | 0 in 72,000 |
| Six threads of redis-py, pipelines of 10 on one key, 20 moves | The same | 0 in 15,500 |

A write's MOVED takes one more round trip between two nodes. For a minute after a move, a write of these libraries costs a hash of its arguments and keys and up to three insertions into a map. That CPU time was not measured.

## Wrong guesses

- Unknown libraries and node-redis 4 got reports too. They repeat a whole pipeline, including an executed write that had changed nothing, and that one seemed to have overtaken the rest.
- A retry that a retry window had refused left its report pending, so that an equal write failed later. Any final error now ends it.
- A tunnel's age was first counted to its arrival. Two writes of node-redis were then still reordered in 24 moves, presumably because the owner had stalled. The age now counts from the owner's previous message.
- A slot that left and returned within 150 ms failed a write behind one that its caller had awaited. A node now forgets its writes when it gets the slot again.
- After a third redirect, only the order on the last connection was known. A report now also has the position of the write's first redirect.

Independent testing (model-run) then found three more:

- Reports had no limit, and 300,000 redirects per second added 500 MiB. They now share 32 MiB with the recorded writes.
- Lettuce can follow a MOVED for every command. The report of its recurring `EXPIRE` expired after 6 s, so that one looked like a later write. Each equal report now renews it.
- The writes of the 150 ms before a redirect counted as later ones for all libraries. In moves without a pause, that failed 200 awaited writes of Lettuce. Now they count only for the libraries that divide a pipeline.

## What remains

- **Equal writes.** 1,000 `INCR` of a divided pipeline can still get their replies out of order. The stored value is right, and nothing tells the retries from new calls.
- **A pipeline of redis-py with one command on each side.** It equals two threads with one command each, which would fail on every busy key.
- **Reads, and writes to different keys.** The report of a read would have to precede every MOVED, and a write's keys are all that the owner compares.
- **An error in two drains in a row,** in 5 of 10,000 seeded runs. ioredis opens a connection by its old map while the new one is [held](fixes/map-omits-redirect-target.md), drops it, and scatters its commands.

The tests are in `client_sessions/overtaken_writes.rs`, and in the seeded test those that leave out `RedirectReports` or `ForwardingAge`.
