# One large write or value stopped the standby

- **Found by:** independent testing (model-run).
- **Symptom:** after a RENAME of 80 MB on nodes of 2 GB, or with a string of 512 MiB, every run of the exporter failed.
- **Cause:** a record or an effect was one request, whatever the standby's limit.
- **Fix:** no request exceeds about 4 MiB. A copy divides strings. Any other larger effects are pushed to a list in parts, and one call applies them atomically. A record above an eighth of the standby's `--max-memory` causes a new copy. A live export to Redis copies the slot again for a write over 128 MiB.
- **Test:** `values_above_the_request_limit_reach_the_standby` in `changes/standby_values.rs`.
- **Cost:** the standby logs such effects twice.

Each of these reached a standby of the same size, by the log and by a first copy. The peak is the highest resident size of the standby's node.

| Nodes | Values | Peak |
|---|---|---|
| 1 GiB | A string of 255 MiB and a document of 63 MiB, which were the largest accepted; a field, element, member and entry of 25.6 MiB; a list and a stream of 300 MiB; a hash of 700 MiB | 843 MiB |
| 16 GiB | A string, field, element and entry of 512 MiB | 3,212 MiB |

The exporter holds about five times a slot's size while it copies it.
