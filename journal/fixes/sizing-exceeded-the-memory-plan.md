# The sizing guide recommended settings with which the kernel can kill a node

Found by independent testing (model-run). Its example set `--max-memory` to 70% of the memory, for which the node itself warns that its peak does not fit.

**Cause.** The example was older than [the division of the memory](../memory-plan.md).

**Fix.** The example keeps the default, on machines of 128 and 24 GiB instead of 96 and 16.

**Test.** `default_peak_fills_the_memory` covers the default.
