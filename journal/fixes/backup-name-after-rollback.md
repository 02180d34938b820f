# After a rollback, a backup's reader name blocked drains

- **Found by:** independent testing (model-run).
- **Symptom:** a continuous backup ran with the new, the old and the new binary. A drain then waited for its first new name, for up to a day.
- **Cause:** the name has the location's ID, which is inherited from the latest backup, and the previous release draws that at random. That release removes no name either, so a rollback alone had the same result.
- **Fix:** the backup uses the previous release's name until the upgrade is finalized. A stored ID would have repaired only the second upgrade.
- **Test:** `reader_name_is_that_of_the_previous_release_until_the_upgrade_is_finalized`.
- **Cost:** two locations with one path on different machines share a name, as in the previous release, until their backups restart after `tercet finalize-upgrade`.
