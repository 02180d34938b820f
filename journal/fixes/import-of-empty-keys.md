# An empty collection ended an import after it had begun to write

- **Found by:** public bug reports for Redis, whose old releases left such keys.
- **Cause:** the first pass found only the boundaries of values, and left their decoding to RESTORE.
- **Fix:** empty keys and empty list nodes are skipped. The first pass decodes every value, and finds duplicate keys by their hashes; a second pass compares the names.
- **Cost:** for a `game` file of 165 MB, in three alternating runs, the importer's user CPU time rose from 1.3 to 1.4 s to 2.1 to 2.5 s. Elapsed times were 5.9, 5.9 and 3.4 s before,
  and 5.5, 7.6 and 6.0 s after, at load averages of 49 to 108. The first pass has one thread for each file; decoding on several was not tried.
- **Not changed:** data after the end of a file is still refused, although Redis ignores it, because in an append-only file it holds writes.
- **Tests:** `skips_the_empty_collections_and_list_nodes_that_valkey_skips`, `finds_damage_and_duplicate_keys_before_writing`.
