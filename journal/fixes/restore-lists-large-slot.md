# `--overwrite`, `--exact` and `--verify` failed if one slot had many keys

Found by independent testing (model-run). With a million keys in one slot and nodes of 1 GB, they ended with "the reply exceeds 45722784 bytes", even for one `--key`.

**Cause.** One `CLUSTER GETKEYSINSLOT` asked for all names.

**Fix.** They scan the slot with `CLUSTERSCAN`, with smaller pages if the names are long, and keep only the selected names.

**Test.** `slot_whose_names_exceed_a_reply_is_listed`

**Cost.** The user needs the permission for `CLUSTERSCAN`.
