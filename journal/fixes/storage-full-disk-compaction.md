# Compaction used up the reserve, and deletes then freed nothing

Found by independent testing of storage (model-run), with plain writes to real file systems. After 30% of the keys were deleted, every SET still got `DISKFULL`, and compaction failed once a second.

**Cause.** The reserve allowed for one step. A sweep frees a file only after its last slot, so its dead sections reach one file for each layer. Steps never shrank.

**Fix.** `background/workspace.rs`: with little space the sweep takes quarter steps, and in between copies the live sections out of the files with the highest dead share. No step writes into the last 32 MiB.
A full disk also ignores `--checkpoint-min-tail`, frees every dead section, and releases its recycled WAL segments.

**Not chosen.** Reserving the sweep's real peak: it takes gigabytes, and does not help a disk that is already full.

**Tests.** `deletes_free_a_full_disk_with_many_levels`, `deleting_keys_or_growing_the_file_system_ends_diskfull`, `another_node_in_each_full_zone_ends_diskfull`.

**Cost.** A nearly full disk rewrites some data several times.
