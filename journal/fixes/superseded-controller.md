# A leader whose address had moved to a replacement kept leading

- **Found by:** following a lead of independent testing of the controllers (model-run).
- **Symptom:** the leader's address was pointed at a new process while the old one still ran. After 20 s, `tercet status` still found no leader.
- **Cause:** the old process kept its quorum over its own connections. The followers reached the new one, so nothing looked unreachable.
- **Fix:** every second, a controller calls its own advertised address, and exits if another admitted process answers.
- **Test:** `controller_exits_if_another_answers_at_its_address`.
- **Wrong guess:** that two processes would win one term and lose changes. Six leader kills beside such a copy lost none of 954 new users.
- **Cost:** one connection per second and controller, and a new field in `PeerHealth`. A controller that cannot reach its own address is not checked.
