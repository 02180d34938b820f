# An exporter demoted the cluster with the newer writes

- **Found by:** independent testing (model-run).
- **Symptom:** the standby was promoted and lost, and the source was promoted again. When the standby returned, an exporter demoted the source, and `promote` advised overwriting it.
- **Cause:** the fix that demotes an abandoned source replaced any writable role.
- **Fix:** the source [lists its current standbys](../standby-handover.md#which-of-two-promotions-is-the-later-one), and only their promotions demote it.
- **Test:** `exporter_demotes_no_cluster_that_was_promoted_later`, and the model's rule `ListCurrentStandbys`.
- **Cost:** one more write to the controllers in a promotion. If the order of two promotions is unknown, the operator must demote one cluster.
