# `promote` revived a source that the previous release had demoted

- **Found by:** independent testing (model-run).
- **Symptom:** after a finished failover and an upgrade, `tercet promote` on the old source succeeded, and both clusters accepted writes. So it did if an exporter had demoted the source before an upgrade was finalized.
- **Cause:** a source without a handover was taken for one whose standby had not been promoted. Cluster version 6 stores no handover.
- **Fix:** `tercet demote` records the ID of its role, from cluster version 7. A first attempt did so at version 6 too, where a tester again got two writable clusters. Without that record, `promote` needs `--abandon-standby`. A second `demote` adds none.
- **Test:** `source_that_the_previous_release_has_demoted_is_not_promoted`, `source_is_demoted_before_an_upgrade_is_finalized`.
- **Cost:** calling off a failover that began at cluster version 6 needs that flag.
