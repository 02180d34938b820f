# A script whose large keys exceeded the memory limit never ran

- **Found by:** the project's own records.
- **Symptom:** with `--max-memory 64MB`, a script or transaction on four strings of 25 MB got TRYAGAIN in each of 78 tries. So did those on lists and sets.
- **Cause:** it starts over for each large key that it lacks, and each load evicted a key that it needed too.
- **Fix:** the node adds up each slot's loads that are under 10 s apart. Once they exceed the limit and have repeated a key, that slot's large keys
  load under its lock, and the execution [evicts the earlier ones](script-fetch-memory.md). The first script then ran after 1 s.
- **Rejected:** comparing the keys' sizes with the limit. Undeclared keys are unknown, and a size in storage says little about that in memory.
- **Test:** `large_keys_of_a_script_or_transaction_may_together_exceed_the_memory_limit`.
- **Cost:** the other commands of such a slot wait for the loads.
