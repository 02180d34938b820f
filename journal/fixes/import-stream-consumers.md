# Consumers and `entries-read` differed after a live import (no bug)

- **Found by:** independent testing of the operator's tools (model-run).
- **Cause:** the source does not replicate them. After 6,000 random commands on 300 streams, Redis 7.2's own replica differed from it in the consumers of 185 and
  in `entries-read` of 252, and Valkey 9.1's in the consumers of 179. Tercet equalled the replica in all.
- **Not detected:** the replication stream has no trace of it. docs/migration.md now states the difference.
