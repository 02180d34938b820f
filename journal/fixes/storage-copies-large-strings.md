# Large strings got all three storage nodes killed

- **Found by** [a load in memory cgroups](../memory-plan.md#all-roles-in-cgroups).
- **Symptom.** Two strings of 420 MB took each storage node above the 2 GiB that the sizing guide gave it.
- **Cause.** A string is one effect and one block. A flush held five or six copies of it, and a read five. Their buffers lasted until the flush or read ended, and jemalloc then kept the pages for 10 s.
- **Fix.** Buffers above 4 MiB are freed after each value, and a storage node returns blocks from 8 MiB on to the kernel at once. The guide now counts the largest value.
- **Cost.** Page faults for each such block.
- **Test.** `flush_and_scan_hold_few_copies_of_a_large_string`. No test covers the allocator's setting.
- **Not fixed.** Flushes, compactions and reads of different slots run at once, so their copies add up. A limit on concurrent large reads was not built: a read blocks on its reader and on other replicas, so it could deadlock.

Resident memory in MiB with strings of 200 MiB, in one run each:

| Step | Before | Pages returned at once | Fewer copies too |
|---|---|---|---|
| A flush of three padded strings | 1,165 | 1,161 | 737 |
| A load of one | 1,071 | 1,065 | 865 |
| Idle, 3 s later | 1,071 | 65 | 66 |
| A new string, beside the comparison and compaction of those three | 2,693 and 3,084 | 3,640 | 2,855 |
