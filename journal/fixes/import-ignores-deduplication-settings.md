# A live import dropped message IDs if the source had other `stream-idmp-*` settings

- **Found by:** independent testing (model-run).
- **Symptom:** a stream that was created during the import got Tercet's limits, and 400 of 500 retries added a second entry after the cut-over.
- **Cause:** the replicated `XADD` does not carry the limits that the source gives a new stream.
- **Fix:** the importer reads the two settings when it connects. If they differ from Tercet's or cannot be read, the cut-over copies again each stream that got an `XADD` with a message ID. A `CONFIG SET` during a connection is not noticed.
- **Test:** `message_id_is_uncertain_if_the_source_has_other_limits`.
- **Cost:** with such a source, those streams lengthen the cut-over.
