# Pages of small entries were never compacted

Found by independent testing of residency (model-run). After a change from values of 80 bytes to 1,500 bytes, the resident size was 177% of `--max-memory`.

**Cause.** Entries of up to 128 bytes, and some larger ones, are in jemalloc's pages, which defragmentation neither measured nor moved.

**Fix.** It counts jemalloc's free blocks too, and reallocates those entries without a thread cache, in the event loops' arenas. The same run ends at 115%. A pass now copies every such entry.

**Rejected.** Slab classes for small entries need a wider bitmap on the hot path. In an arena of its own, the evictor would leave free blocks that no write can reuse.

**Test.** `pages_of_small_entries_are_compacted`
