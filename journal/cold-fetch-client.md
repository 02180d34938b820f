# The compute side of a fetch

**Problem.** A fetch went from the event loop to a fetch thread and back, and a timer batched them for up to 3 ms. Five refusal rules kept fetches from
occupying the connections of other slots.

## Each event loop fetches for itself

It has its own connection to each replica, opened in advance also for the slots whose successor the node is. The link task runs when the loop ends its
round, so one write carries that round's fetches without a timer. A command that parks starts the fetches of the next 64 KiB of its pipeline.

With both sides replaced, uniform `game` on a cold node went from a read p50/p99 of 4.0/6.0 ms to 0.78/2.9. The two sides were not measured separately.

At 25,000 operations per second almost every message wakes a thread, and the profile is the kernel's: `finish_task_switch` and the wake-up's lock lead it,
and no function of Tercet has 1%. With one saturated event loop, a cold GET took 41 µs in all roles against 10 for a resident one. The loop's own 24 µs were
43% kernel, mostly the reply, and a flat profile of cache misses.

**A lighter wait gained nothing that we could measure** ("Try a lighter wait for fetches"). It replaced the `watch` channel and `FuturesUnordered`, which were 7%
of the profile. Alternating on a busy machine, the loop took 38 and 30 µs with it, and 33 and 26 without.

## A miss without a task

With four event loops a cold GET took 37 to 50 µs on compute, against 24 with one. The profile was flat, so we summed it by module. Of the loops' time, 41% was the kernel's. A quarter was
machinery that fetches nothing: the operation's future and its copy of the arguments (9%), a spawned task with a `watch` channel, a `oneshot` and `FuturesUnordered` (9%), and the map of missing keys
and the node-wide map of pending fetches (7%). Each miss also wrote five cache lines that all loops share: that map's lock, the manager's and the topology's reference counts, and two metrics.

The earlier attempt had replaced one of these parts, which is why it gained nothing. Now they are all gone from the common case:

- The inline path starts the fetch under the slot lock that it already holds, and leaves the request in the input. The response installs the key, and the request is dispatched again.
- Pending fetches are in a table of the thread, found by their ticket. Two loops can now read one key at the same time. That costs one more read per loop for a hot key, once.
- One task per thread installs a batch of responses, after prefetching their slots. A response gets a task of its own only if its slot is locked or its value is large.
- A failed fetch records the slot's refusal, so the second dispatch rejects the request and the rest of its pipeline by the existing rule.

A second miss of the same request, a transaction and a script take the general path, which shares these fetches.

| Cold GETs, 4M keys, four loops, two alternating runs on a busy machine | Compute µs per GET | Share in user code |
|---|---|---|
| Before | 36, 39 | 59% |
| Without a task | 35, 30 | 49% |
| Also prefetching the table's record of unknown keys (another series: 34, 32 without) | 26, 31 | 43% |

The prefetch by itself takes `tercet-data` from 10 to 8.5% of the loops' samples. What remains in the kernel is the reply's `send` (29% of the loop), the fetch messages (9%), and sleeping (9%), because
storage is the limit and the loops are half idle. The reply costs more than for a resident key: after a wait behind 1,000 other requests, the socket is no longer in the cache.

## Which replica

The one with the least estimate. That is the greatest of its recent latency, the age of its oldest request and its lease round trip, plus 0.3 ms in another zone. The age
matters most. A silent storage node is recorded as down only after 1.3 s, but is left as soon as one request is later than the other replicas' answers. Latency decays
while a replica is unused, so that it is tried again.

## Overload

A storage node refuses a fetch that would wait over 25 ms. That alone was not enough. On the slice, with a zone lost and the other disks capped at 3,000 IOPS, per survivor:

| | Refusals per second | Connections held by fetches | Other slots' failures in 25 s | Collateral, s |
|---|---|---|---|---|
| Storage refuses | 7,000 | 200 of 600 | 24,193 | 24.6 |
| **Each link also gets a window after a refusal** | 13,800 | 63 | 0 | 4.8 |

One run each. A refusal had cost two round trips, since the other replica is asked too. With the window, storage nodes refuse 13 fetches a second instead of 4,200. The claimed
slots do not recover in either run: the disks have 1,700 reads a second left, and need 2,400.

For a large key the rule is the same, with an estimate in place of a queue: a command waits if the key should load within 150 ms. The old rule waited 150 ms and then refused, which
failed commands for a 2 MB value whenever the machine hiccuped. Shedding, the limit of eight member fetches and the delayed refusal were deleted without a replacement.
