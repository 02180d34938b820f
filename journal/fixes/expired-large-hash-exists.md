# A large hash without live fields existed again

Found by independent testing of commands and of residency (model-run). After eviction or a takeover, EXISTS gave 1 for a hash whose fields had all expired. HSET went into the dead key, and was deleted at that key's deadline.

**Cause.** A partial entry without any known field counted as proof that the key exists.

**Fix.** A partial hash exists only once it holds a live field. Otherwise the command samples member ranges, or loads the key. SCAN, KEYS, RANDOMKEY and DBSIZE read such a hash whole.

**Test.** `cold_hash_without_live_fields_is_absent`, `loading_hash_without_live_fields_is_not_listed`
