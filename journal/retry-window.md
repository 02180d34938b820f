# The owner refuses retried writes after a recovery

## Problem

After a crash, ioredis and GLIDE send each command to a random node, and follow its MOVED. The new owner gets them in any order, and gets a transaction without its WATCH.
ioredis and redis-py also re-send writes that had no reply. Every client reported success. `client-retries-beyond-the-server.md` concluded that the owner must execute such
a write. That was wrong: it may answer `UNKNOWNOUTCOME`, which none of them retries, and P5 permits errors for 10 s.

## Decision

`RetryWindow` in `tercet-pipeline` decides, from the profile's `failover_retry` and two times for each slot.

- **A takeover** is a claim of a slot that another process has served and not released. It counts from the start of service, and again from the advertisement, because
  clients scatter until then. A handoff cleared it, which [was wrong](fixes/handoff-ends-retry-window.md).
- **A storage outage** begins when the node refuses one of these libraries or closes its connections, and ends with the first admitted write or lease check. A stall that
  requests merely wait for causes no error: with two storage nodes paused for 0.6 s, ioredis and redis-py had none.
- A connection that predates a takeover gets its own window from its first write. redis-py does not, since an idle one has nothing to repeat.
- A request's arrival decides, not its execution, because it can wait in the node for longer than the window.
- A transaction whose WATCH is on the same connection is exempt. Its first attempt would have ended that watch.

## Measurements

Model-run, on `tercet dev` with development builds, at a load average of 20 to 75 on 32 cores. `docs/performance.md` has the busy clients in a crash.

| Fault and clients | Without the window | With it |
|---|---|---|
| Crash; idle ioredis 5, ioredis 6 and GLIDE, then one burst; 6 runs | 144 of 144 reordered | 0; every burst fails as a whole |
| Crash between WATCH and EXEC; ioredis 5 and 6; 6 runs | 96 of 96 executed | 0 |
| Crash while writes are in the replicas' sockets; ioredis and redis-py; 1 run | 32 of 32 repeated a write | 0 |
| Storage outage of 3 s; busy ioredis 5 and 6 | 16 of 16 reordered | 0 of 80 |
| The same; idle ioredis, then one burst | 16 of 16 reordered | **16 of 16** |
| Owner paused for 6 s; busy ioredis, writes only; 1 run | 2 of 16 reordered | 0 |
| Silent owner; busy ioredis 6 that also reads from the other nodes; 1 run | 8 of 8 reordered | **8 of 8** |
| Crash; BullMQ with default settings, about 80 jobs a second; 3 runs | No `add` failed; 0, 0 and 1 jobs ran twice; gap 0.37 s | 76 to 90 `add` calls failed; 2 jobs stalled for about 60 s, and 1 or 2 ran twice; gap 1.4 s |

No acknowledged write or job was lost in any run. In `clients_recover_from_killed_owner`, the gap of Redlock and rate-limiter-flexible rose from 0.4 and 0.6 s to 1.3 and 1.4 s.
Those of node-redis, connect-redis, redis-rs and fred stayed the same.

BullMQ loses most. It retries only connection errors, and its scripts were already guarded by tokens. It uses the application's own ioredis client, so its connections have no name of their own.

## What failed

- **Forwarding bypassed the window.** A busy ioredis connection to a random node looks like a pipeline for several slots, which is forwarded. Other nodes now redirect during a takeover's
  window. That was not enough: only the owner knows of a storage outage, and 2 of 16 clients still reordered. A forwarded request now carries its library's duration.
- From an earlier prototype: with the refusal on every node, GLIDE kept its old map, and 20 of 24 clients still reordered. redis-py re-sends after about 1.5 s, so it needs 2.5 s.

## Not covered, and not tried

`real-client-checker.md` has later work on the first three, and on BullMQ.

- **A silent owner.** ioredis destroys the connection 2 s after it has dropped the node from its map (`disconnectTimeout`), and repeats its writes then. A window of about 4 s should cover that, but only
  if the new owner can tell a silent node from a crashed one, for example by connecting to its client port. Otherwise every crash would cost 4 s. redis-py repeats after its 5 s timeout.
- **A connection that is opened later** cannot be told from that of a new client.
- Jedis, Predis and Lettuce also re-send after a closed connection, but in order. They get no window, so they keep both their recovery time and their duplicates.

## The late window

A connection that predates a takeover had its first write refused however late it came, which is an error beyond the 10 s of P5. Such a write repeats nothing, and can only be reordered
with others that its client has scattered at the same time. So it now waits 150 ms, which covers one round of retries, and executes if no other write follows. A transaction is still refused, for its WATCH.

A client with an old map reloads it at its first MOVED, and a random node is the owner with a probability of at most a half. So eight requests for the affected slots end the suspicion.
After reads, it lasts 2 s longer, because writes may have been scattered together with them. Ending it at the first single write would leave half of the clients of a three-node cluster unprotected.

BullMQ's `add` still fails in the first window. Its script takes a new job ID at each execution, so an exemption would add jobs twice. With a job ID of the application it would still reorder the queue.

## Retries after a silent owner

The real libraries ran with default settings through 12 pauses of 18 s, and 6 of 5 s. The table gives the delays after the failure at which executed writes were repeated.

| Library | Delays |
|---|---|
| redis-rs | 2.5 s, in 2 of the 18 pauses |
| redis-py | 5 s and 10 s, and its transactions when the node resumed |
| go-redis | 5 s, 10 s and 15 s |

redis-rs now has a window of 3 s after a silence. No window within the 10 s of P5 covers the other two, since they retry the silent node first, or ask it for the map. One of 6 s would have prevented about a fifth
of their repeats, and would triple the outage of clients with short timeouts. Refusing only the keys that the former owner wrote last would be narrow enough for a long window, but the new owner does not read that part of the log.
