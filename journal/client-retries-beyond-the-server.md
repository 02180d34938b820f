# Reordering by clients that the server cannot prevent

All were found by independent testing of clients (model-run), and each has a test that is expected to fail.

**GLIDE and ioredis after a crash.** While the owner is unreachable, both send each command to a random node. In traces of GLIDE, the
new owner got about half of a batch directly, and the rest after another node's MOVED. It may thus get the second command and never the
first, which is the same input as from a client that sent only the second. It must execute that, so no server can keep the order.
ioredis retries at random even with a current map. Version 6 divides a pipeline on any MOVED, which a healthy node must send until
it learns of the crash. `redirect-to-failed-node.md` lowered that from 12 to 5 of 32 pipelines.
The conclusion was wrong: the owner can refuse such writes, as `retry-window.md` describes.

**A gap of over 50 ms.** A delayed segment has the same bytes and timing as a new request from a client that has read the error and given up.
Refusing until the refused command returns would starve that client. Closing the connection fails other slots' callers, and ioredis
repeats unanswered commands independently of refused ones. A longer gap only moves the limit, and delays each retry by as much.

**Libraries that repeat a whole pipeline** are [covered](fixes/refusal-repeats-executed-writes.md) unless it arrives in parts.
On Valkey 9.1, redis-rs's pipelines with BLPOP had 22 duplicates in 12 planned failovers.

**A message behind a refused write**, on a connection that callers share, looks like another caller's. Valkey 9.1 also publishes the PUBLISH that follows a MOVED.

`self-redirect-reorders-read.md` and `command-overtakes-ioredis-transaction.md` have two more.

## Options that were rejected on review

- **ERR for a refused part that arrives separately.** If the earlier write's reply has been sent, the input equals that of a sequential client on one key, which
  would get an error in each move instead of MOVED. A part that ends inside a request is covered already.
- **Delaying a message until the refused write is repeated.** After MOVED, the retry goes to another node, or is never sent. Any limit on the delay publishes the
  message early, and without one it blocks the shared connection.

## Further attempts on gaps in a pipeline

Model-run in the seeded test. Cells are failing runs of 500, with gaps of up to 220 ms, as after one lost packet.

| Attempt | go-redis | redis-py | rueidis | redis-rs, in moves and stops | Verdict |
|---|---|---|---|---|---|
| Unchanged | 46 | 14 | 20 | 32 | |
| A pipeline ends after 250 ms instead of 50 | 0 | 0 | 10 | 14 | Undone. It only moves the limit, and half of the failures on shared connections remain. Each TRYAGAIN would hold a pooled connection five times as long, and leave 50 ms of the recommended timeout of go-redis |
| Any refused write is reported like a [redirected one](overtaken-writes.md) | 46 | 13 | 20 | | Undone. Most failures are reads, or the repeats of go-redis. It also cannot help ioredis after a stall of seconds, which outlasts the report |
| redis-rs is forwarded until it uses another slot, also by a stopping node | | | | 5 | Undone. A client with one slot is then never redirected: its blocking commands fail for good, and its node needs 35 s to stop |
| redis-rs is forwarded again after its first error, and redirected after the second | | | | 32 | Kept, since it closes the gap behind a refused request at no cost. The stopping node remains |
