# A replica that was known to differ was served

Found by independent testing of the recorded defects (model-run), with a changed WAL record and corrected checksums.
GET returned the changed value although the scrubber had reported three different digests. A changed consumer name was never noticed.

**Cause.** A difference only scheduled a repair, and only on the node that found itself outvoted. Digests had the names of consumer groups, but not their state.

**Fix.** A node whose contents no peer confirms refuses fetches and scans of the slot, and compares it again every 2 s. The node
that finds a difference makes both peers check too. Digests include the groups' state from cluster version 5.

**Tests.** `consumer_that_a_peer_finds_to_differ_is_repaired`, `slot_with_three_different_replicas_is_not_served`.

**Damage in the memtable.** Found by reading. Records wait in memory for up to a minute, and the flush gave them new checksums without verifying their own. It now
verifies them, and the process exits on a mismatch, so that recovery reads the WAL's copy: `flush_does_not_give_a_damaged_record_a_new_checksum`. That costs one more CRC for each record.

**Not fixed.** Before the scrubber's pass nothing can tell the replicas apart without reading two of them for each load:
`difference_is_served_until_the_scrubber_finds_it`. An owner's checksum cannot replace that, since each replica folds records into values by itself. Two reads were not built.
They double the cost of cold reads, need replicas at the same LSN, and cannot be complete: with one zone down they can only refuse, and beside a witness only one replica has the data.

**Failed attempt.** Each fence made the slot disputed until a peer's digest matched, without a rate limit. The changed value was then refused instead of served. But a digest reads the
whole slot: the first GET after a takeover took 3.6 s with 2M keys of 100 bytes in the slot and 13.2 s with 8M, against 0.3 s (one run each, development build, busy machine). So every large slot would miss
the 10 s in an ordinary crash, and a later fetch of an evicted key would still read one replica. It was removed.

**Cost.** A slot cannot be loaded while its three replicas differ, or two differ and the third is down.
