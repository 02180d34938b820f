# Measuring a request from its arrival to its reply

**Problem.** With two storage nodes paused for 60 of every 80 ms, the median GET took 50 ms, and no metric, `SLOWLOG` or `LATENCY` showed it.
They all timed execution only. The status showed round trips for compute nodes, and could not name a storage node.

## The start of a request

An overloaded node's requests wait in the kernel, so a timer that starts at the read misses most of the delay.

| Option | Verdict |
|---|---|
| A marker that passes through epoll's ready list | Not built. It costs nothing per request, but misses the run queue, a paused process and sockets that are not being read |
| `TCP_INFO` | Not built. It needs a second system call, and counts in jiffies |
| **`SO_TIMESTAMPNS` and `recvmsg`** | Kept. It gives the arrival of the newest bytes of a read, so it never overestimates. Load shedding uses the same figure |

The timestamp is on the wall clock, so a step distorts it for the requests that are queued at that moment. No confirmation depends on it.

## One timer for each connection

A timer for each request would add two clock readings and a larger pending reply to every command of a pipeline. Instead, each turn of a connection
charges the time since its last turn to whatever the connection was waiting for. That also gives a read behind a write the phase `commit`, which is what its client sees.
Counts are exact. Durations are exact for clients that wait for their replies before they send more, and a sample for those that keep sending.
A first version counted the wait for a script's undeclared key as execution, which its test found.

`recvmsg`, the timestamps and the clock readings are about 2% of an event loop's profile at depth 1. Saturated `game` on the reference cluster
needed 39.1 and 37.0 µs per operation with them, and 39.4 and 34.6 without, so the runs do not resolve the cost.

## Slow storage nodes

A node's round trip is the lowest of the compute nodes' figures, because one slow caller would otherwise accuse all of its replicas. The threshold is relative to the
fastest node and not to the median, because two of three nodes can be slow. Each figure is a median of 3 s: a problem changes the cluster's
condition, for which rolling restarts wait.
