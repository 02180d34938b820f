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

**The MOVED that names the node itself.** A write that is in flight when a read gets it executes before the read's retry. Refusing that write
too would let the next one overtake it, which turns a wrong read into reordered writes. Without that redirect, ioredis never leaves a silent node.
Neither change was built.

**An ioredis transaction in a drain.** One that contains PUBLISH cannot be forwarded, and a concurrent command overtook it 41 times in 4 drains.
By its source, ioredis repeats a single command at once, and a transaction only after its promises settle. No fix was tried.
