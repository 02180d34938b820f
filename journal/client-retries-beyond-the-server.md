# Reordering by clients that the server cannot prevent

All were found by independent testing of clients (model-run), and each has a test that is expected to fail.

**GLIDE and ioredis after a crash.** While the owner is unreachable, both send each command to a random node. In traces of GLIDE, the
new owner got about half of a batch directly, and the rest after another node's MOVED. It may thus get the second command and never the
first, which is the same input as from a client that sent only the second. It must execute that, so no server can keep the order.
ioredis retries at random even with a current map. Version 6 divides a pipeline on any MOVED, which a healthy node must send until
it learns of the crash. `redirect-to-failed-node.md` lowered that from 12 to 5 of 32 pipelines.

**A gap of over 50 ms.** A delayed segment has the same bytes and timing as a new request from a client that has read the error and given up.
Refusing until the refused command returns would starve that client. Closing the connection fails other slots' callers, and ioredis
repeats unanswered commands independently of refused ones. A longer gap only moves the limit, and delays each retry by as much.

**redis-rs repeats a pipeline that is refused in part.** An error that it does not retry would fail the other callers of its connection, whose
requests look like the rest of that pipeline. On Valkey 9.1, pipelines with BLPOP had 22 duplicates in 12 planned failovers.

**redis-rb 4 does so in any move.** It sends no library name or handshake, and writes each command separately, so its pipeline looks like any busy unnamed
connection. Forwarding for all of those would add a barrier to each of their moves, and repeat the writes of clients that drop a drained node. It was not built.

**A message behind a refused write**, on a connection that callers share, is the same case. Valkey 9.1 also publishes the PUBLISH that follows a MOVED.

`self-redirect-reorders-read.md` and `command-overtakes-ioredis-transaction.md` have two more.
