# A slot that scripts kept busy was not evicted

- **Found by** independent testing (model-run).
- **Symptom.** Scripts that each fetched 500 KB took the tables to three times `--max-memory`, and writes to other slots got `OOM`.
- **Cause.** The evictor skips a locked slot, and a script evicted only after it had fetched 1 MiB itself.
- **Fix.** Above 105% of the limit, each fetch evicts. The evictor does not queue for the lock, since one long script would then stop the eviction of all slots.
- **Cost.** Above that level, each fetch under a lock also visits 1,024 keys or more.
- **Test.** `executions_that_each_fetch_little_evict_if_the_evictor_lags`.
