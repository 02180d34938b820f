# The only usable replica was not compared with a lagging one

- **Found by:** independent testing (model-run).
- **Symptom:** a replica's files differed under valid checksums at its start. One peer lagged and the other was down, so a scan returned the changed value, although the lagging peer had the right one.
- **Cause:** replicas were compared only at the reader's LSN.
- **Fix:** before it scans a recovered slot alone, a node compares the selection at the lagging peer's LSN. A difference fails the scan and makes the slot disputed, which also stops its fetches. That covers loads, backups and snapshots.
- **Fetches:** a compute node accepted the last copy at once. It now fetches the key from the lagging replica at that one's LSN. If the value is another, it asks the first replica at that LSN too, and fails if they differ.
  Only a key that has changed since costs the first replica a second read. Storage's comparison was not used, since each such request takes a thread.
- **Tests:** `last_copy_is_not_used_if_it_differs_from_a_lagging_replica`, `only_usable_replica_is_not_scanned_if_it_differs_from_a_lagging_one`, `only_usable_replica_is_served_if_it_equals_a_lagging_one`.
- **Cost:** such a scan reads twice, and sends the peer two requests for each lagging slot. Its time was not measured.
- **Still open** (`only_usable_replica_is_not_served_if_it_differs`):
  - A record after the lagging LSN has one copy, so [no fix is possible](../storage-differing-replica.md).
  - A flush past that LSN removes the state to compare. The scrubber's digests skip the keys that were written since, but read the whole slot, which took 13 s in an earlier attempt.
  - A fetch's comparison is refused, or takes over 50 ms. Failing then would make the last copy depend on the disk of the replica that lags.
  - A replica that was rebuilt from an uncompared copy can later confirm its source.
