# ioredis and GLIDE left their WATCH on a slot's former owner

- **Found by** independent testing of clients (model-run). [An earlier fix](redirect-separates-watch.md) left it open.
- **Symptom.** A lost update, if the owner failed or the client reloaded its map between WATCH and MULTI.
- **Cause.** Both route each command separately, so the new owner gets an unconditional transaction.
- **Partial fix.** A client for optimistic locking watches in all its transactions, on each of its connections. If such a connection sends
  a write transaction without WATCH, for a slot that the node began to serve after the connection's last EXEC, it gets EXECABORT. A null would silently
  drop a transaction that was meant to be unconditional.
- **Result.** ioredis 5 and 6 and GLIDE, with six clients each on keys of all nodes, in six moves and a crash: 10 lost updates before, and 1 with 8 errors
  after (one run each).
- **Cost.** A connection's first unconditional transaction can get that error. Its retry executes.
- **Wrong guess.** No more seemed possible, since a new connection shows nothing, and a crashed owner cannot list its watchers. But it can report them beforehand.
- **Second fix.** The digests of watched keys now reach the next owner like [those of writes](../repeated-writes.md). It aborts an unwatched transaction that uses such a key, once for each report.
  The keys that a closing connection watches count too, since redis-rs replaces the one on which it has followed a redirect to an unknown node.
  An unconditional transaction on a key that was watched in the 0.4 s before the move gets that error too.
- **Then open,** and [fixed since](watch-of-other-key-lost.md): a transaction that uses none of its watched keys, or that arrives before the node has seen that close.
- **Tests.** `watches::client_that_always_watches_gets_an_error_if_its_watch_stayed_on_the_former_owner`, `transaction_fails_if_its_client_has_reloaded_the_map_since_watch`.
