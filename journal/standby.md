# A standby region

**Problem.** A studio could not survive the loss of a region: export refused a Tercet target, and a restore of 2 TB takes hours.

## How changes reach the standby

| Option | Verdict |
|---|---|
| Export's Lua script, with a run key in each slot | Not built. It took 14 µs of Valkey's time for each record, loses consumers' idle times, needs a translation for each new effect, and fetches keys that expire on the target |
| Writing the source's records into the standby's storage nodes | Not built. The key hashes differ between clusters, and the standby could serve no reads |
| **One command that applies effects under the slot's lock** | The standby logs them again with its own key hashes. It knows no opcode, so a new type needs nothing here |

A marker key in each slot holds the position, and the command is a compare-and-swap of it. That one rule gives exactly-once delivery, supersedes an exporter, and fences it at a promotion.
The complete time is in the marker of an exporter's first slot. In every marker it would cost 32,768 writes a second on an idle cluster, and in a key of its own a replicated `FLUSHALL` would delete it.

## Expiry

If the standby expired keys itself, a renewal in flight would find its key gone. Its clock therefore stands still, as during an import, and only the source's deletions expire keys. Reads [use the real time](fixes/standby-serves-expired-keys.md).
`PFCOUNT` is a read that writes its cache, which would make later deltas wrong, so it does not store it on a standby.

## The role

A `CONFIG` setting was the first plan. A session reads settings before it waits for a slot, so a client's write could follow the first replicated one, or run with the stopped clock after a promotion.
Backups and the copy of settings would also have had to omit it. The role is a key of the cluster instead, and each execution reads it under the slot's lock.

The first version did not pass the role to the thread that executes expensive commands. The first copy of a large key found that; a client's expensive write would have been accepted.

Writes get `ERR`, not `READONLY`: go-redis repeats a command after `READONLY`, which at the moment of a promotion would reorder a pipeline.

`--overwrite` alone does not take a cluster that has keys. A supervisor restarts the exporter with the same flags when the old region returns, and would have erased the promoted cluster. It needs `tercet demote` first.

## A planned promotion

Comparing the standby's complete time with the time of the command would trust two regions' clocks, and a client that still writes would lose its writes silently. So the source is demoted first, and a request to each slot
waits for its last commit. An exporter that has seen the demotion marks its next complete time as final. A promotion accepts only a mark that was written while it waited, since the source can be promoted again.
That was not enough: see [the handover](standby-handover.md).

**Found by following the manual with the wrong `--controllers`:** `tercet demote` accepted the standby, which ended the export. The promotion that followed then waited for nothing,
so a planned failover could lose writes. Demoting a standby now needs `--abandon-source`.
By reading, a supervised exporter with `--overwrite` from an earlier failback would also erase the current cluster at its next demotion. A demoted source therefore overwrites nothing.

The way back is a full copy. Resuming from the promotion's positions would need them stored, and the new source's log retained, until the reverse export starts.

**Wrong guess:** the command that applies effects can also read the markers. It may add data, so a source with full disks could not be demoted. Reading has its own subcommand.
