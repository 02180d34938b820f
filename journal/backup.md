# Backup and restore

The rejected alternatives were not measured; the reasons are by analysis.

## Restoring through compute nodes

Installing snapshots on storage nodes would be faster, but needs the source's hash seed, a cluster without
owners, and a protocol for three replicas to agree on an invented log. Instead, restore replays slots in memory
and writes whole keys as a client. It works on any running cluster, in place too. A key's first command replaces
it, so retrying after an unknown outcome is safe.

## What a backup is sure to contain

A scan of one replica is consistent but may be stale: the replica can lag, and even a current one learns the commit
LSN after the client does. Each increment first asks two replicas where their logs end, uncommitted records
included. The higher answer bounds every acknowledged write, and the slot is read until it reaches that LSN.
If a takeover truncates the tail, a later probe lowers the bound.

## Snapshots that outlast the log

The first version read the logs only after the whole snapshot. By calculation, a node with 200 GB needs minutes for
that, in which its WAL can grow past the 4 GiB limit, and the replacement snapshots can expire in turn. Continuous mode now
pauses the snapshot at every archive interval and reads the logs of the slots that are finished.

## Layout

An object per slot would mean 16,384 uploads per increment, and a single stream could not be restored in bounded
memory. Objects hold one compressed frame per 64 slots, and restore reads byte ranges. Each storage node gets one
`ReadLog` for all its slots, since every request can cost a pass over its WAL. A restore still makes a read per
increment, storage node and batch, which is why archiving starts a new snapshot every six hours.

A failed upload can still take effect later. Data objects therefore never reuse a name, and a manifest is retried with
the same bytes.

## Credentials

Without an access key, `object_store` queries the instance metadata service. A forgotten variable would then
cause a slow failure, or the use of an unintended identity, so that needs `--s3-role-credentials`.

## Under load

One run, development profile, on a busy machine: `game` with 200,000 players and three leaderboards of 500,000 members at
30,000 ops/s, with `tercet backup --continuous --archive-interval 300ms` started during the load. The restorable range had
no gap. A restore to a cluster of another size took 5.5 s, and all 620,400 keys had equal values and deadlines. A
plain backup of the same data (120 MiB) took 1.1 s.

## Which backup a restore selects

The first rule was "the greatest name". It restored nothing, and reported success, when the archiver of a replacement cluster
had started before the restore. Preferring the target's own cluster ID would select that same empty backup, and refusing
to back up into another cluster's location would leave the new cluster unprotected. So restore fails when several clusters match.
The same rule had a second fault: a single backup taken during continuous archiving has the greater name and the older data.
Backups are now ordered by their last manifest.

## Certificates and stalls

Admin commands load the certificates for each connection. Nodes do not: they would read files on their lease threads, and an
operator who copies all new files ahead of a full restart would split the cluster. The archiver exits after
`--progress-timeout`, since a process that only logs errors looks healthy to every supervisor. Progress is an uploaded object, not a
finished increment, because a snapshot of 2 TB takes longer than any useful timeout.

## File modes and core dumps

One `umask` at the start covers files that libraries create (`object_store`, redb), which have no mode option. `RLIMIT_CORE` is ignored
when `core_pattern` is a pipe, so the process is marked not dumpable instead. The cost is that `/proc/PID/io` and profilers need privileges.

## Backups that stop unnoticed

**Problem.** A backup that had stopped showed only in `tercet list-backups`.

| Where to report its age | Verdict |
|---|---|
| A metrics port of the command | Vanishes with the process, which is the main case, and misses single snapshots and `tercet status` |
| **A metadata key at the controllers** | Survives the command and a change of leader. Every node receives each change, so only every fifth upload is reported |

An old backup does not make the cluster `degraded`: nothing could clear that for an operator who has stopped
backing up on purpose. The alert's expression was checked with `promtool test rules`.

Retention deletes a backup only after a newer one of the same cluster is complete, and its manifests first. An
incomplete backup names no cluster, so it is kept for at least a day after its last write.

## Slow links

The S3 client allowed 30 s for a whole object. Its read timeout is no substitute, since an upload reads nothing
until it ends, and without any timeout a dead connection costs the whole `--progress-timeout` and a new snapshot.
A transfer that times out is now repeated with twice the time, which later transfers keep. Against a mock that
answers each data upload after 35 s, a backup failed after 181 s before, and now completes in 66 s.
