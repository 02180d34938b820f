# WAL layout and recovery

## Padding or rewriting the last page

Direct I/O writes whole pages, and a typical batch is smaller than one. Rewriting the partly filled page, as
PostgreSQL does, wastes no space but puts acknowledged bytes into every write. That is safe only if a power loss
cannot garble a sector, and a power loss can hit all three zones at once. Frames are padded instead. The cost
is retention: at 5,000 writes/s the WAL grows by at least 20 MB/s, whatever the record rate. Rewriting was not
built, so this is a calculation.

## Torn tail or corruption

One frame is in flight at a time, so a valid frame after an invalid one proves corruption. Recovery checks
every later page, spare segments included. A corrupt *last* frame looks like a torn one; the lower WAL position
exposes it to the witnesses of the disk mark. One such case needs no witness: a `Reset` lets the manifest
drop a slot's old runs, so losing that frame would leave the old log state without its data. The manifest
therefore records the WAL position at which it was written.

## Segments

Segments are 8 MiB, and spares are added as the log grows, so a new directory opened in 17 to 28 ms and takes
8 MiB. Recovery with 40 MB of unflushed records took about 130 ms.

rustix's `OFlags::DSYNC` has the value of `O_SYNC` on its raw Linux backend, which would also sync timestamps
on every write. The flag comes from `libc` instead.

## Finding flushed records

`ReadLog` needs no index on the append path. A reader searches segments backward and caches each one's lowest
LSN per slot. Truncated records stay in the WAL and are recognized by their epoch. That alone would fail once
the epoch history is pruned, so each slot also remembers the highest LSN that it ever discarded; later records are
unambiguous. There is no reader pin. Retention follows the data size, since a snapshot is cheaper than a much
longer log, and the node raises it while a peer is down.

## What the randomized test found

The test runs writes, truncations, snapshots, removals and reads against a model, with kills at any I/O
operation, power losses, I/O errors, a full disk and forced key hash collisions. Background steps run other
operations from their pacing callback.

Seed 172 of the first 200 lost a slot's data. The WAL write of a snapshot installation failed with an unknown
outcome, the staged snapshot was dropped, and a concurrent step removed its run before the process stopped.
Recovery then found the `Reset`. The run now stays staged after a fatal error. Seeds 0 to 5,999 passed after the fix.

## A copied directory was not durable

Soak seed 35004 had a 20 s outage. A storage node had found a truncated WAL segment after a power loss, and was
rebuilding when a second zone failed. We first suspected the new `fallocate` of segments, which does sync. The node's
directory had been restored with `cp` 13 s earlier, and recovery synced only the last segment that it replayed.
An operator who moves a directory to a new disk would risk the same, for run files too. Opening a directory now syncs
every file. The scenario `power-loss-after-copy` does this to all three replicas.
