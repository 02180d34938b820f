# What following costs, and stable lists of hot keys

**Problem.** Successors added an estimated 14% to the cluster's CPU time, against a target of 10%. We blamed the polling of each slot's log every 100 ms.

**That guess was mostly wrong for `game`.** With the polling replaced by `FollowLog`, a profile at 100,000 operations per second still had 26% of its samples in storage's read pool, 7% in its read thread
and 3% in the loaders. A fifth of each successor's 15,000 hot keys was missing at any time. Under Zipf 0.99 most recently used keys are not used again soon, so a list
that is ordered by recency changes all the time, and each change is a disk read. On a volume of 3,000 IOPS, that would have used all of it for ever.

## Which keys to list

A model of the policy alone: one node's share of Zipf 0.99, three keys for each player, a budget of 14%, a sweep every 2.5 s, and 15 minutes. Coverage is the share of the operations that go to listed keys.

| Policy | 50,000 players, 25,000 ops/s: coverage; changes per second | 333,000 players, 50,000 ops/s |
|---|---|---|
| A new key counts as four times more idle (before) | 75.6%; 1,953 | 81.4%; 7,622 |
| **A new key counts as 60 s more idle** | 78.0%; 9 | 84.2%; 675 |
| 120 s more | 75.0%; 2 | 84.9%; 152 |
| A listed key stays until it is cold | 74.0%; 0 | 82.6%; 27 |
| A new key must be used in two consecutive sweeps | 78.7%; 559 | 85.7%; 206 |
| That, and 60 s | 79.3%; 5 | 85.7%; 207 |
| The most popular keys, known in advance | 81.4% | 86.8% |

The two that compare sweeps are slightly better, but need a record of every key of the last sweep. A longer hold keeps the players who have logged out in place of those who have logged in.
A short list gets a shorter hold, since 100 reads per second cost nothing.

Two things follow from a hold. Ties had been broken in slot order, which would now leave the last slots without any key for good, so the hash breaks them.
And when the keys in use exceed the budget, something is left out permanently. That should be the largest keys: a miss costs one read, and in `population` one key of seven has 60% of the bytes.

## Following

| Step | Share of all samples in the loaders, followers and storage's read threads; `game`, one profile each |
|---|---|
| `FollowLog` every 10 ms, lists as before; overloaded at 100,000 ops/s | 37% |
| The hold, and one disk read for a key in place of two; 60,000 ops/s | 6.1% |

After that, a stream delivers every 100 ms and applies a slot's records itself if they are under 64 KiB, a sweep runs at most every 5 s, and the scheduler passes over its tables once a second while nothing changes.
Those three were measured only together, in [performance.md](../docs/performance.md#takeover-with-large-players).

A backlog is still applied by another thread, because [a follower that stops reading](cold-slot-lifecycle.md#successors) loses its table in a burst.
There is one stream for each replica set and priority. It is replaced when its slots change, which costs as much as one poll did. In cluster version 5 the same stream ends at the end of the logs, and so is replaced every 100 ms.
