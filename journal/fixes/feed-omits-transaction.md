# The change feed omitted transactions that touched a feed's state

- **Found by:** independent testing (model-run).
- **How it showed:** a client added `HSET tercet-changes:{TAG} ...` to a purchase, and no feed printed the purchase. A standby merges records, so its feed lacked 198 of 200 writes that only shared a slot with another feed's stream.
- **Cause:** to keep two feeds from copying each other, a feed dropped every record that changed a member of such a key. It also dropped the key with its own stream's name, even if that stream was in Redis.
- **Fix:** a feed that prints, or whose target is not Tercet, leaves out only the state keys. One whose target is Tercet also leaves out appended entries that have a feed's form, if the record changes that stream's state.
- **Rejected:** dropping the stream that the state key names, which lets a client hide any key. Dropping a stream's creation too, since that can replace any key. A list of streams in the controllers, which misses a loop through two clusters.
- **Limit:** a client that may write `tercet-changes:*` can imitate a feed exactly, and so append such an entry unseen by a feed into Tercet.
- **Tests:** `change_of_a_state_key_hides_no_other_change`, `feeds_into_their_own_cluster_do_not_copy_each_other`.
- **Cost:** other feeds now report the entries of a stream in the cluster, unless `--match` excludes it. A feed into Tercet reports that stream's creation.
