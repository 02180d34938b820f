# Real libraries, checked from the stored data

## Problem

Each earlier test ran one library through one fault. Nothing showed which combinations of library, interface and fault give wrong answers, so the retry window covered only the libraries that someone had suspected.

## Design

`ordered_writes` in `tercet-compatibility` generates the workloads and checks them, once. A driver for each library only translates JSON requests into its calls. Each write appends a unique ID to a list, and its reply is the list's length.
Each library has 11 to 15 callers: single commands, unawaited commands, pipelines of one to three slots, transactions, WATCH and conditional EXEC, on dedicated, shared and idle clients. A crash comes while writes are in the replicas' sockets.

## Counts

Model-run, one run for each cell, with three compute nodes on a machine with a load average of 30 to 150 on 32 cores. Figures are writes, on a development build of cluster version 6; those in parentheses are for 40fbccf1, which has no conditional EXEC.
"Reordered" counts the acknowledged writes that are stored ahead of their caller's previous one. go-redis 9.24.1 ran through a driver that is not in the repository. No run lost a write, tore a transaction or contradicted a reply.

| Library | 20 crashes | 20 planned moves | 20 evictions | 8 pauses of 5 s | 8 storage outages |
|---|---|---|---|---|---|
| ioredis-5 | 0 (1,497 reordered, 952 repeated) | 0 (2 reordered) | 0 (0) | 2 reordered (2,742 reordered, 1 repeated) | 0 (5,476 reordered) |
| ioredis-6 | 0 (1,456 reordered, 897 repeated, 2 unguarded) | 4 reordered (5 reordered) | 0 (0) | 2 reordered (2,169 reordered, 1 unguarded) | 0 (5,128 reordered) |
| glide | 0 (44 reordered) | 0 (0) | 0 (0) | 0 (0) | 0 (0) |
| node-redis | 3 reordered (3 reordered) | 0 (6 reordered) | 0 (0) | 11 reordered (8 reordered) | 0 (0) |
| redis-py | 0 (405 repeated) | 0 (0) | 0 (0) | 22 repeated (11 repeated) | 0 (0) |
| redis-py-asyncio | 0 (115 repeated) | 0 (0) | 0 (0) | 7 repeated (9 repeated) | 0 (0) |
| redis-rs | 0 (2 applied after an abort, 225 repeated, 11 unguarded) | 2 unguarded (6 unguarded) | 0 (0) | 2 applied after an abort, 14 repeated, 7 unguarded (4 unguarded) | 0 (0) |
| go-redis | 0 (139 repeated) | 0 (0) | 0 (40 repeated) | 34 repeated (36 repeated) | 0 (0) |
| Acknowledged writes, all libraries | 1,370,348 (849,922) | 154,769 (213,124) | 204,975 (245,713) | 211,612 (172,034) | 241,645 (115,075) |

- Each crash is followed by the node's return, which the table omits. Those 20 moves reordered 34 unawaited writes of node-redis (26) and 2 of ioredis (24), and left 16 transactions of redis-rs unguarded (9).
- redis-rs also had 1 to 3 transactions in each run of 20 crashes that replied null although they had executed. A WATCH that has stayed on another node aborts their retry.
- All remaining reordering is of writes that did not await the previous reply, except for one pipeline of threaded redis-py in an earlier run. The pauses were run before a paused owner stopped redirecting its old writes.
- 40fbccf1 was upgraded, rolled back, upgraded again, finalized and restarted, zone by zone, under this load. Of 866,533 acknowledged writes, 2 unawaited ones of ioredis 6 were reordered, and 2 transactions of redis-rs were unguarded. No write got `UNKNOWNOUTCOME` for a recovery.

## What it found in the first retry window

| Finding | Fix | Cost |
|---|---|---|
| redis-rs and go-redis repeated writes in each of 6 crashes | A window of 1.5 s | Their writes fail for that time |
| redis-py repeated transactions after 2.9 to 3.6 s, since they reload the map only at every fifth failure | 5.5 s for transactions | The same |
| GLIDE, ioredis 6 and redis-py executed a conditional transaction's commands alone, in about half of the moves | Only EXEC gets the redirect | None seen for their ordinary transactions, with redis-py 6.4 too |
| ioredis 6 repeated the requests for a silent node after the window | 3.5 s, unless the failed node's host refuses a connection | Writes resume 2.5 s later after a silent failure |
| A client that stalled for 1.2 s reordered and repeated writes, in 7 of 8 clients. An overloaded machine had caused that too | The window starts at a connection's first write, and outlasts a gap | A slow client gets one more error |
| A BullMQ job that ended in the window ran twice | Scripts with a `:stalled` key are exempt | In 3 crashes, no job ran twice, and one stalled. `add` still fails |

One client of an overloaded run reordered 20 writes after a storage outage. That was not reproduced. By ioredis's source, its retries await a reload of the map, which can take 1 s, so a loss of all leases now counts as a silence.

## Not fixed

- **Unawaited writes in a move.** Any change of the client's map lets the next write overtake one that is still at the former owner.
- **Retries after a timeout** of redis-py, redis-rs and go-redis. A window would have to outlast a timeout that the application chooses, and is 5 s by default in two of them.
- **WATCH of redis-rs.** It follows a redirect to an unknown node on a new connection, and replaces that when its map arrives. A redirect to the same node first might avoid that, and was not tried.
- **The late window** of an old connection. No event on it proves that the map is current, since ioredis and GLIDE fetch the map on other connections. Many reads of the slot would make it likely.
- **`ECONNREFUSED` in the error's text** would make BullMQ retry, by its source, but also idle its worker for 15 s.
- After a crash, go-redis's `Watch` kept dialling the failed node for over 6 s in the first runs on both builds.

## A forwarded read of a key that is loading

In 2 of 60 planned moves, on a machine with a load average of about 100, ioredis reordered a pipeline, and once 67 unawaited writes, without an error. Both times the new owner was slow to load its keys.
Its session for a tunnel did not know that ioredis must wait for a load, and replied TRYAGAIN. ioredis 6 then sends each command of a pipeline to a random node. A tunnel now carries that behaviour.
The timing fits that cause and a test reproduces it, but those two runs were not traced.

## Three more runs

Each had 20 crashes, 60 planned moves and 20 evictions, on a machine with a load average of 40 to 150. The last two are development builds. No write was lost or applied twice, and no eviction caused a violation.

| Library | bbda1998 | ea6b8363 | 4f288dcd |
|---|---|---|---|
| ioredis 5: unawaited writes reordered in moves (C4) | 11 | 7 | 2 |
| ioredis 6: the same | 16 | 11 | 3 |
| node-redis: the same | 0 | 1 | 0 |
| GLIDE, redis-py, redis-py with asyncio, go-redis | 0 | 0 | 0 |
| redis-rs: transactions that lost their WATCH; that replied null although executed (C1) | 25; 1 | 14; 1 | 18; 2 |

The fall for ioredis is probably the machine's load, since no change aimed at it. In the first two runs, go-redis's `Watch` had not left the crashed node after 6 s in 8 of the 20 crashes: by its source, a failed dial there reloads no map.
A few callers of a shared node-redis client also took over 6 s, because their commands timed out after 5 s in its queue.

BullMQ's `add` lost, repeated and reordered no job through a crash, with 8 producers that each had about 60 errors. GLIDE's hang in a scan (O19) also happened in two of four runs with Valkey 9.1, so it is in the library.

## More seeds of the state machine's test

CI runs 200 seeds of each of its 158 scenarios. Seeds 200 to 3,199 had 85 violations, and seeds 3,200 to 5,199 had 8 after the first fixes. The rows give the cause of the traces that were read, one to three of each kind. Each fix has a test that fails without it.

| Runs | Cause | Result |
|---|---|---|
| 18: fred, go-redis, redis-py, valkey-py and redis-rb 4 | A barrier counted its gap from the last refused request, so requests for other slots, or the rest of a partial one, did not prolong the refusal | Fixed. A library with one caller always needs a full gap |
| 36: node-redis and StackExchange.Redis | A write that had changed nothing awaited its confirmation when its node paused. It got MOVED, and its retry followed the client's later writes | Fixed |
| 1: ioredis | The owner refused a forwarded read, and the forwarding node the writes behind it, so the owner opened no retry window | Fixed |
| 3: ioredis | A retry after a pause came through a third node, and a tunnel carried only the window of a crash | Fixed |
| 1: Lettuce 6 | A slot moved twice. A forwarded request and the one behind it were redirected to different nodes | Fixed |
| 22: ioredis with WATCH, as in seed 269; 1 without | The model omitted the retry window after a takeover, and took a planned move for ended once a key was evicted | The model is corrected |
| 1: GLIDE | A transaction on a new connection, long after a pause | C1 |
| 9: node-redis, as in seed 314 | A pipeline arrived for over a second after its first MOVED, and then had a gap of over 50 ms | C12 |
| 1: redis-rb 4 | The node that its write was forwarded to paused, which closed its connection | C3 |

## One reordered pipeline of ioredis 6

In one CI run with a load average over 100, `pipelines_keep_their_order_across_handoffs_and_evacuation` stored the sixth write of a pipeline after its second. The slot had moved seven times, at intervals of 0.6 to 1.2 s, without a takeover.
28 more runs did not reproduce it, and the guess was that redirects arriving in parts had been swapped like unawaited writes. That was wrong: [the map lacked the redirect's target](fixes/map-omits-redirect-target.md).

## Load shedding and an ioredis without a name

20 clients of ioredis 5 with `disableClientInfo` sent bursts of five writes while 400 connections overloaded their owner. All 20 reordered writes, because an unnamed library was taken to have one caller
for each connection, and got TRYAGAIN. Its `info` in lower case now marks a shared connection. A client that sends without a pause had not shown this, since its last byte is never old.
