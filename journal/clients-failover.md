# Client recovery from a silent node

## Problem

A paused node's sockets stay open, so no client sees a connection error. The slots have a new owner after about
2 s; the question was which settings make each client find it.

## What was tried

Each cell is the longest gap between acknowledged writes after SIGSTOP, in one run of the failover test.

| Client | Settings | Gap |
|---|---|---|
| redis-py | 1 s socket timeouts | 2.1 s |
| fred | reconnect policy, 1 s unresponsive timeout | 2.2 s |
| ioredis | 1 s slot refresh, 2 s command timeout | 2.0 s |
| node-redis | 2 s socket timeout with pings | 4.6 s |
| GLIDE | topology check every second | no recovery in 60 s |
| GLIDE | a new client after each timeout | 3.1 s |
| redis-rs | 1 s response timeout | no recovery in 60 s |
| redis-rs | the same, and a new connection after each timeout | 2.0 s |

The wrong guess was that a timeout or a periodic check is always enough. redis-rs classifies a timeout as
"retry immediately", not "reconnect". GLIDE's tracker describes the same symptom (valkey-glide issue 5752). The
server cannot help, since the only node that these clients talk to is the paused one. The tests therefore use
unmodified clients and replace the client object, and docs/clients.md says that applications must.

Two more settings passed at first and failed on repetition:

- fred once took 42.7 s, while the logs showed the takeover finishing on time. fred restarts its unresponsive
  timer on every write, so it fired only in the 10 ms between a timeout and the next command, and would never
  fire under real traffic. Calling `force_reconnection` after a timeout replaced it.
- With the takeover delayed by 1.5 s, a BullMQ worker sometimes stopped for good, with its jobs intact in the
  queue. Shortening the command timeout to beat BullMQ's watchdog was a wrong guess: it failed again. Tracing
  24 workers at once showed that the watchdog reconnects, and in both stuck workers that connection attempt
  timed out and was retried. With ioredis's ready check off, 0 of 72 workers stuck, against 2 of 24.

## Re-sent writes are real

To force the dangerous case, the example test pauses all storage nodes, kills the owner and resumes them, so a
purchase commits after its connection is gone. With default settings, both the redis-py and the ioredis example
then sent one of 3,000 purchases twice, and got `already-charged`. Under the mixed fault schedule, 2 of 18,000
purchases were repeated after committing. None was charged twice.
