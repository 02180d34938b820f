# A witness without an owner kept its gap in memory

Found by independent testing (model-run). A gap of 1,000 MiB took 4,192 MiB.

**Cause.** Nothing committed the copied records, so no flush could fold them.

**Fix.** The witness first requests committed records, and commits them as they arrive.

**Test.** `witness_without_owner_commits_its_gap_as_it_arrives`.

**Cost.** Not measured.
