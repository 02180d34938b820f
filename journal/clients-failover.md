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

## Re-sent writes are real

To force the dangerous case, the example test pauses all storage nodes, kills the owner and resumes them, so a
purchase commits after its connection is gone. With default settings, both the redis-py and the ioredis example
then sent one of 3,000 purchases twice, and got `already-charged`. Under the mixed fault schedule, 2 of 18,000
purchases were repeated after committing. None was charged twice.
