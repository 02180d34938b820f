# A live import dropped message IDs if the source had other `stream-idmp-*` settings

- **Found by:** independent testing (model-run).
- **Symptom:** a stream that was created during the import got Tercet's limits, and 400 of 500 retries added a second entry after the cut-over.
- **Cause:** the replicated `XADD` does not carry the limits that the source gives a new stream.
- **Fix:** the importer reads the two settings when it connects. If they differ from Tercet's or cannot be read, the cut-over copies again each stream that got an `XADD` with a message ID. So it does if a primary's process or its count of `CONFIG SET` calls has changed since the start, which covers a setting that was changed and restored. In such a run with Redis 8.8, 400 of 500 retries added an entry before, and none after.
- **Tests:** `message_id_is_uncertain_if_the_source_has_other_limits`, `stream_with_message_ids_is_uncertain_after_a_change_of_settings`.
- **Cost:** with such a source, those streams lengthen the cut-over. The importer keeps their names in any case.
