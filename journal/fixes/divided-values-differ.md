# Values that were sent in parts lost state, or no longer fitted

- **Found by:** independent testing of [loading in parts](../loading-in-parts.md) (model-run).
- **Symptom:** a restored stream of 1 MB lacked the IDMP records of its deleted entries, so a retry added its entry again. `restore --exact` failed for a stream of 4 MB.
  A pending entry above the last ID, or a member name of 70 KB, made a backup unrestorable.
- **Cause:** streams were divided by an estimate of 120 bytes for each entry, also inside one transaction, where parts only add bytes. The commands that rebuild a stream had been used only above 512 MiB, and skipped those cases.
- **Fix:** a stream is divided by the size of its payload, and a transaction divides only above 512 MiB. Deleted entries with a message ID get a placeholder, as pending ones do. A long name prevents division only if its member needs a path.
- **Test:** `parts_keep_the_message_ids_of_deleted_entries`, `parts_keep_a_pending_entry_above_the_last_id`, `value_is_divided_only_if_that_helps`, `object_with_a_long_name_is_divided`.
- **Cost:** a stream whose estimate is between 8 and 128 MiB is encoded once more.
