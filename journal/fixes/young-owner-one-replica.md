# One replica's expiry moved the slots of an owner that had just started

- **Found by:** a review of the project's history (model-run). Commit 4647849b had changed the timing of `witness_gets_a_new_partner_while_its_owner_serves` to keep it passing.
- **Symptom:** with the test restored, an owner that had run for 3 s lost its slots 1.25 s after one link was cut, while a second replica was restarting. 40fbccf1 waited 2.5 s.
- **Cause:** that commit trusts a link's silence timeout after 1 s instead of 5 s. Its purpose was a fast takeover when two replicas agree, but it also shortened the case with one replica's word.
- **Fix:** in a process's first 5 s, an expiry at only one replica waits as long as in 40fbccf1. Two expiries still act at once.
- **Rejected:** restoring the 5 s, which makes a silent zone cost 1.65 s in a young cluster; and waiting until the other replica is recorded as down, which slows that double fault for owners of every age.
- **Note:** the takeover was safe, and an older owner has always lost its slots after 1.25 s in that situation.
- **Tests:** the restored test, and `owner_that_has_run_for_two_seconds_is_replaced_as_soon_as_any_other`.
