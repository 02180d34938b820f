# A live export fell behind on a slot whose keys kept expiring in the target

- **Found by:** independent testing of the operator's tools (model-run).
- **How it showed:** after an 8 s pause of the target, a busy slot with renewed TTLs was not written for a minute.
- **Cause:** a missing key is fetched, and the batch waits for the log to reach that fetch. By then other keys of the batch had expired.
- **Fix:** a batch that lacks a key also fetches those of its keys that expire within a minute. Fetching all of its keys was rejected, since one can be very large.
- **Test:** `busy_slot_catches_up_while_its_renewed_keys_expire_in_the_target`.
