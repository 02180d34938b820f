# Each new key cost a disk read after a takeover

- **Found by:** a restart of all nodes on separate machines.
- **Symptom:** `population` creates more receipts than its logins miss keys. Until a slot was scanned, each cost a read, and two after a restart of the storage nodes.
- **Cause:** a slot's oldest section had no filter, since that would take most of the memory for small keys.
- **Fix:** it has one if its keys average 1 KiB. The previous release reads such a filter like any other. The section's keys are not checked against its inputs, so an absent key is confirmed only by a peer, as before.
- **Test:** `filter_of_a_first_section_with_large_keys_spares_reads_and_confirms_nothing`.
- **Cost:** memory of at most 0.25% of the data. Existing slots get the filter with their next checkpoint.
