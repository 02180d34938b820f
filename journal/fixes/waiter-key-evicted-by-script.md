# A script evicted the destination of a blocked BLMOVE

- **Found by:** independent testing of the core (model-run).
- **How it showed:** at `--max-memory`, a script pushed and then read over 1 MiB of evicted keys. The waiter stayed blocked, and a later LPOP took its element.
- **Cause:** a waiter's keys are fetched before the push, and the script's own eviction removed them before the waiter ran.
- **Fix:** that eviction skips the keys of waiters.
- **Test:** `script_that_fetches_after_a_push_does_not_evict_the_destination_of_a_waiter`.
