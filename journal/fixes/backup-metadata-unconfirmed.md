# An archiver without controllers stored stale users as current

- **Found by:** independent testing of backup (model-run).
- **How it showed:** a library and a user were missing, with exit status 0.
- **Cause:** it used the cached topology, whatever its age.
- **Fix:** a linearizable read every 200 ms and each increment confirms it. Listing and restore name the unconfirmed time, and the backup exits with 1 if its last increment is unconfirmed. Keys are still archived and restored, since a disaster can take the controllers first.
- **Test:** `archiver_without_controllers_stores_the_keys_and_reports_the_rest`.
