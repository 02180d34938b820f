# GLIDE reordered pipelines for half a minute after two crashes

- **Found by:** independent testing (model-run).
- **Symptom:** after two of three compute nodes had crashed, thousands of acknowledged pipelines were reordered.
- **Cause,** from the library's debug log: it reloads its map at most every 15 to 30 s. Until then it sends each command for a failed node to a random port, and only a MOVED corrects that slot.
  The one remaining node had two ports, and both executed writes. So no MOVED ever came, and each pipeline was divided between two connections.
- **Fix:** after a takeover, a replica's port redirects the writes of such libraries to the first port. The part of the first pipeline that was redirected [fails if it was overtaken](../overtaken-writes.md).
- **Wrong guess:** the earlier model had the stale map, but not the second port, so it did not explain why six nodes were safe.
- **Cost:** one redirect for each slot.
- **Tests:** `replica_port_redirects_a_write_of_glide_after_a_takeover`, `stale_map_of_glide_reorders_no_writes_after_the_retry_window`.
