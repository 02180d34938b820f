# An owner that renewed but could not commit kept its slots

- **Found by:** independent testing of client histories (model-run).
- **How it showed:** with large packets dropped, writes failed for the whole fault, and the status was `healthy`.
- **Cause:** only lease renewals counted as evidence.
- **Fix:** compute nodes report stalled slots. They count as unserved, and move after 3 s if the replicas are sound and another node is not stalled.
- **Test:** `replaces_owner_that_renews_but_cannot_commit_unless_all_owners_stall`. On real processes the longest gap was 6.5 s.
- **Cost:** each attempt to return the slots can stall them again, at intervals that grow to 2 minutes.
