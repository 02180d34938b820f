# A restarted exporter erased the cluster with the newer writes

- **Found by:** independent testing (model-run).
- **Symptom:** after a failover, a supervised `export --overwrite` from the old source replaced the new source's keys as soon as that was demoted.
- **Cause:** nothing compared the clusters' histories. A demoted source was already refused, but not one that had missed an unplanned promotion and still accepted writes.
- **Fix:** `--overwrite` is also refused while the source lists a reader for the target. That name is removed only once the source is demoted, or has itself been the target's standby.
- **Test:** `source_that_missed_the_promotion_overwrites_nothing` in `changes/promotion.rs`, and `demoted_source_overwrites_no_cluster`.
- **Cost:** reattaching a standby that has abandoned the same source needs `tercet remove-reader`.
