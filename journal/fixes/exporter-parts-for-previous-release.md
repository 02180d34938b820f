# A new exporter failed at a large write to a standby of the previous release

- **Found by:** independent testing (model-run).
- **Symptom:** at a write over 4 MiB, each run of the exporter failed with `wrong number of arguments for 'standby|apply'`.
- **Cause:** it sent the write in parts, which that release does not know. Nothing was gated on the standby's release.
- **Fix:** the exporter sends each write whole if a node's `INFO` names that release. A client cannot read the cluster version.
- **Test:** `one_node_of_the_previous_release_rules_parts_out`. CI has no binary of that release, so the export itself was checked by hand.
- **Cost:** an exporter that runs while its standby is rolled back fails once. One that started before the standby's upgrade sends whole writes until it restarts.
