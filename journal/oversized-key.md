# A key above `--max-memory` was loaded for every command, and never served whole

- **Found by:** independent testing of residency (model-run); the refusals in a developer's experiment (model-run).
- **How it showed:** with keys of 200 MB and a limit of 50 MB, 24 s of HGET and ZSCORE caused 40 loads and a peak of 571 MB. HLEN, once a second, got TRYAGAIN 15 times of 15. Independent testing of the tools (model-run) could not restore such a key.
- **Cause:** every access started a load, whose result was evicted at once, before a refused command was repeated.
- **Fix:** commands on members start no load of such a key. The fetched members, also absent ones, count towards the limit and can be evicted. A hash is searched for field deadlines as a stream, and loaded only if it has one. A command on the whole key waits for its load, as for any key of over a quarter of the limit that was evicted within 10 s of its last load. The same run had no load and a peak of 113 MB, and every HLEN succeeded.
- **Second fix:** only a second fetch made the members evictable, so one large HMGET could leave the node refusing writes. Independent testing of the fix (model-run) found that. Test: `first_fetch_from_an_oversized_hash_is_evicted`.
- **Third fix:** HMGET of 500 fields got TRYAGAIN for over 12 s, because storage refused part of each burst of fetches. Independent testing (model-run) found that. A command now has 8 in flight per key. Tests: `many_fields_of_a_flushed_oversized_hash_are_not_refused`, which depends on the disk, and `fields_of_an_oversized_hash_are_fetched_a_few_at_a_time`.
- **Rejected:** keeping the key resident for the retry would evict all other keys, and refuse writes with OOM meanwhile.
- **Tests:** `one_field_of_an_oversized_hash_is_read_within_the_limit`, `fetched_fields_of_an_oversized_hash_are_evicted`, `command_on_a_whole_oversized_key_is_not_refused`.
- **Cost:** a command on the whole key delays its connection for the load, up to 60 s.
- **Open:** that load still exceeds the limit. A rank or a length would otherwise have to be computed by storage.
- **Under concurrency (model-run):** three runs of 60 to 75 s found no wrong answer in about 100,000 commands. Twelve connections used members, shared counters, transactions, scripts and
  whole-key commands on keys of 2 to 9 times the limit, while the owner was killed or paused and a replica was paused.
