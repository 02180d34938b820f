# Late requests after a warm takeover, and how long moves and claims wait

## What the late requests waited for

**Problem.** With warm successors, slots were served 0.25 s after a crash, yet recovery took about 2 s. We suspected three causes: absent keys, keys that had just become hot, and the queue at the disk.

We logged each late request and each fetch in one run of `silent-zone-3000`, with 50,000 players and disks of 150 IOPS. Seven of the 39 late windows were the takeover.
Apart from a few stalled writes, the others had one to four requests that waited for a fetch.

| Fetches in 30 s | Count | Over 45 ms |
|---|---|---|
| A receipt that a script declares and creates | 320 | 140 |
| Logins, and players who had just logged in | 266 | 122 |

That is 20 fetches per second, or a fifteenth of what two disks allow. They were slow only while scans saturated the disks.

| Option | Verdict |
|---|---|
| Successors hold a fingerprint of every key | Not built. It removes the receipts, but a login must read the disk anyway. Storage has no filter for a slot's oldest section, so the owner would have to publish them, and an answer would then depend on a list |
| Keys that the followed log writes are hot at once | Not built. Most of a player's keys are only read or changed in part, and a successor would hold a whole bulk load |
| **Background reads leave room for fetches** ([storage.md](../docs/storage.md#reads)) | The same run then had about as many fetches, and 12 of 500 took over 45 ms. On a quiet machine no window after the takeover was late |

One run with memory for a quarter took 4.2 s, with a quarter of the hot keys missing. Two more took 0.35 s. We did not capture the successors' state in the first. The benchmark waited only 9 s for lists to
arrive, which can take 10 s, and now waits 12 s.

## A claim's wait for its table

A claim dropped a table that had not caught up in 300 ms. On slow disks that trades a moment for a minute.

**Wrong first fix: 3 s for any table that was current.** A drain's target then held a slot without any hot key for 3 s, because its last record was too large to arrive.
The wait now grows with what would be lost, by 1 ms for each hot key of the tables that are still waiting.

## A move's wait for its target

A move waited at most 8 minutes, since the controller cancels a preload after 10. Doubling on slow disks needed about that long.

| Limit | Verdict |
|---|---|
| A longer time | Wrong for some disk |
| Until the missing keys have not decreased for a minute | A successor that waits behind a move's reads makes no progress, yet is not stuck |
| **Three reads for each key that was missing** | Needs no clock. It ends if the lists change as fast as they load, or the reads fail |

The controller's timeout restarts while the target reports such keys, and `check-restart` uses the same count.

**Urgent moves.** An owner with two shares gave slots back without waiting. In a scale-out every owner seems to have two, so the leader remembered which nodes were joining, and a new leader made the remaining moves cold.
But a cold move needs the same reads as a preload, with clients waiting for them. So shares no longer make a move urgent. The case for which that rule existed, the first node of a cluster's
start, is now recognized directly: the owner lacks most of its own hot keys.
