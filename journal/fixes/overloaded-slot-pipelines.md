# An overloaded slot completed no pipeline or transaction in time

- **Found by** independent testing (model-run).
- **Symptom.** 400 connections sent pipelines of three scripts, or transactions, to one slot, and gave up after 250 ms. None was refused, and they timed out instead.
- **Cause.** Only [single commands](overloaded-slot-goodput.md) were refused in the queue of a slot's lock. Each command of a pipeline also passed through that whole queue again.
- **Fix.** A pipeline is refused as a whole while its first command, or the EXEC of its first transaction, waits. Once it has begun, its commands precede the other waiters.
  That applies only while the loop sheds, and only within the clients' timeout, so a bulk load cannot keep the slot.
- **Cost.** A loop that sheds parses a waiting pipeline twice. An EXEC that follows the reply to its MULTI is no longer refused while it waits for commits, as the manual had stated.
- **Tests.** `overloaded_slot_refuses_whole_pipelines_and_completes_the_others_in_time`, `overloaded_slot_refuses_old_transactions_and_serves_the_others_in_time`, `urgent_ticket_displaces_the_last_eligible_one_until_it_is_dropped`.
