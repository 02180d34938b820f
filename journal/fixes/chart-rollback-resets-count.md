# `helm rollback` reset the autoscaler's counts

- **Found by:** independent testing (model-run).
- **Symptom:** with the autoscaler, a rollback failed with a conflict on `.spec.replicas`. With `--force-conflicts`, each zone went from 10 compute pods to 2 at once.
- **Cause:** the manifest held the count at the time of rendering, and a rollback applies the stored manifest.
- **Fix:** with the autoscaler, the manifest has no count.
- **Rejected:** omitting it always. Kubernetes resets a count that Helm removes to 1, so enabling the autoscaler or upgrading the chart would have removed most pods.
  An existing release keeps the count until Helm, with server-side apply, no longer manages that field.
- **Test:** `check_autoscaled_counts` of `cargo xtask chart`.
- **Not fixed:** a rollback to a revision that has a count.
