# Freed pages took a compute node over its documented memory

- **Found by:** independent testing of the core (model-run).
- **How it showed:** with `--max-memory 200MB` and pipelined SETs of 120 KB, the peak was 402 to 416 MB, and over 510 MB with 96 connections instead of 24. The documented figure is 370 MB.
- **Cause:** jemalloc keeps the pages of evicted values and of buffers for up to 10 s. They were 100 to 150 MB of the peak.
- **Fix:** every 100 ms, a node above 110% of its limit plus 100 MB purges them.
- **Rejected:** `dirty_decay_ms:0`, which costs system calls and page faults on nodes with memory to spare too.
- **Test:** `freed_pages_leave_a_node_that_exceeds_its_limit`.
- **Result:** 356 MB with 24 connections. With 96, it is 442 MB, of which 388 MB are in use, including the buffers of clients and of uncommitted writes. Those have their own limits.
- **Still open:** with 300 connections the peak is 499 MB: 73 MB of an empty process, 200 MB of tables, 68 MB of requests, and the rest log buffers and freed pages.
  That is within what connections are documented to add. Evicting for those buffers was rejected: their limit of at least 128 MiB would let a few
  large requests empty a small node's tables. `many_writers_of_large_values_stay_within_the_estimate_of_resident_memory` is an expected failure.
- **Cost:** page faults for the purged pages, only above that size.
