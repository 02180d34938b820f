# Large records

**Problem.** A record of 100 MB paused other slots' writes for 1 to 4 s, on every owner, and a `RENAME` of 7.4M members got
`UNKNOWNOUTCOME`. Fragments already alternated with other records in the owner's queue. The delays were elsewhere:

1. Fragments filled the socket buffers, several megabytes, ahead of small records.
2. The append thread assembled and verified the record under the replica's lock, which lease grants also take.
3. One WAL write held the whole record.
4. The record alone made the flush lag, which stopped all appends until the flush ended.
5. A third replica that was 32 MiB behind on that one record was disconnected, for all its slots.

## The link

At most 1 MiB of fragments is unconfirmed. Each slot has its own queue, and turns alternate between the oldest record and the
shortest, so a 200 KB value does not wait for a 500 MB one. Plain round robin would complete many equal records in the same WAL batch.
A slot's later messages wait for the last receipt, which lets a replica process fragments on another thread without reordering logic.
That costs one round trip per large record of one slot.

## The disk

| Option | For | Against |
|---|---|---|
| Several ordinary records, committed together | No change to the engine | A claimant must cut an adopted log at a group's start, which changes the safety protocol. Each flush copies the uncommitted parts forward. One 512 MiB string is a single effect. |
| Fragments as WAL entries | No new kind of file | The replay position cannot pass the first fragment, so the WAL exceeds its flush threshold with nothing to flush, and the throttle waits for that flush. |
| **A file per record, named by a WAL entry** | The replica's state machine is unchanged: it gets the record once the file is durable | Two more syncs, so only from 2 MiB on |

None of the rejected options was built. A file is retained like its WAL segment, or log archiving would have a gap at each such record.
A restart removes the files that recovery does not need.

At first a record counted towards the flush threshold when it was appended. The flush then often ran before the commit, and copied 100 MB
into the state file with one write. It now counts from its commit.

## A cheap RENAME

Not built. Effects are sorted and reduced by key hash, and a member's hash is seeded by its key's hash. So a `Rename` effect needs one of:

| Design | Cost |
|---|---|
| Readers follow the effect to the old key | A special case in fetch, scan, compaction, snapshot copy, digests and backup. The old name can be reused, so each needs the old key as of an LSN, which runs do not keep. |
| The flush rewrites the key | The flush reads runs, and takes as long as it does now. Until then readers still need the special case. |
| Collections are stored under an ID, and the name maps to the ID | No special case: a rename logs two small effects. But a cold fetch needs two dependent reads, a scan in hash order no longer yields a key with its members, a deleted name must free its ID, and every stored collection needs a migration. |

Two more were considered later:

| Design | Cost |
|---|---|
| Log a small `Rename` record, and let each replica expand it into the full effects before it appends | Only network bytes are saved. Each replica must read the whole key from its disk before it acknowledges, successors and backups need the same expansion, and a replica with a gap cannot do it. |
| Keep the members under the old name, and store a pointer at the new one | The third design, for renamed keys only: every reader follows pointers, and a new key with the old name needs another generation. |

In memory, too, a rename rehashes every member, because the index is in the storage's order. So any design that keeps the key's hash as the seed is linear
on the owner and on its successors. The argument is therefore general: either members are addressed by something other than their key's name, which is the third design
or a special case of it, or a rename rewrites them.

Only the third is clean, and it would slow every cold read of a collection to speed up a command that runs once a season. It could be limited
to large collections, at the price of two representations. So `RENAME` stays linear, and the work above keeps its cost to its own slot.

## Results

`crates/tercet-log/benchmark.sh rename`, three runs on 32 idle cores: a `RENAME` of 10M members takes 2.6 to 2.9 s. Over the 15 s around it, other slots at 20,000 ops/s
had no error, a write p99 of 3.5 to 4.0 ms, and a read p99 of 1.4 to 1.6 ms, which misses the 1 ms target. Reads share their connections with writes there. The gains of the single changes were not measured.
