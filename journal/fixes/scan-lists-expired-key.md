# SCAN listed an expired key

- **Found by:** one run of `listings_are_exact_under_faults`, with the default seed.
- **Symptom:** a scan that began 267 ms after a key's deadline listed it, at about the time when all compute and storage nodes restarted.
- **Suspected cause:** a node reads slots that it does not serve from storage, and filters their keys by the storage nodes' time. Until its first grants, that time was 0, at which nothing has expired.
- **Fix:** without that time, the scan uses the controllers' median, or fails.
- **Test:** `former_owner_lists_no_expired_key` covers the filter. With the time forced to 0, an earlier form of it failed, and with that and the fix, it passes.
- **Still open:** about 35 restarts of the unfixed build, of one node and of all, did not reproduce the symptom. So the cause is unconfirmed, and W16 stays listed.
- **Cost:** such a scan asks the controllers once for each batch of slots.
