# The only usable replica was not compared with a lagging one

- **Found by:** independent testing (model-run).
- **Symptom:** a replica's files differed under valid checksums at its start. One peer lagged and the other was down, so a scan returned the changed value, although the lagging peer had the right one.
- **Cause:** replicas were compared only at the reader's LSN.
- **Fix:** before it scans a recovered slot alone, a node compares the selection at the lagging peer's LSN. A difference fails the scan and makes the slot disputed, which also stops its fetches. That covers loads, backups and snapshots.
- **Tests:** `only_usable_replica_is_not_scanned_if_it_differs_from_a_lagging_one`, `only_usable_replica_is_served_if_it_equals_a_lagging_one`.
- **Cost:** such a scan reads twice, and sends the peer two requests for each lagging slot. Its time was not measured.
- **Still open** (`only_usable_replica_is_not_served_if_it_differs`):
  - A record after the lagging LSN has one copy, so [no fix is possible](../storage-differing-replica.md).
  - A flush past that LSN removes the state to compare. The scrubber's digests skip the keys that were written since, but read the whole slot, which took 13 s in an earlier attempt.
  - A fetch that precedes every scan of its slot is compared by the compute node, which still accepts the last copy. That path was not changed.
  - A replica that was rebuilt from an uncompared copy can later confirm its source.
