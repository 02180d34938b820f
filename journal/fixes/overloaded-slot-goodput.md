# An overloaded slot served only requests that were about to time out

- **Found by** independent testing (model-run).
- **Symptom.** With 1,500 connections that ran scripts on one slot and gave up after 250 ms, goodput was a quarter of the capacity or less. Before the [lock's queue](../slot-lock-queue.md) it was half.
- **Cause.** A request that waits for a lock has started, so it was never shed, and the queue admits the oldest first.
- **Fix.** While a slot's queue has advanced for 0.1 s without a gap of 50 ms, its waiters are treated like writes that wait for commits: their timeouts start the shedding, and old ones are refused.
  The condition keeps one slow script from causing refusals.
- **Cost.** Refusals take time from the loops, so goodput stays below the target of 90%. [Pipelines and transactions](overloaded-slot-pipelines.md) were covered later.
- **Tests.** `overloaded_slot_refuses_old_requests_and_serves_the_others_in_time`, `slot_is_overloaded_only_while_admissions_follow_each_other`.

Three alternating runs of development builds on five cores of a busy machine, with two event loops and scripts of 0.6 ms:

| Load | Figure | Before | After |
|---|---|---|---|
| 1,500 connections in a closed loop; capacity 1,270 to 1,590 per second | Replies in time, per second | 230, 184, 191 | 959, 1,055, 1,088 |
| | Timeouts per second | 5,370, 5,427, 5,416 | 25, 15, 3 |
| The case `scripts` of `tercet-bench suite overload`, with `--keys 1 --compute-threads 2 --threads 1` | Goodput, % | 85, 74, 71 | 78, 67, 73 |
| | Normal after, s | 0.90, 1.05, 0.95 | 0.40, 0.40, 0.65 |

The benchmark's open loop on 1,000 connections does not show the collapse, and may lose a few percent to the refusals.
