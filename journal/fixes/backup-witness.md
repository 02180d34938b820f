# A backup failed with one zone down and a witness in another

- **Found by:** independent testing of backup (model-run).
- **How it showed:** "could not be read from a quorum" after 60 s, while writes committed.
- **Cause:** a witness refused the probe, since its log ends before what it acknowledged.
- **Fix:** `ProbeLogs` includes the witnessed position, and data is read from a replica that has it.
- **Test:** `backup_reads_from_the_partner_of_a_witness`, `log_end_needs_a_trusted_quorum_and_includes_witnessed_records`, `selection_avoids_stalled_and_lagging_replicas`.
