# A command that crashed its owner crashed each successor too

- **Found by:** a review of the code (model-run). No such command is known, so a debug build plants one: it panics at the key in `TERCET_ABORTING_KEY`.
- **Symptom:** the client retried after each closed connection, and every compute node exited in turn.
- **Cause:** nothing named the slot at fault, so it was taken over like any other.
- **Fix:** a thread records the slot whose command it executes. The handler of SIGABRT passes that to the main thread, and waits up to 1 s until the controllers have stored it.
  So the takeover already finds the slot quarantined. Its commands get `QUARANTINED`, which no library retries, and its keys do not expire. The leader ends that after 8 s, and after four times as long with each recurrence.
- **Rejected:** halving the suspected range after each exit, which needs no report. It costs up to 13 crashes, and mistakes an operator's repeated kills for a bad key. Leaving the slot without an owner, which makes libraries retry, and take the cluster for failed.
  A panic hook, which misses a failed allocation and a stack overflow. A quarantine until an operator acts, because a single crash must not stop a slot for over 10 s.
- **Limits:** a client that keeps sending the command crashes one node after each quarantine, in the end once an hour. No slot is named for a segmentation fault, a kill by the kernel, a crash in a script between its commands, or one while a value is loaded or a followed record is applied.
- **Tests:** `key_that_aborts_its_owner_leaves_the_other_slots_served`, `each_quarantine_of_a_slot_is_longer_until_it_is_forgotten`.
- **Cost:** one atomic load and a few thread-local stores for each command, and a key's hash for a replica read. Not measured. A crash takes one controller commit longer. It needs cluster version 7.
- **Gaps that a second test found:** an offload thread did not get the flag, so an expensive command still executed; the test now sends one. And SIGABRT from another process could name an innocent slot, so the
  handler checks the sender.
