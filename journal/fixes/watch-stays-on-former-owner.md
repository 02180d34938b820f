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
- **No complete fix is possible.** A new connection, or one that has had no or both kinds of transactions, shows nothing. The former owner could list its watchers in a planned
  move, but not after a crash, and nothing identifies one client's connections among those of a host. Only refusing every transaction of these libraries is
  safe, and for as long as an application may wait between WATCH and MULTI, which has no limit.
- **Tests.** `watches::client_that_always_watches_gets_an_error_if_its_watch_stayed_on_the_former_owner`.
  `transaction_fails_if_its_client_has_reloaded_the_map_since_watch` is still expected to fail.
