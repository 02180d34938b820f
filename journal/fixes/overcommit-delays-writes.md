# Writes and large scripts waited for eviction although memory was free

- **Found by** independent testing (model-run), which saw large scripts wait for up to 19 s on a full node of 1 GiB, and by a review of the manual.
- **Cause.** The two [overcommit permits](../memory-plan.md#the-overcommit-permits-reserve-their-memory) reserve their worst case from the tables' share. While both were held, writes waited from 103% of `--max-memory` on.
  A new holder also waited until eviction had made room for the permits and all commands' reservations, with every other large script queued behind it.
- **Fix.** Both wait only if the resident size plus all reservations exceeds 90% of `--total-memory`.
- **Result.** A trace shows the permit passing between scripts without a wait for eviction. What remains is their queue, since large scripts run one at a time.
  The longest waits of eight such clients were 2.8 and 7.0 s, against 5.9 and 6.3 s before, on a machine whose other load hid any difference. The 19 s did not recur with either build.
- **Cost.** The peak is bounded by a measurement instead of by the plan alone. [The load in a cgroup](../memory-plan.md#all-roles-in-cgroups) covers that.
- **Test.** `overcommit_delays_neither_its_holders_nor_writes_while_the_process_has_free_memory`.
