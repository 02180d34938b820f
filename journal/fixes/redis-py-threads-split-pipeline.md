# Threads split a pipeline of redis-py

## Problem

redis-py 8.2 routes a pipeline's commands one by one, by a slot map that its threads share. If another thread gets `MOVED` meanwhile, the first part goes to the former
owner and the rest to the new one. The first part is redirected, and repeated after the rest has executed. The client reports success. Valkey has the same fault.

## Attempts

Both were prototypes on a debug build, run at the same time as the unchanged server, once, with a load average of 70. Four client processes with six pipelining threads
and one reading thread each went through 30 planned moves. Cells are reordered pipelines of all pipelines.

| Server | 1,000 commands, 1 slot | 1,000 commands, one of 16 slots | 100 commands, 1 slot | 100 commands, one of 16 slots |
|---|---|---|---|---|
| Unchanged | 8 of 1,134 | 5 of 900 | 0 of 19,368 | 0 of 19,253 |
| Forward pipelines, and delay each connection's first write on the new owner by 100 ms | 4 of 1,703 | 12 of 1,757 | 8 of 21,020 | 20 of 20,622 |
| Answer each connection's first pipeline on the new owner with `TRYAGAIN` | 2 of 396 | 1 of 413 | 0 of 17,933 | 0 of 16,081 |

**Forwarding and a delay** made it worse. Presumably a pipeline's own `MOVED` no longer stops the threads, so more of them are routing when the reader changes the map.

**Refusing** relies on the client's retry, which sends the failed commands of all nodes in their original order. It needs no timer, and left 3 of 13. But each
connection's pipeline is then repeated command by command, which more than halved the throughput of long pipelines. Clients without threads would pay too.

## Why no rule can be complete

- The new owner gets the second part alone, on a pooled connection. Another thread may have used that connection after the map changed, so the same bytes can
  follow any history. They also form a whole pipeline of a client that has the new map, which must execute.
- The first part is written after an unbounded delay if the new owner is earlier in the pipeline's list of nodes. Until then neither node knows that it exists.
- A first part of one command looks like the single command whose `MOVED` teaches the client the map. Without any `MOVED`, a drained node could not stop.

The fix belongs in the library, which should route a pipeline by one copy of the map. Until then an application needs a client for each thread, or a transaction.

A later attempt [fails the first part](../overtaken-writes.md) instead, unless both parts are single commands or the writes are equal.

## Test

`threaded_redis_py_keeps_the_order_of_a_pipeline_in_a_drain` is expected to fail. It runs the other thread between the routing of two commands.
