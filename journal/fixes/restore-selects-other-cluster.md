# `--time` selected another cluster's backup

- **Found by:** independent testing of the operator's tools (model-run).
- **How it showed:** in a shared location, `restore --overwrite --time` wrote a staging cluster's keys into production with status 0, because only staging's backups covered that time.
- **Cause:** clusters were counted after the backups had been filtered by time.
- **Fix:** they are counted before.
- **Test:** `time_does_not_select_a_cluster`.
- **Cost:** such a restore needs `--cluster-id`, as its help already said.
