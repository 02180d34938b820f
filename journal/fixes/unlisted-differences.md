# Unlisted differences from Redis

- **Found by:** independent testing of commands (model-run).
- **Symptom:** XREAD with BLOCK failed in a script, writes that read sent no `keymiss`, an ACL denial in a script had
  another code, and XTRIM with ACKED or DELREF raised `max-deleted-entry-id`.
- **Cause:** the first followed Redis 7.0, and the others were omissions.
- **Fix:** each follows Redis. The `keymiss` events of 42 commands were compared with Redis 7.2 and Valkey 9.1.
- **Test:** `script_reads_streams_without_blocking_and_reports_denials_as_redis_does`,
  `write_reports_the_absent_keys_that_it_reads`, `trimming_by_references_keeps_max_deleted_id`.
