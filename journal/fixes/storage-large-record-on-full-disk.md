# One large record blocked every flush, or the WAL

Found by independent testing of storage (model-run). After a SET of 320 MiB with 520 MiB free, no flush completed. RENAMEs of 100 MiB keys during `DISKFULL` blocked the WAL of all three nodes.

**Cause.** Admission ignored a record's size and the unflushed bytes. RENAME counted as a removal, and on a full disk a large record went to the WAL.

**Fix.** Unflushed bytes count as used. A record file is created only with room for two copies, and is otherwise dropped. Replicas announce a quarter of their spare space, and the owner undoes a larger write and replies `DISKFULL`.
RENAME and RENAMENX are refused before they execute, because undoing them reloads the slot.

**Tests.** `write_without_room_for_its_flush_is_refused`, `rename_and_script_that_adds_data_are_refused_on_full_disks`.

**Limit.** The announcement is up to 250 ms old, so of many concurrent large writes one may not fit. See [storage-concurrent-large-writes.md](storage-concurrent-large-writes.md).
