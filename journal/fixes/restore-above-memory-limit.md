# A restore failed for a hash above `--max-memory`

- **Found by:** independent testing of the operator's tools (model-run).
- **How it showed:** `WATCH aborted the transaction` for 60 s, although plain HSETs had written the hash under the same limit.
- **Cause:** a transaction with over 1,024 members needed the whole key, which was evicted after each load.
- **Fix:** none in the tools. A compute node now serves the members of such a key without loading it. That was [incomplete](restore-above-memory-limit-aborts.md).
- **Test:** `restores_a_hash_above_the_memory_limit`.
- **Cost:** none.
