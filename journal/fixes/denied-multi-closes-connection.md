# A denied MULTI made redis-py repeat the writes before it

- **Found by:** independent testing (model-run).
- **Symptom:** for a user without the permission for MULTI, a pipeline's earlier INCR was applied six times.
- **Cause:** every refused MULTI closed its connection, and the library repeated the pipeline on each new one.
- **Fix:** `NOPERM` keeps the connection, as in Redis. Only Tercet's own refusals close it.
- **Test:** `denied_multi_keeps_its_connection_as_in_redis`.
- **Cost:** as in Redis, the commands behind such a MULTI execute singly.
