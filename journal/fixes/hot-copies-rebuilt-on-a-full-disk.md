# A nearly full disk made its hot copies again every 5 s

**Found by** independent testing (model-run), before any release.

**Symptom.** A node without client writes wrote 186 MiB in 30 s.

**Cause.** An update checked the budget once, before it wrote. It then exceeded the limit at which all copies are removed, and the next update started over.

**Fix.** The plan reserves each slot's missing bytes first. Keys without room do not make an update due.

**Test.** `copies_give_way_before_the_disk_counts_as_full`.
