# A write that reached two full disks stalled its slot

Found by independent testing of storage (model-run). After each reconnection about 35 slots refused reads, deletes and takeovers until space returned.

**Cause.** The greeting always said that the disk had space, and a restarted node believed so for 250 ms. Exhausted replicas dropped the admitted records, which an owner cannot withdraw.

**Fix.** The node measures before it listens, and the greeting has the result. An exhausted replica accepts the tail that an owner sends again when it attaches, and copies for a claim that has waited 250 ms. So it takes exactly what did not commit without it.

**Tests.** `exhausted_disk_accepts_the_records_that_did_not_commit_without_it_while_they_fit`, `exhausted_disk_copies_the_adopted_records_of_a_claim_that_waits`.
