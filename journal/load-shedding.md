# Shedding load only after clients have given up

**Problem.** At ten times its capacity, one event loop with 10,000 connections and a client timeout of 250 ms completed no request in some seconds. Each request waited
longer than the timeout, so the loop worked only for closed connections. `tercet-bench suite overload` reproduces that.

## What starts the shedding

| Option | Verdict |
|---|---|
| A fixed limit on the queue delay, as in CoDel | Not built. A closed loop of 1,000 connections, a bulk load and a starved machine all exceed any limit below 250 ms, and their clients want the replies. Several libraries pass TRYAGAIN to the application |
| The age of a connection's own backlog | Not built. A shared connection above capacity looks exactly like a bulk load. So such connections are never refused |
| **Connections that close while their request waits for a busy loop** | It is the harm itself, and it shows the clients' timeout. The cost is that the first wave of requests times out |

## What a refusal costs

A refusal of one command needs the same read and write as its execution: about 12 µs against 20. Its client then sends another at once. So with `C` connections and a
refusal after `B`, a loop spends `C / B` turns per second whatever it does, and `B` must be as near to the timeout as possible.

An ordinary refusal also withholds its last byte for 50 ms, with ten timer turns, to find the end of the pipeline. Input that has lain in its socket for longer has
already had that gap, so it is refused in one turn. That needs the input to be smaller than any receive window, or the gap could be the sender's wait for room. The kernel's
timestamp is a wall clock. A step forward during an overload could hide a gap, for the requests that are queued at that moment.

## Libraries without a name

They first got `TRYAGAIN` too. An ioredis 5 without a name then reordered the writes of 20 of 20 clients, because later writes overtook its retries. Its handshake is now
recognized, but another library could do the same. Shedding only reads would leave phpredis without protection from a surge of writes, and a repeated read could still see a later write.
So they get `UNKNOWNOUTCOME`, which none repeats. With `TRYAGAIN`, the seeded test finds a reordering.

## Attempts

Goodput in percent of the capacity, in one run each of 6 s on a busy machine, whose noise is about 15 points. The first two columns had 15,000 and 6,000 connections, and from the fifth row on 10,000 and 5,000.

| Design | Commands | Pipelines of 16 | Scripts of 0.4 ms | What went wrong |
|---|---|---|---|---|
| No shedding | 60 | 64 | 6 | Scripts share the loop in slices of 0.2 ms, so all of them finish late |
| Refuse at 75% of the timeout; a first slice of 5 ms | 76 | 42 | 88 | The timeout was forgotten after 1 s, so each reconnection wave collapsed again |
| Remember it for 10 s; refuse without a dispatch | 54 | 78 | 86 | The queue moved to the finished replies, since a send costs more than a read |
| Send finished replies first | 58 | 64 | | **Refusals alone occupied the loop.** Goodput fell to 0, and the retries kept it there after the surge |
| Defer without a turn, and limit the time for refusals | 83 | 44 | 63 | The timeout was underestimated, which doubled the refusals |
| Use only upper bounds of the timeout | 119 | 88 | 72 | Reused connection indexes blocked the head of the deferred queue |

Writes of 100 KB went from 48 to 77 when single writes were refused in the wait for commits. [performance.md](../docs/performance.md#overload) has the final figures.

Serving the newest request first was not built: a closed loop just below the limit would bury requests, and so keep the shedding on for ever. Holding back new connections
would suit this generator, whose handshake may take 5 s, but not a library that applies its command timeout to the handshake.

**The limit at that time.** Beyond about a thousand waiting connections for each loop, the others time out and reconnect, which costs more than a refusal. The generator reconnects
only 400 times per second and thread. Clients that reconnect at once would leave less goodput, which was not measured.

## Commits stalled in a long round

An overloaded loop sends finished replies before it starts requests, and did all of that in one round. The first loop also has the connections to storage, which run only between rounds.
With 400 clients of slow scripts, and a seventh of a core for the loop, 15 rounds in 15 s took over 100 ms, and the longest 452 ms, all of it in that queue. On slower cores that once exceeded the commit timeout of 3 s.
A round now ends after 200 ms, and the queue takes no new connections until it is empty, so the order of turns is the same. No test covers that limit.

The first version ended the round after each time slice. That left no round over 100 ms in two such runs, against 23 and 28, and the guess was that it would cost nothing. But pipelines of 16 then had a goodput of 58 to 59% on a quiet machine,
where they had reached 73%. The table compares limits on ten cores of a busy machine, in alternating runs of 12 s whose measured capacity varied by a factor of three.

| Limit of a round | Goodput, % | Without a limit, in the neighbouring runs |
|---|---|---|
| 0.2 ms | 46, 59 | 55, 72 |
| 5 ms | 48, 63 | 55, 72 |
| 25 ms | 58, 31, 49 | 67, 41, 71 |
| 200 ms | 58, 51, 62 | 65, 37, 85 |

Each shorter limit lost every pair, and the last row is within the noise. We concluded that the loop spends over 25 ms at a time on finished replies. That was wrong: with pipelines, counters later showed at most 2 ms, so these pairs differed by noise.
A round is one time slice again.

## Replying just before the timeout

Pipelines of 16 on 5,000 connections had a goodput of 45, 62 and 50% in three runs of 12 s, with the limit of 200 ms. A profile and counters in the loop showed where its time went:

| Work | µs each | Per second | Share of the loop |
|---|---|---|---|
| Executed pipelines | 55 to 59 | 9,700 | 55% |
| Refused pipelines: a read and a send | 17 to 20 | 5,000 | 12%, their limit |
| Connections that timed out: the close, the new connection and its handshake | about 100 | 2,000, the generator's limit | 20% |
| The rest, mostly the runtime, events and the links to storage | | | 13% |

**The limit.** `C` connections that get each reply after `W` need `C / W` turns per second. If an execution costs `e` and a refusal `r`, the loop executes `(1 - r C / W) / (e - r)` of them.
With `e` = 55 µs, `r` = 17 µs and `W` = 232 ms, that is 92% of the capacity, and 96% if `W` were the whole timeout. The loop executed requests after 125 ms and refused them after 200 ms,
so it needed 15,000 refusals per second. It had time for a third of those, and the other clients timed out and reconnected, at five times the cost.

Each row adds to the one above. Each is one run of 12 s on ten cores whose speed varied by 30% within a run, so only large differences count.

| Change | Goodput, % | Worst second, % | Normal after, s |
|---|---|---|---|
| None | 50 | 37 | 3.15 |
| Execute and refuse at 80% of the timeout, with a quarter of the time for refusals | 59 | 43 | 1.10 |
| Execute at 90% and refuse at 94%, with a third | 77 | 68 | 0.90 |
| A connection that its client has closed leaves the queue at once | 64 | 19 | 2.25 |
| The margin follows the measured service time. The loop collects all events once requests wait for 50 ms, and so sees the first timeouts at once | 87 | 53 | 1.00 |
| No underestimates of the timeout | 98 | 88 | 0.85 |

The timeout is the least of several upper bounds, so one wrong bound lasts for the whole overload. Three were found, which made a timeout of 250 ms into 114, 170 and 96 ms:
the time was read only at the start of a long round; a second event of a closed idle connection counted as abandoned input; and a write that waited for commits omitted its time in the socket.

On a quiet machine, whose capacity was 217,000 to 264,000 per second, three runs of the last row had 80 to 83%. With `r` = 0.31 `e`, the formula gives 74 to 86% there. **So the target of 90% needs a cheaper refusal**, of which about
two thirds is the `sendto` on loopback. Writes of 100 KB had 73 to 86%, where an earlier build had 78 to 92% in other runs. Refusing one means reading it, and that case was not profiled.

Independent testing (model-run) then found that clients which half-close with their request started the shedding: one run refused 3,875 pipelines, and none after the fix. Only an end of input that arrives after its request now counts.

The last runs were of 12 s on ten cores of a shared machine. With that fix, pipelines had 72, 81 and 105%, against 48% for bbda1998 in one run, and large writes 86 and 89%, against 43 and 38%.
One run of pipelines between them, on a build without that fix, **had only 8%**. It was already late throughout the two seconds before its surge, at half of the capacity. The cause is not known, and may be other load on those cores.

| Also considered | Verdict |
|---|---|
| Time slices of 1 ms | 85% against 64% in one pair, but the counters showed the same cost per pipeline. Not kept |
| Refusing or closing on another thread | Not built. It would raise the figure only by using a core that the benchmark leaves idle |
| Holding back new connections | Still not built, for the reason above |

## TRYAGAIN after a cold takeover

Retries no longer multiply the work of storage, and nothing was changed for that: each link has a window, and a miss asks one replica. One cold node read uniform keys from
disks of 1,000 IOPS, in one run each.

| Offered per second | Served in the last second | Fetches that the node began | Sent to storage | Refused there | Disk reads |
|---|---|---|---|---|---|
| 2,500 | 2,474 | 36,600 | 38,300 | 119 | 38,000 |
| 25,000 | 4,377 | 125,100 | 44,500 | 3,959 | 40,300 |

The counts are since the node's start. The other 86,000 fetches were refused within the compute node.

### The wait of go-redis and redis-py

Other libraries get this error at once. For these two its last byte waits 50 ms, for the end of the pipeline. Three ways to avoid that were examined by their source, and none was built:

| Option | Why not |
|---|---|
| Reply at once, and refuse what follows within 50 ms | The next input is usually another caller's, from the pool. It would be refused too, and then wait, so the connection is held all the same |
| The same, but let later reads execute | With a fifth writes, that postpones the wait by five requests, and gives it to a caller whose slot is healthy |
| Take input under 512 bytes that ends with a request for a whole pipeline | redis-py sends a large command with a system call of its own, and go-redis's buffer size is a setting. The rest of such a pipeline would execute, and be repeated |

## All servers on one core

Three nodes of each role shared one core, and the generator had another. `tercet-bench compare --population --players 3000 --surge 6 --connections 3000 --timeout 1s` gave these figures on a machine with a load average above 100, which took a part of both cores.

| Case | Capacity per second | Goodput, % | Failures after the surge |
|---|---|---|---|
| All data resident | 45,000 | 74 | For 2 s |
| The same, with pipelines of 16 | 143,000 | 84 | For 3 s |
| `--memory-percent 5 --online-percent 100` | 3,100 to 6,200 | 86, 125, 71, 71 | For 5 to 12 s |

The collapse to 10% that an independent test had seen did not occur, but 80% is not reached reliably. In the first case no request waited long enough to be shed.
In the last, the core is still full at half of the capacity, so the backlog drains slowly. The evictors take a quarter of it at any load. They lock every slot in each round, and these nodes had only about 3 MB each. That was not changed.

## A pipeline that fills the receive window

If the window ends exactly between two requests, the start of a long pipeline looks like a whole one, and all of it can be refused. None of these was built:

| Option | Why not |
|---|---|
| Execute any input of several requests above 32 KiB | Pipelines of 32 to 128 KiB would no longer be shed, which harms more than a rare refusal |
| Ask for `tcpi_rcv_wnd` before the read | It needs Linux 6.2, and a system call for each refusal |
| Wait a round trip for further input before refusing | It is exact only for nearby clients, and delays each refusal of a large write, which is nearly late already |
