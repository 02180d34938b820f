# A retry's CLUSTERDOWN hid an attempt that took effect

- **Found by:** independent testing (model-run), with go-redis and later with Jedis.
- **Symptom:** in a storage outage of 4 s, 12 of 12 writers got CLUSTERDOWN, which says that a write has had no effect. Each write took effect.
- **Cause:** the library timed out, repeated the write, and returned only that attempt's error. A node looked for a write in doubt only once the slot had admitted it.
- **Fix:** a write in doubt gets UNKNOWNOUTCOME in place of CLUSTERDOWN, TRYAGAIN or BUSY. The same run with go-redis then had none.
- **Cost:** that error does not end the doubt, since some libraries repeat it. So an equal write is refused once more after the outage.
- **Not fixed:** a MOVED from a node that knows nothing of the doubt, if it is the library's last attempt. Nor the TRYAGAIN of an overloaded node:
  replacing that one divided the errors of each repeated pipeline, and `overloaded_node_refuses_whole_pipelines_and_serves_the_others_in_time` failed.
- **Test:** `retry_of_an_executed_write_gets_no_cluster_down`.
