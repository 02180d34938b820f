# `check-restart` failed for hours after a replica had repaired itself

- **Found by:** independent testing (model-run), from reading the code.
- **Symptom:** after a scrub had found a difference, the status named the node and `tercet check-restart` failed until that node's next scrub.
- **Cause:** the node reported the count of its last scrub, which no repair lowers, and which the correct replica raises too.
- **Fix:** it reports the slots that are disputed now. A slot under repair counts as lagging, which fails the check too. `tercet_storage_digest_mismatches` and its alert keep the scrub's count.
- **Test:** `report_counts_a_digest_mismatch_only_while_the_slot_is_disputed`.
- **Cost:** the status no longer shows a difference that has been repaired.
