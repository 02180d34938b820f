# An empty collection ended an import after it had begun to write

- **Found by:** public bug reports for Redis, whose old releases left such keys.
- **Cause:** the first pass found only the boundaries of values, and left their decoding to RESTORE.
- **Fix:** empty keys and empty list nodes are skipped. The first pass decodes every value, and finds duplicate keys by their hashes; a second pass compares the names.
- **Not changed:** data after the end of a file is still refused, although Redis ignores it, because in an append-only file it holds writes.
- **Tests:** `skips_the_empty_collections_and_list_nodes_that_valkey_skips`, `finds_damage_and_duplicate_keys_before_writing`.
