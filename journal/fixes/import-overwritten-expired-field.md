# An imported hash lost its TTL after a write over an expired field

- **Found by:** independent testing of the fixes to the import (model-run).
- **How it showed:** the cut-over completed, and hashes had no TTL. Valkey's own replica had lost them too.
- **Cause:** the source replicates HDEL and then the write, so a hash without another field is deleted and created again.
- **Fix:** a command that names the field that was just deleted makes the cut-over copy its key again.
- **Test:** `key_keeps_its_ttl_when_its_only_field_expires_and_is_overwritten`.
