# Forwarding ends on an event

## Problem

Three timers ended forwarding while a client still needed it.

| Timer | Result |
|---|---|
| node-redis: 2 s from the move | A second drain postpones `SMIGRATED` for longer, so `execAsPipeline` got `MOVED`. This was the rare failure of `pipelines_keep_their_order_across_handoffs_and_evacuation` |
| redis-rs, redis-rb 4, node-redis 4: 0.5 s, and then a gap of 50 ms | A thread or event loop that stalled inside a pipeline got `MOVED` for its rest, and repeated the executed writes |
| Any library: the connection's creation, compared with the node's last takeover | One takeover ended forwarding for good on the existing connections |

## Design

The decisions are in `tercet-pipeline`, without I/O. Tunnels and their messages are unchanged.

**`SentReports`.** node-redis is forwarded until its connection has been sent a report that is newer than the slot's departure, and then for 2 s.
Those count from its next request, because an event loop that was blocked runs its timers before it reads its sockets. A connection that was opened after the report,
or was blocked until it had expired, would be forwarded for ever, so it gets a report of its own. That has a random sequence number: the client ignores one that it has seen.

**`ExecutedWrites`.** A request that may share a pipeline with an executed write is forwarded. What else can be done follows from each library's source:

| Library | Proof that the pipeline has ended | If the request cannot be forwarded | When the node stops |
|---|---|---|---|
| redis-rs | A request for another slot | `ERR` until a gap, since any retryable reply repeats the pipeline | `MOVED` after a gap of 50 ms |
| node-redis 4 | An error, since `Promise.all` reports only the first | One `ERR` | One `ERR` |
| redis-rb 4 | A closed connection, since it reconnects only before a call's first reply | `ERR` if the write's reply was still unsent, and otherwise a close | A close after a gap of 50 ms |

The last two are also closed after 5 s without input. After a reset, redis-rb would fail in its write, before the first reply, and repeat the pipeline. So the
node only half-closes, and discards input for up to 10 minutes. A connection with a watch, a transaction or a subscription is never closed for this.

**`Backlog`.** A takeover excludes a connection only until its socket has been empty, with every request dispatched, and a read follows at least 1 s after the loss.

## Results

One run each, on debug builds with three compute nodes, on a machine with a load average of 60. Ruby has 12 threads with pipelines of 500 `INCR`.
node-redis 4 has three clients with pipelines of 3,000, and blocks its event loop for 120 ms in each. Cells are pipelines with repeated writes / errors.

| Event | Client | 40fbccf1 | Now |
|---|---|---|---|
| Six drains and returns | redis-rb 4.8 | 2 / 0 | 0 / 0 |
| | node-redis 4 | 5 / 0 | 0 / 0 |
| Rolling restart | redis-rb 4.8 | 1 / 0 | 0 / 1 |
| | node-redis 4 | 3 / 0 | 0 / 4 |
| | node-redis 4, single commands on one key | 0 / 0 | 0 / 4 |

A node exited 3.3 to 3.6 s after SIGTERM, before and after. In a rolling upgrade from 40fbccf1, node-redis 6 had no error in 47,073 pipelines.

## Rejected without a measurement

- **Taking a change of slots for a pipeline's end with redis-rb and node-redis 4**, unless the connection has shown a pipeline for several slots. Busy clients would
  learn the map after a scale-out, but a connection's first such pipeline could be repeated. So they pay a second hop until they are idle or the node stops.
- **A longer gap, forced by withholding replies.** Above the client's timeout, that repeats writes too.
- **Closing instead of every `ERR` for unnamed clients.** go-redis 8 may look the same, and a closed connection inside a pipeline can make a library repeat it.
- **Closing node-redis 4 when the node stops.** Its next command would be written before it sees the close, and fail with an unknown outcome.

## Not fixed

- No reply and no close keeps redis-rs from repeating a pipeline, so its two exits still rely on a gap. It writes a pipeline as one buffer, so that
  needs a stall exactly between two of its requests. `redis_rs_gets_no_redirect_in_a_pipeline_whose_refused_part_is_delayed` is expected to fail.
- A library that resumes correctly can still execute a write, or publish a message, behind a refused write after a gap.
  It is redirected and not forwarded, so `client-retries-beyond-the-server.md` holds.

## Tests

`client_sessions/forwarding/end.rs`, of which eight tests failed before, and `node_redis_pipelines_get_no_redirect_in_consecutive_moves`.
This replaces the decision on unnamed clients in `refusal-repeats-executed-writes.md`: an error is better than a repeated write.
