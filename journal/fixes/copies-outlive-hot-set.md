# Hot copies stayed after `--hot-set-percent 0`

- **Found by:** independent testing (model-run).
- **Symptom:** the replicas kept and updated the last lists and copies for good, and successors kept those keys.
- **Cause:** only an owner replaces a list, and with 0 it published nothing. An empty list was also sent only once, so a replica that was down then kept the old one.
- **Fix:** such an owner empties the lists that it finds. Empty lists are sent again like the others.
- **Test:** `owner_that_publishes_no_keys_withdraws_the_copies_of_earlier_owners`.
- **Cost:** about 10 bytes every 40 s for each slot whose keys have all cooled.
