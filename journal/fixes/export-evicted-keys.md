# A live export succeeded after its target had evicted keys

- **Found by:** independent testing of the operator's tools (model-run).
- **How it showed:** with `volatile-lru` at `maxmemory`, the cut-over completed without 5,492 of 20,000 keys.
- **Cause:** the manual asked for `noeviction`, and nothing checked it. The markers have no TTL, so they remained.
- **Fix:** the start and each check of the markers read every primary's policy and `evicted_keys`. The exporter then deletes the markers and fails, so that a run after the correction does not resume from them.
- **Second fix:** a policy that was both set and withdrawn while no exporter ran went unnoticed. A run now resumes only if every `evicted_keys` is 0. `CONFIG RESETSTAT` or a restart in that time still hides the eviction, like any other write to the target. `--verify` finds it.
- **Tests:** `target_that_can_evict_keys_is_refused`, `eviction_ends_the_export_and_the_next_run_copies_the_key`, `key_that_was_evicted_between_two_runs_is_copied_again`.
- **Cost:** one INFO for each shard every 5 s. A target that has ever evicted a key is copied in full after each restart of the exporter.
