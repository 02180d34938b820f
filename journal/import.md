# Importing from Redis

## Exactly once

**Problem.** A replication stream has `INCR` and `RPUSH`. After `UNKNOWNOUTCOME` or a lost connection the
importer must learn whether they ran, and must prevent a paused node from running them later. Even a
snapshot's `SET` is unsafe to repeat, since a late copy would overwrite newer writes.

| Option | Verdict |
|---|---|
| `MULTI`, the writes, `SET marker`, `EXEC`; read the marker after a failure | Does not stop the late copy |
| A script that checks the marker | One round trip, but `unpack` takes at most 8,000 arguments and the heap is 256 MiB |
| A new server command | Needs its own handling of residency and ACLs |
| **`WATCH` and `GET` the marker, then the transaction** | No new server code. Two round trips, and one transaction per connection at a time |

Only the last was built. 128 writers hide its round trips, and batches grow when writers fall behind.
Its weakness: if a transaction commits and its reply is lost, an error of one of its commands is lost too.
The importer prints the number of such transactions.

## Expiry

A Redis replica never expires a key itself. Tercet does, so a session would be lost whenever the `EXPIRE`
that renews it arrives after its old deadline. That is the normal case when a snapshot takes longer than
the TTL. Shifting all deadlines during the import would make the cut-over take time in proportion to the
keys. The setting `import-clock-ms` stops the clock instead. The cost is that a killed importer leaves it
stopped, so there is an alert for it.

## Speed

The goal is half the time in which one Valkey loads the same file. `crates/tercet-import/benchmark.sh`
measures both. Unless stated, figures are for a fifth of the game data set (1.2M keys, three sorted sets of 1M
members, 329 MiB) and the reference cluster, on a 32-core machine and disk that were busy with builds, at a
load average of 30 to 50. **They do not show the goal.** In the one paired run, of the first version, Valkey
took 4.7 s and the import 4.8 s.

The reader only finds the boundaries of values, and takes about 1 s. Servers decode them through `RESTORE`.

| Version | Elapsed, three alternating runs | User CPU of a compute node without a large key |
|---|---|---|
| First | 3.9, 4.7, 8.2 s | 1.23 to 1.77 s |
| No allocation per field; a small hash built in one step; parts of 1 MiB | 5.9, 5.8, 8.2 s | 0.93 to 1.59 s |
| A writer stays with a large key, and encodes its next part meanwhile | 3.8, 6.0, 5.7 s | 0.92 to 1.45 s |

Elapsed time followed the disk's other users, and ranks nothing. The changes within a row were not
measured separately. The last one came from the progress lines, in which the final 85 MiB drained alone:
round-robin order gave a large key one batch per pass over all other slots.

On one machine the disk is the limit. Each of six storage nodes wrote about 244 MB of WAL and 270 MB of
runs, nine times the file in all, which takes 1.3 s at this disk's best 2.3 GB/s. One node spent 2.6 s of a
4.3 s import in WAL writes. With the data directories in memory, that fell to 0.3 s of 3.1 s.

The full data set (6M keys, 1.6 GiB), with the data directories in memory and a load average of 60, took
23.6 and 19.6 s, against Valkey's 21.2 and 16.9 s. The last 7 to 10 s ran at about 30 MiB/s, presumably
on one sorted set that had waited for its turn. Slots with a large key are now served first. That change
has not been measured.

## Second round

These runs have 16 to 20 cores of the same machine, and a disk shared with other benchmarks. Valkey's own
time varied from 2.7 to 4.8 s, so only large differences mean anything.

**Wrong guess: the large sorted sets were the limit.** A file of 24,000 strings of 20 KB logs the same
bytes (241 MB per node) and needs almost no decoding. It took as long as the game file, 3.4 s, of which
one node spent 2.75 s in WAL writes. With the data directories in memory and a 64 MiB queue it took 0.97 s.
A growing WAL wrote each segment twice, first as zeros.

| Change | Own effect |
|---|---|
| New WAL segments are only allocated while frames average 128 KiB or more (e5d96dd) | Large strings, alternating: 5.75, 6.20, 3.56, 4.58 s before; 3.06, 3.80, 5.49, 3.81 s after. Up to three such segments are still used after the load ends |
| Up to eight parts of a set, hash or sorted set are in flight, each with its own marker (67f2952) | Not measured alone. It replaces encoding ahead, which lists lose |
| The end of a file import is signalled, not polled by a scan of all slots under the queue's lock | The scan was 5% of the importer's samples |
| Writers share a connection pool | Fewer connections. 512 writers were no faster than 128: 3.62, 3.04, 4.09 s against 3.05, 4.69, 3.53 s |
| The reader copies blocks, not fields (d2f529d) | 1,082 to 885 samples of its thread, one profile each. Page faults and copies remain |
| ZADD prefetches the index bucket of a later member | Offload threads: 3,844 to 3,333 samples, one profile each |
| RESTORE logs a string and its TTL as one effect, and builds a small sorted set in one step | 243.3 to 237.6 MB logged per node |

Together, and with the same day's changes to the servers, in alternating runs:

| Valkey | Before | After | After, data directories in memory |
|---|---|---|---|
| 4.81, 4.23, 3.26 s | 6.16, 5.91, 5.69 s | 3.05, 4.69, 3.53 s | 2.76, 2.18, 2.93 s |

**Parallel flushes lost** (f151178, removed by f45a72c). A timeline of each thread showed the flush thread
running throughout, and a gap of 0.7 s in which nothing else ran. The first version chose its thread count
when a flush began, before the append rate had been sampled, so it used one. The second added threads during
the flush. On a file of 823 MiB, one thread took 14.5, 9.4 and 12.9 s, and four took 12.3 and 11.8 s. WAL
writes filled 83 to 92% of that time either way. It could still help a node that has a disk to itself.

Not built:

- A command that takes a batch of raw RDB entries. It would save the RESP framing and the MULTI queue, an
  estimated 3 of 30 CPU-seconds, and no disk traffic.
- One RESTORE, built in bulk, per large sorted set. A million members make a record of about 48 MB, more than
  the 32 MiB by which a replica may lag, and reading, building and committing would no longer overlap.
- Run files built by the importer and installed on the replicas. Only this removes the WAL's three copies
  and two of the three sorts. It needs a second way for a slot to change outside its owner's log, and it
  cannot serve a live source's commands.

## Mistakes that the tests found

- Valkey 9.1 sends RDB version 11 to a replica that has not sent `REPLCONF version`, and aborts the
  transfer at the first hash with a field deadline. All that the replica sees is a closed connection.
- A cluster primary does not replicate `PUBLISH`; only a standalone one does.

## Other measurements

For sizing, the game workload ran for 4 s at 150,000 operations per second, with 200,000 players, at a load
average above 60. The servers did 26,800 operations per CPU-second without credentials, and 27,000 with
mutual TLS between nodes. That is one run each, and too noisy to give the cost of TLS.

## The importer as a replica

**Problem.** A primary counts any replica that has sent an acknowledgement lately for
`min-replicas-to-write`, whatever the offset. The importer thus kept an isolated primary writable. A
shutdown also waited 10 s for its offset, which stayed at 0.

| Option | Verdict |
|---|---|
| Acknowledge what Tercet has committed | Ends the wait at shutdown. But the importer still counts, now for `WAIT` too, and a failover of the source discards what only the importer has |
| Acknowledge rarely | It counts for 10 s after each acknowledgement, and is dropped after 60 s without one |
| `SYNC`, which needs no acknowledgement | Cannot resume, and has no offset for the cut-over |
| Disconnect when the real replicas are too few | Lets writes through until the next poll |
| **Follow a replica of such a primary, and disconnect from a node that shuts down** | Offsets are the same along the chain. Both conditions are in `INFO`, so no new permission is needed |

A replica cannot insert `SELECT` into its stream, so the importer now reads `repl-stream-db` from the snapshot.

## Delivery times

The stopped clock was also the clock of consumer groups, and `XCLAIM` replaces a time in the future by the
present. Every delivery during an import thus got the time of the import's start less 60 s, and so did every
consumer. Groups now use the running clock. `--verify` had left these times out, in the belief that Redis does
not replicate them. It omits only a consumer's second read of its own pending entries.

## The failover test

The test of a source failover repeated its `CLUSTER FAILOVER`, since Valkey sometimes ignored it. Without the
repetition, 4 of 34 runs failed. In their logs the primary never saw a request. The test had waited until
every node listed three replicas, but gossip carries only a node's role; the replica's primary comes in the
replica's own next ping, 3.8 s after the request in one run. The test now waits for that, and asks once: 42 of 42
runs passed. Epoch collisions, the first guess, played no part.

## Later releases

**Problem.** The importer refused the files of Redis 8.10 and 8.12 and Valkey 9.2, and a live import ended at
the first command of a later release, possibly hours into the copy.

Reading the command lists was not enough; the replication streams of real servers showed more:

- Redis keeps `LIMIT` when it makes an approximate trim exact, which its own parser allows only from a primary.
- It replicates `HIMPORT SET` as a `RESTORE` whose checksum is zero, and options after a `FIELDS` clause as they came.
- Valkey sends an old replica an old RDB version, but answers `FUNCTION DUMP` in its newest. That is why it
  failed only at the cut-over.

| Where to handle a later command | Verdict |
|---|---|
| Translate it in the importer | Used only for forms that no client sends. `LMOVEM` and `XACKDEL` depend on the data, and the clients that sent them would fail after the cut-over |
| **Implement it** | 20,000 random commands against Redis 8.12 differed in one error text, since corrected, and in `SORT ALPHA` of values with NUL bytes. 900 of them are now a test |

Not built: the expiry of set members, arrays and path hashes, which need new kinds of stored values.

To find these before copying, `INFO commandstats` shows what clients write now, and costs nothing. Only a
snapshot shows what they wrote earlier, so one is read first, but only from a source that can have such types.
Files are now always read twice.

That left two failures in mid-copy: an overlong key, and a cross-slot command from a standalone source. Every live source now gets the
first snapshot, which costs a second fork. `SCAN` with a pattern of 4,097 `?` would avoid it, but needs another permission, runs on the source's main thread, and misses large streams.
The check had also been too strict: a string may have a long key, and is now written with `SET`.

| For cross-slot commands | Verdict |
|---|---|
| Refuse a source whose `INFO commandstats` shows `RENAME` or the like | It would refuse applications that already use hash tags |
| Watch the stream for some seconds first | It misses the nightly `RENAME` of a leaderboard, which is the case that costs hours |
| **Execute the command in the importer**, on copies of its keys | Chosen. One function covers every command, and it cannot fail in mid-copy. It waits for all earlier commits and copies whole keys, so it does not suit a busy queue |

No `DUMP` of a hash with field deadlines suits both products: Valkey refuses Redis's type 24, and its own type
22 has another layout in Redis. Tools send a plain `DUMP`, so the choice is a setting and not an option.
