# A backup with a large string, stream or document could not be restored

Found by independent testing (model-run). With nodes of 2 GB, a stream of 80 MB ended a restore or an import after 60 s of retries, with "unexpected end of file" and no key's name.

**Cause.** Only lists, sets, sorted sets and hashes were divided. The other types went in one request of up to 512 MiB, although a node accepts a thirtieth of its memory, and disconnects above that.

**Fix.** [Every type is divided](../loading-in-parts.md). After a failed attempt the loader compares its largest request with the node's limit, and fails with the key and both sizes.

**Tests.** `values_above_the_request_limit_are_restored_and_imported`, `small_parts_rebuild_any_document`, `small_parts_rebuild_any_string`

**Cost.** A string or stream above 8 MiB, or a document above 1.3 MiB, is incomplete while it is written, like a large list. Such a stream's consumers restart their idle times.
