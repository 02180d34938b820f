# A successor dropped its keys while it claimed their slots

- **Found by:** independent testing (model-run).
- **Symptom:** with 33 GB on a node, a successor freed the 1.6 GB that it held for the slots that it was claiming, and answered `TRYAGAIN` for 16 s. Evacuations of a slow zone were reverted.
- **Cause:** the assignment ends a node's role as the slots' successor, but their tables kept that goal until the log was recovered. So they got a read replica's budget, which was zero.
  [Keeping regular slots warm](../warm-returns.md) had since hidden that for a first failure. A substitute successor, and any handoff's target that was short of memory, still lost their tables.
- **Fix:** an assigned slot has its own goal, under which its table is only followed. Its hot keys count as owned keys in the budget of the others.
- **Test:** `assigned_slot_keeps_its_followed_table_until_it_is_served`.
- **Cost:** one more request for the end of the logs in each claim. Not measured.
