# Serving reads at a follower

A follower's table was a private copy for takeovers, behind a blocking lock and without a log. Commands ran only on an owned slot. This entry covers how
a read runs on such a table once it has a read index, what goes to the owner, and what that costs.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the table lives | In `Follower`, found through a per-slot registry | In the slot's cell, like an owned one. Every loader would have needed the asynchronous lock, and every execution an optional log |
| When the read executes | After its index, straight from the input | Before, with a check afterwards, as at the owner. On a slot with constant writes nearly every reply would be void |
| Input that arrives during the wait | It is read, keeps its own arrival time, and requests its indexes at once | With one time for the connection, continuous input postpones the first read forever. Not reading makes a multiplexed connection wait for two round trips |
| What the follower cannot answer | Forwarded through a tunnel, with the reads behind it | `MOVED` makes libraries reload their map, and fails Jedis's pipelines. Forwarding only the one read needs a new index for the rest, since they must see what it saw |
| Scripts | The lock is taken for each command, and the script starts over if the table has advanced | A script that yields with the lock would block the thread that applies all slots' records |
| A locked table | The read awaits the next index | Polling each millisecond blocked an event loop for up to 0.2 ms for each waiting connection |
| Keys that only followers read | A sweep reports their hash prefixes to the owner: 1.4 bytes for each operation, and nothing on the read's path | A list from each follower in storage would need a merge and a budget there |
| Such keys that the owner has evicted | It asks for their names, and fetches them | Loading by prefix, which was built first, skips a key whose name is resident. A test found 14 of 20 keys listed |

## Misses

The first version fetched after the index, and installed the key on a blocking thread. That also applied all received records, which moved the table past its index, so the read
needed a second one. A cold follower ran about 100 threads. Now the fetch starts with the probe if the slot has had misses lately, and the event loop installs the key without applying records.

| Uniform GETs of 1M cold keys, 15,000 a second, 1 ms between zones, three alternating runs | Before | After |
|---|---|---|
| Replica read p50, ms | 2.78, 2.96, 2.70 | 2.33, 2.42, 2.27 |
| Replica read p99, ms | 7.1, 9.5, 10 | 7.2, 9.4, 7.8 |
| Cores of the compute nodes | 2.67, 2.62, 2.60 | 2.30, 2.25, 2.26 |

The same commit includes the change to evicted keys, and the later binary also has unpaced confirmations of probes and pushes every 10 ms, so the gain is not of this change alone.
Before these changes, `game` at 150,000 operations a second on 1,000 connections did not catch up with cold followers. [The next entry](replica-read-latency.md#cold-followers) repeats that case.
