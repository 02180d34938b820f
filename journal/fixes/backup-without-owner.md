# A backup failed while slots had no owner

- **Found by:** independent testing of backup (model-run).
- **How it showed:** "could not be read from a quorum" with three healthy storage nodes.
- **Cause:** only an owner advances the commit LSN, and only committed records were read.
- **Fix:** after 1 s without progress, the rest of the log that a claim would adopt is stored as the increment's tail. A later owner can reuse those LSNs, so only the last replayed increment's tail counts. An export still waits for an owner.
- **Failed attempt:** the first choice of a replica compared only log ends, and alternated between two of three. It never asked the only one that knew the commit LSN.
- **Test:** `backups_have_the_acknowledged_writes_of_slots_without_an_owner`.
