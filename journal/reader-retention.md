# Retaining a reader's log while replicas move

A new replica starts from a snapshot. Adding a storage node in each zone replaced all three replicas of half the slots within seconds, and a feed that had paused for 15 s lost 1,000 of 2,000 changes.
The options below were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| The reader asks former replicas, which still have the WAL | Delays no move, but a drained node is stopped at once |
| A learner copies the retained log | The WAL interleaves all slots in the order of arrival, so old records need a second kind of file |
| Every move waits for the readers | Each drain would wait for a stopped reader, although two old replicas remain |
| The last old replica waits for each named position in the topology | An abandoned name stays there until another reader removes it, and each new leader would honour it for another day. It also waits for a reader whose log is long gone |
| **The same, for the readers that the old replica reports it can serve** | The wait ends when the reader has advanced three times, has been removed or has expired, or when the WAL has passed it |

The planner remembers each node's last report, so a partition does not release the replica before `--storage-replacement-delay`.
Readers report every second instead of every ten while a replica moves, so a running one delays the move by a few seconds.

## After a change of the leader

The first version guessed twice, and both guesses were wrong. It took every replica for a new one, so a stopped reader delayed every planned move. And it assumed that a node that was down served no reader, which gave a gap.
The leader now stores the joins that a reader has not passed in the replicated map, before the switches of the same round, and a node that has not reported may serve any reader.
Storage nodes could report their own joins instead, but would forget them in a restart.

## What remains

- The kept replica is the only copy of those records. It lacks them if it was itself rebuilt from a snapshot, which the planner does not know.
