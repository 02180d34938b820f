# Ending a backup at one time

**Problem.** A single backup read each slot once, at different moments. With writers that increment a debit and then a credit in another
slot, a restore had 72 of 794 credits without their debit. The end of a continuous backup had the same fault, in a window of a few milliseconds.

The first design assumed that a cut across slots needs a clock: the order of two writes is known only to their client. Records carry the storage nodes'
median time to within a round trip, and a commit takes longer than that, so the cut uses these timestamps.

| Option | Verdict |
|---|---|
| Add a second increment, and let a restore stop at its start time | An interruption between the two leaves a backup that looks complete. Earlier releases would restore past the cut |
| Let every restore without `--time` stop at the last start time | Can drop a write that was acknowledged just before SIGTERM, in backups that already exist |
| **Leave later records to the next round when writing** | No format change. Every increment ends at a common time, whichever is the last |

A round with a snapshot is followed by another in the same increment. Snapshots of a single backup now pause every 2 s for the log of the
finished slots, as those of a continuous one do, or that log could expire before the second round.

**Wrong clocks.** A record from the future would block its slot forever. So a record is left out only once: each round includes all that the
previous one's probe saw. The command's last increment has two rounds for the same reason, and so has every write that was acknowledged before it,
whatever the timestamps say.

**The cut needs synchronized clocks.** A later test wrote 12 slots in turn, one write at a time, on loopback. With equal clocks, all of 31 backups were a prefix
of those writes. With two compute nodes 700 ms fast and slow, 7 of 31 lacked an earlier write, 2 to 4 writes before their last. The probable cause is that a commit
does not always take longer than the error: grants and records carry whole milliseconds, and a commit on loopback takes less than one. No backup lacked a write
that was acknowledged before its command started.

The error is larger if compute nodes start while a zone is down, because they then accept any time between the two remaining clocks, up to the 1 s of a dispute.
With one zone 800 ms fast, three of three backups had gaps among their last 330 to 380 writes. The expected-failure test uses this case, since it does not need fast commits.

**A wrong guess.** The test of debits and credits passed for the end of the old continuous backup, because that window is short. The test therefore
also asserts that no restored write was sent after the listed end.

## A cut without a clock

That assumption was wrong. While no write can be acknowledged, no write can depend on one that is missing. So the backup asks the replicas to start no further WAL batch, and to report
where their logs end. With a quorum of answers for each slot, it releases them. Every later record needs one of those replicas, and so is acknowledged after the release, while every reported record was sent before it.
A replica ends its pause after 0.5 s by closing the connection, so an answer to the release proves that the pause has lasted, whatever any clock says.

| Option | Verdict |
|---|---|
| Owners withhold their replies | Needs every owner, also one that is cut off or starting, and a connection from the tool to the compute nodes |
| Probe until two probes agree | Never ends under load |
| Owners wait out the clocks' uncertainty before each reply | Would fix `--time` too, but adds up to 1 s to every write while a zone is down |
| Every owner takes the earlier of two clocks while a zone is down | An owner that has read the third clock keeps the median, so the owners would still differ |
| Count a difference of 100 ms as a dispute | A killed backup would then end without any cut |
| Pause for every increment | Would fix the end of a killed backup, but stops all writes for about 15 ms every 2 s |
| **Pause the replicas for the last increment** | Works with a zone down. The longest write during a backup took 16 to 19 ms instead of 5 to 17 ms |

Only the last was built.

## `--exact`

WATCH cannot cover a key that a client creates after the listing. A script could list and delete in one step, but needs the scripting permission and
holds the slot while it reads all names. Instead the command lists again after its transaction, and repeats it if a selected key has appeared.

## Errors of the location

object_store's ten retries add up to 2 or 3 s, so 8 s of 503 ended a restore, and its message then advised deleting intact manifests. A larger
`RetryConfig` would run inside the transfer timeout and double it, log nothing, and not cover the body of a listing. `Location::transfer` now retries by time.
Errors have three kinds (`failure.rs`): transient, damage, and the rest, which includes a later format version.
