# SCAN listed an expired key

- **Found by:** one run of `listings_are_exact_under_faults`, with the default seed.
- **Symptom:** a scan that began 267 ms after a key's deadline listed it. All compute and storage nodes were restarting.
- **Cause:** a node reads slots that it does not serve from storage, and filters their keys by the storage nodes' time. Until its first grants, that time was 0, at which nothing has expired.
  A starting storage node answers reads and renewals on separate threads, so a read can be first. In the run's logs, the scan began 180 ms before the storage nodes had started,
  the key's slot was in its first batch, and the deadline had passed while they were paused.
- **Fix:** without that time, the scan uses the controllers' median, or fails.
- **Test:** `claimant_lists_no_expired_key_before_its_first_grant` stalls the lease connections, and fails in every run without the fix. With plain restarts of all nodes,
  2 of 25 scans listed the key without the fix, and none of 50 with it.
- **Wrong guess:** the first 35 attempts showed nothing. If the commit of the slot's last record is not on disk, the read waits for the claim, and so for the grants. Writes to another slot take it there.
- **Cost:** such a scan asks the controllers once for each batch of slots.
