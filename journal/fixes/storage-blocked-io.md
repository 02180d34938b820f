# A storage node with blocked reads or flushes was reported as healthy

- **Found by:** independent testing of the core (model-run).
- **How it showed:** with all reads, or all writes, of one node's run files blocked by FUSE for 25 s, the status stayed `healthy`.
- **Cause:** only WAL writes were timed.
- **Fix:** the engine's file operations and asynchronous reads are counted while in flight. One that lasts 10 s appears in the status, `/ready`, a metric and an alert.
- **Rejected:** recording the node as down. It still commits, and slow syncs in two zones must not look like the loss of a quorum.
- **Test:** `status_reports_a_blocked_flush`, which blocks the manifest with a file lease.
- **Cost:** two atomic operations per disk operation.

**Resizing.** Found by a review (model-run). The truncation of removed files and the allocation of a sparse WAL segment were not counted, nor were listings and
queries of a length. They are now. Test: `status_reports_a_blocked_resize`.
