# A resumed exporter emptied the live target after another had cut over

- **Found by:** independent testing of migration (model-run).
- **Cause:** Any process recreated missing markers.
- **Fix:** Every write checks a run key in its shard. A missing key is set again only if the replication ID has changed and the controller knows no later export.
- **Test:** `resumed_exporter_does_not_change_the_live_target`.
- **Cost:** not measured.
