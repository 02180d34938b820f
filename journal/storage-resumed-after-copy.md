# A resumed process voted after a copy of its disk had run

Found by independent testing (model-run). About 270 of 286 acknowledged keys were missing after a fail-back.

**Cause.** Only a restart made slots unverified, and a witnessed mark of a later boot was ignored.

**Fix.** A mark of a later boot withdraws all votes and stops the process. A claimant without a mark that arrives first can still get a vote.

**Failed attempt.** Making slots unverified after 2 s without any compute node narrowed that window, but `heal_whose_links_return_over_ten_seconds_moves_no_slot` failed with it, for a reason that was not found.

**Test.** `mark_of_later_boot_withdraws_votes`.

**Cost.** Not measured.
