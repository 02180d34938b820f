# An import failed when a slot's queued commands logged over 1 GiB

- **Found by:** independent testing of the operator's tools (model-run).
- **How it showed:** after a 7 s outage, 320 queued BITOPs ended the import with status 1.
- **Cause:** batches are limited by the size of their requests, not of their effects.
- **Fix:** a batch that is refused for its record's size is split and sent again. A late attempt of the whole batch fails the same way, or on its marker.
- **Test:** `commands_that_together_exceed_the_record_limit_are_imported`.
