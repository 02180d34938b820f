# The MOVED that names the node itself hit pipelines and watches

- **Found by** independent testing of clients (model-run).
- **Symptom.** The last read of a pipeline got it. ioredis 6 also replaces the connection on it, which drops a WATCH that was
  already on its way.
- **Cause.** Only the remaining input was checked, and the replaced connection kept accepting WATCH.
- **Fix.** A request inside a pipeline is never redirected. For 1 s afterwards, a WATCH on that connection is redirected too,
  unless it is a retry.
- **Tests.** `map_reload::last_read_of_an_interrupted_pipeline_is_not_redirected`,
  `watch_is_redirected_on_a_connection_that_ioredis_is_about_to_replace`.
