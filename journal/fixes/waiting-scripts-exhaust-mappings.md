# Scripts that waited for one slot aborted the node

- **Found by:** independent testing of the core (model-run).
- **Symptom:** with 18,000 scripts that declared no key, the node aborted or could not allocate a stack.
- **Cause:** such a script waits for its slot on its own stack, which takes four memory mappings. The limit on suspended scripts counted only
  those that had used a time slice. Scripts that wait for a fetch were not counted either.
- **Fix:** a script takes one of 2,048 permits before its stack. Those that hold a slot have their own permits, since the others wait for them.
- **Rejected:** counting them towards the existing limit, whose BUSY would fail requests that succeed today.
- **Test:** `scripts_that_wait_for_a_slot_use_a_bounded_number_of_stacks`.
- **Cost:** while that many wait for one slot, other scripts without declared keys wait too.
