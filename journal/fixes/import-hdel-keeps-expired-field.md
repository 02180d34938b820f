# An import lost a TTL, or failed, after Valkey's HDEL of a hash's last fields

- **Found by:** independent testing of the fixes to the import (model-run).
- **How it showed:** the hash had no TTL after its next write, or RENAME ended the import with "no such key".
- **Cause:** Valkey keeps an expired field, and so the key, but replicates the HDEL with all fields.
- **Fix:** the importer remembers which keys can have field deadlines. If one gets an HDEL of several fields and then another write, the cut-over copies it again.
- **Rejected:** copying the key of every HDEL of several fields, which would lengthen most cut-overs, and which expiry keeps sending during one.
- **Tests:** `key_keeps_its_ttl_when_hdel_skips_its_last_field`, `hash_of_the_snapshot_is_renamed_after_hdel_skips_its_last_field`.
- **Cost:** a table entry of 16 bytes for each such key, and the copies.
