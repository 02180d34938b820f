# Sparse pages of large collections exceeded the memory limit

- **Found by:** independent testing of residency (model-run).
- **How it showed:** after ten hashes with different value sizes had lost seven eighths of their fields, a node with `--max-memory 100MB` stayed at 445 MB.
- **Cause:** defragmentation moved only the entries of a table.
- **Fix:** it also moves the pairs of hashes and sets, the leaves of sorted sets, and the chunks of lists and streams, 128 for each hold of the slot's lock. The same run ends at 151 MB, after 7 s.
- **Test:** `sparse_pages_of_large_hashes_stay_within_the_limit`. As an expected failure it waited 5 s, less than the 10 s over which jemalloc returns free pages, so it now waits 15 s.
- **Cost:** a pass also copies every member of up to 128 bytes. Its duration was not measured.
