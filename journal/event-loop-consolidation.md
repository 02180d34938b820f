# Connections use as few event loops as the load needs

**Problem.** At 25,000 operations per second, a node with two event loops needed 81 µs of server CPU time per operation, and one with a single loop 62.
The cost is wake-ups: a half-idle loop sleeps between requests, sends batches of one record, and is woken by acknowledgements that the other loop reads.
The default of one loop per core was the expensive case, but one loop cannot take a takeover's load.

## Design

- A session moves to another thread whenever it has no operation and no fetch. Replies that wait for a commit move with it.
  The move happens when the connection is due for a turn, and costs two `epoll_ctl` calls, so idle connections cost nothing.
- A waker points to the connection's location, which changes under the lock of the former loop's wake queue.
- The balancer has one output, the number of active loops. An overload sets it to all loops, which is exactly the former placement.
  Doubling would take five steps on 32 cores, and a wrong guess upward costs only CPU time for 0.25 s.
- Utilization is the time outside the runtime's sleep, so it includes storage links, fetches and tunnels.
- The storage connections are all on loop 0. The `replication` thread of nodes with four or more loops cost two wake-ups per write at any load,
  so loop 0 takes its role while four or more loops are active.

Considered and not built: moving single connections from the busiest loop to the least busy one. It could separate light clients from a heavy one,
but the heavy client then moves in circles, and the placement is no longer a function that a test can enumerate.

## What sharing a loop exposed

- A pipeline of offloaded commands locked its slot again in the turn that unlocked it, so a waiter on the same loop starved.
  `--threads 1` always had this fault. A session now yields once after a suspended operation.
  The first version also yielded on a reset connection, whose next send then failed and discarded its remaining writes.
- Offload threads and script permits were divided among the loops. An offloaded command leaves its loop idle, so no overload would have spread them. They now belong to the node.

Without the yield, `pipeline_of_offloaded_commands_lets_its_loop_serve_their_slot` fails.

## Returning to one loop

At 25,000 operations per second, two loops are together 100 to 110% busy, where one is 75% busy. With a threshold of 85%, a node that had spread once never returned.
A node now tries one loop up to 110%. A wrong guess costs one overload of 5 ms in 4 s. With a threshold of 115%, the reference cluster at 150,000 operations per second
needed 66.8 and 63.6 µs per operation, against 67.0 and 68.2. Read p99 was 1.5 and 1.0 ms, against 1.3 and 1.1.

Since the first loop [polls](busy-polling.md), a node spreads above 90% utilization instead of 80%.

## What one loop gains

On the reference cluster at 150,000 operations per second, in three runs each, nodes with `--compute-threads 1` needed 54 µs per operation, and nodes that could use two loops 59.
Read p99 was 1.06 ms against 0.80. [Paced appends](append-pacing.md#what-each-change-gains) has the method.
