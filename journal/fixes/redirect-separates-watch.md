# A redirect separated a transaction from its WATCH

- **Found by** independent testing of clients (model-run).
- **Symptom.** In planned moves, GLIDE and ioredis lost 2 to 10 of about 10,000 acknowledged increments.
- **Cause.** The slot moved between WATCH and GET. The GET's MOVED changed the client's map, so MULTI to EXEC went to the new owner, which had no watch.
- **Fix.** For 10 s, reads of a watched slot are forwarded for every library. EXEC replies null, and the next WATCH is redirected.
- **Undone.** A further WATCH of that slot was acknowledged too. After an UNWATCH that went to another node, that began new transactions on the
  former owner, and lost updates (`further_watch_of_a_moved_slot_is_redirected`).
- **Second cause.** In a storage outage, the node closed all connections, and ioredis continued on a new one. Its watching connections now stay open
  (`stale_map::watch_of_ioredis_survives_a_storage_outage`).
- **Not fixed.** A client that reloads its map for another reason, or loses its connection, does the same. The new owner then gets the bytes of an
  unconditional transaction, which it must execute. A null for such transactions would drop other clients' writes. Valkey's failover loses the update too.
- **Tests.** `watches::reads_between_watch_and_exec_are_not_redirected`. `transaction_fails_if_its_client_has_reloaded_the_map_since_watch` is expected to fail.
