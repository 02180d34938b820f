# A standby's SCAN was slow after slots had moved

- **Found by** independent testing (model-run).
- **Symptom.** After compute nodes restarted, a full SCAN of 30,000 keys took 2 to 7 s instead of 0.15 s. A cluster that is no standby took 0.2 s.
- **Cause.** A node lists its former slots from storage. On a standby it did so 32 slots at a time, and fetched each slot's marker before and after.
- **Fix.** A slot that fits in one segment has its marker in that segment, as of the same LSN. Only a larger slot needs the two fetches.
- **Cost.** The first segment of such a slot can be read twice.
- **Test.** `scan_of_another_nodes_small_slots_fetches_no_markers`.
