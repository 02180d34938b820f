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

## Mistakes that the tests found

- Valkey 9.1 sends RDB version 11 to a replica that has not sent `REPLCONF version`, and aborts the
  transfer at the first hash with a field deadline. All that the replica sees is a closed connection.
- A cluster primary does not replicate `PUBLISH`; only a standalone one does.

## Other measurements

For sizing, the game workload ran for 4 s at 150,000 operations per second, with 200,000 players, at a load
average above 60. The servers did 26,800 operations per CPU-second without credentials, and 27,000 with
mutual TLS between nodes. That is one run each, and too noisy to give the cost of TLS.
