# A scan that began just after a crash omitted that node's keys

- **Found by:** independent testing of clients (model-run).
- **Symptom:** redis-py's `scan_iter` listed 2,000 of 3,000 keys, without an error.
- **Cause:** redis-py keeps the survivors' first pages, and drops the failed node once it has left the map. The survivors' cursors were
  then beyond the slots that they took over.
- **Fix:** after a takeover, a cursor moves back to the first of those slots. The two lowest bits of its minute count the node's takeovers, so
  cursors keep their size and stay valid across the upgrade.
- **First attempt:** one bit allowed one such move. Independent review showed that an earlier takeover used it up.
- **Second attempt:** independent review showed that a scan which alternates between nodes, as ioredis's does, then never ended. A node now
  moves back only a cursor that it finds in a cache of 65,521 of its own. It does so at most three times, because a peer that kept
  failing also kept a scan from ending (`scan_ends_although_another_node_keeps_failing`).
- **Third fix:** with few keys or a large COUNT, a successor's first call was also its last, and `scan_iter` listed 201 of 300 keys. redis-py drops
  a node only during its first round of calls, so its first call now returns a cursor at the end of the last slot. The second follows the takeover.
  Probing the other nodes before the last reply would leave a window. Test: `scan_of_redis_py_is_complete_if_the_first_calls_reach_the_last_slots`.
- **Fourth fix:** only a client that named itself redis-py got a second call. Every client now does, and the others keep their keys in the first reply, so a program that ignores the cursor sees no change.
  That costs a small scan one more call for each node. Test: `scan_of_an_unnamed_client_is_complete_if_the_first_calls_reach_the_last_slots`.
- **Test:** `scan_is_complete_if_the_client_drops_a_failed_node`.
- **Cost:** a scan that spans a takeover can repeat the keys that a successor has listed before it.
  `scan_iter` raises KeyError if a node leaves the client's map while the first round's keys are consumed. That [also affected](scan-iter-key-error.md) scans that needed only one round.
- **Still open:** a successor whose part of the scan has ended before the takeover, since no request follows, as for [KEYS](../keys-across-nodes.md).
  So is a successor that has four takeovers, or replaces the cursor in that cache, between two calls.
