# A rolled-back controller disk passed as current after a run on another machine

- **Found by** independent testing of the core (model-run), before any release.
- **Symptom.** A deleted user returned. The volume had run on a second machine, and was restored on the first, which had not rebooted.
- **Cause.** The summary in `/dev/shm` knew nothing of the run elsewhere.
- **Fix.** Each `/dev/shm` has a random ID per member, and peers remember the last one that they saw take part. A different one makes the member wait for both peers.
- **Rejected.** Distrusting the summary whenever a peer has a later term would also block an ordinary restart after an election.
- **Test.** `controller::recovery::rolled_back_disk_does_not_vote_after_running_on_another_machine`.
