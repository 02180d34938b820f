# KEYS failed on a changing slot, and locked a cold one

- **Found by:** independent testing of the fix for [half of a RENAME](keys-half-rename.md) (model-run).
- **Symptom:** if a slot took writes and its names exceeded the memory limit, KEYS stalled the writes for 2 s and got TRYAGAIN.
  In a script on a cold slot of 100 MB behind slow links, it kept a SET waiting for 28 s.
- **Cause:** any write during a read of names invalidated the pass, and the third pass kept the lock. Nothing bounded the reads under
  the lock of an enclosing transaction or script.
- **Fix:** while the lock is released, the slot records which keys were written and whether they exist. Those behind the cursor are
  applied to the reply, which is then the state at the end of a single pass. An enclosing transaction or script is undone with TRYAGAIN
  after 2 s of reads if a command waits for its slot, or after 100 ms if a handoff does. DBSIZE, SCAN and RANDOMKEY share that limit.
- **Tests:** `keys_lists_a_changing_slot_whose_names_take_seconds_to_read`, `keys_in_a_script_does_not_lock_a_cold_slot_beyond_the_outage_limit`.
  `keys_lists_one_state_of_a_changing_slot_whose_names_exceed_the_memory` checks the merge; on fast links it also passed before.
- **Second fix:** independent testing found that the names of the locked slot filled the memory, so that other slots got OOM. The
  execution now evicts them, as it does fetched keys. Test: `names_that_a_script_lists_are_evicted_while_it_runs`.
- **Cost:** such a script never succeeds on a slot that stays both busy and evicted.
