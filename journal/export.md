# The way back to Redis

**Problem.** A studio does not approve a migration that it cannot undo. The way back must follow a live
cluster, and its target is worse than import's: it loses its last writes in a failover, and no setting stops
its expiry clock.

## What to send

The log has effects, not commands, and the reader is that of the backup. Its loop now takes any sink.

| Option | Verdict |
|---|---|
| Read each changed key from a compute node with `DUMP` | Idempotent, but one `ZINCRBY` sends a board of 5M members, and a transaction's keys arrive apart |
| Keep a copy of all slots in the exporter | 2 TB of memory |
| **Translate each effect** | Needs a few operations that Redis lacks, such as inserting at an index. They are Lua functions |

Redis has no empty collection, while Tercet logs an empty one and then its members. So a key that is replaced
within a batch is rebuilt in the exporter, and sent whole.

## Exactly once

Import's `WATCH` takes two round trips and a connection for each slot, and under `game` nearly every slot
changes in every round. A script that compares a marker is pipelined instead. Its limit of 8,000 arguments,
which ruled it out for import, is met with smaller parts. The marker is the LSN, so it also says where to
continue after the target has lost writes. That is noticed at the slot's next write, at a check every 5 s, and
twice in the cut-over.

A first design let the script that starts a slot's copy expect an absent marker. After the cut-over all
markers are absent, so a late copy of that script would have emptied a live slot. Markers are now created by
`SET NX` with a value that is new in each attempt, and no script matches an absent one.

## Late renewals

| Option | Verdict |
|---|---|
| Add a margin to all deadlines, and remove it at the cut-over | The pause grows with the number of keys |
| Copy the slot again | 120 MB for one session, at the customer's size |
| **Fetch the key** | The script first checks that each key that gets a delta exists. A missing one is fetched from storage, and enters the batch as a replacement at the LSN of the fetch |

The same danger exists within a batch: a deadline that has passed on the target deletes the key before the
record that renews it. Only the last deadline of each key and field is sent, after the other changes.

## Evidence

The differential test's generator sends 19,800 random commands of every type, in 30 rounds, and `--verify`
then finds no difference. The round trip imports `game` from three Valkey primaries, exports from the cut-over's
LSNs at 2,000 operations per second, promotes a replica that lacks the last writes, and kills a Tercet zone. It
copied no key again. In one run of a debug build, on a machine with a load average of 50, 18 slots had lost
writes, and the cut-over took 380 ms, of which 200 ms is the quiet period.

A release build exported 613,000 keys, with boards of 500,000 members, to one Valkey under `game` at 30,000
operations per second. In four runs on a machine with a load average of 33 to 180, the cut-over took 294 to 306 ms;
the two runs that were verified had no difference. In one of them a preload rewrote all data during the copy, and
about 900 slots were copied twice. The effect on clients' latency could not be told from that machine's noise.

## Files

A file gets version 11, which every server since 7.2 loads, unless a hash has field deadlines. That is known only at
the end, and the checksum covers the header, so the two checksums are combined.

## A mistake

Round trips by hand with Redis 7.4, 8.8 and 8.12 and Valkey 9.2 found one false difference. The comparison allows
Redis to have counted more deliveries of a stream entry, since it does not replicate them all. Swapping the
sides for an export had moved that allowance to Tercet.

## The effect on clients

`benchmark.sh` runs `game` at 100,000 operations per second with 1M players, and gives the exporter and one Valkey their own cores. In the round without steal:

| p99 in ms | Reads | Writes |
|---|---|---|
| Alone | 0.39 | 1.81 |
| Copying to Valkey, at 140,000 keys per second | 0.33 | 1.71 |
| Following | 0.37 | 1.78 |
| Writing files | 153 | 197 |

Another round, with up to 3% steal, agreed; the third had 57% and shows nothing. The cut-over took 285 to 332 ms.

We suspected the unthrottled scans, but the stall disappeared when the file was on tmpfs. It was the one `fsync` of the whole file, on the disk of the storage nodes' WAL.
The exporter now syncs every 2 MiB. That left stalls of 16 to 73 ms, which came from the benchmark itself: each export replaced the previous file.
With new names, at 20,000 operations per second on a busy machine, the write p99 was 117, 139 and 126 ms before the change, and 3.2, 2.6 and 5.3 after it, against 1.2 to 3.9 alone.
