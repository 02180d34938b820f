# A replica that was known to differ was served

Found by independent testing of the recorded defects (model-run), with a changed WAL record and corrected checksums.
GET returned the changed value although the scrubber had reported three different digests. A changed consumer name was never noticed.

**Cause.** A difference only scheduled a repair, and only on the node that found itself outvoted. Digests had the names of consumer groups, but not their state.

**Fix.** A node whose contents no peer confirms refuses fetches and scans of the slot, and compares it again every 2 s. The node
that finds a difference makes both peers check too. Digests include the groups' state from cluster version 5.

**Tests.** `consumer_that_a_peer_finds_to_differ_is_repaired`, `slot_with_three_different_replicas_is_not_served`.

**Not fixed.** Before the scrubber's pass nothing can tell the replicas apart without reading two of them for each load:
`difference_is_served_until_the_scrubber_finds_it`.

**Cost.** A slot cannot be loaded while its three replicas differ, or two differ and the third is down.
