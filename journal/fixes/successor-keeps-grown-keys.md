# A read replica kept hot keys that had grown, and refused all writes

- **Found by** independent testing (model-run).
- **Symptom.** With `--read-replicas` and `--max-memory 30MB`, followers kept up to 250 MB, and answered `OOM` for their own slots without end.
- **Cause.** Only a change of the selection dropped a successor's keys. Keys that were installed after it had become empty stayed, and grew with the log.
- **Fix.** When eviction is futile, successors' tables are dropped after those of handoffs, the largest first.
- **Cost.** Those slots are cold on that node until their hot keys are loaded again. Usage can exceed the limit until eviction has proved futile.
- **Test.** `successor_drops_grown_keys_instead_of_refusing_writes`.
