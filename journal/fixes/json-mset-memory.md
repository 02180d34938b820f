# JSON.MSET took gigabytes, or asked for them

Found by independent testing (model-run). 100 assignments to `$[*]`, in 53 KB, killed a node. Three `JSON.GET` with an `INDENT` of 10,000 bytes did the same.
After the first fix, an `MSET` of one large and 1,000 small assignments asked for 4.3 GB and got `OOM`.

**Cause.** Deltas and text had limits of their own, far above the node's memory. The first fix took them from the reserved memory, but gave each assignment an equal share, so the largest set the size of all.

**Fix.** Each assignment gets what the earlier ones have left. Above 64 MiB the reservation grows by half instead of doubling.

**Test.** `commands_allocate_about_what_is_reserved`
