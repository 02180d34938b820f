# A redirect to a failed node reordered ioredis's writes on healthy slots

- **Found by** independent testing of clients (model-run), before any release.
- **Cause.** A healthy node repeated its `MOVED` to the failed owner for the rest of a pipeline, and a barrier delayed it beyond the takeover.
  ioredis had loaded the new map by then. It applies a redirect to the whole range, which now included healthy slots.
- **Fix.** ioredis gets `CLUSTERDOWN` instead of a `MOVED` that names a node that is down, and instead of the new owner's `TRYAGAIN`.
  It then reloads its map and repeats a pipeline as a whole. Holding the request until the takeover ends would delay other slots.
- **Cost.** Version 6 returns that error if other commands of the pipeline have succeeded, as version 5 does.
- **Test.** `map_reload::ioredis_is_not_redirected_to_a_failed_node`.
