# Log protocol: per-slot acknowledgements, and replicas that fill their own gaps

**Problem.** A compute node writes hundreds to thousands of logs, and an average one gets 18 writes/s. Batches
must span slots, a takeover must fence thousands of logs in milliseconds, and a slow third replica must cost the
owner bounded memory. These choices were made by reasoning, before there was anything to measure.

## What is acknowledged

| Option | For | Against |
|---|---|---|
| One FIFO per replica set, with a cumulative sequence number | One integer per acknowledgement | A node in four replica sets gets four streams. One slot that is catching up, fenced or sending a 512 MB value blocks the sequence number of all others. |
| **One connection per storage node, with (slot, epoch, LSN) per touched slot** | One send per storage node per loop iteration. Slots fail independently. Fragments can be overtaken. | About 6 bytes per record in the acknowledgement, and again in the commit notice. |

A batch rarely has two records of one slot, so the owner does per-slot work for each record in either design.

## Who copies missing records

Neon's proposer downloads the missing WAL and sends it on. We considered that, and a three-step attach
(fence, report the divergence point, stream from there). Both need a catch-up path in the writer, beside the one
between peers that a dropped third replica needs in any case.

Chosen: `Attach(history, next_lsn)` is followed at once by the uncommitted tail. The replica truncates, sees the
gap and fills it from a peer. Recovery, reconnection and rejoining after a lag are one code path, and the writer
keeps no committed record.

The cost: if the only replica that holds the adopted tail dies between its promise and the copy, that epoch can
never start. The controller's claim timeout resolves it with a new epoch.

## The epoch history

A history that is stored at attach time can name an epoch of which the replica has no record, and must then not
be used to rank logs. We derive the history from the `EpochStart` records held, so that state cannot exist.

The first idea for bounding it was to drop entries below the commit LSN. That is wrong. A replica that was down
for several epochs would share no entry with the adopted history and would truncate to its own commit LSN,
dropping committed records of which it may be one of two holders. History is pruned only once all three voting
replicas have acknowledged an `EpochStart`, or [for a long history](fixes/history-grows-in-zone-outage.md), once two have.

## A mistake found in review

The first writer kept a replica's acknowledged LSN across a disconnect, because "durable is durable". A replica
that returns with a rolled-back disk catches up to the commit LSN and then counts as verified. If its old
acknowledgement later commits a further record, that record has one copy while two verified replicas lack it.
The writer now forgets acknowledgements on every detach.

## A mistake found by the simulator

A large record and its slot's *later* entries went to a second queue, but nothing kept it behind the slot's
*earlier* entries in the main queue. The replica saw a gap and detached, and the next attach repeated the
order, so the slot stalled for good. The unit test had only later records. A large record now waits until the
main queue has sent all that preceded it.
