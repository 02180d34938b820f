# A replica lacked the lists of hot keys

- **Found by:** reading the code.
- **Symptom:** a restarted replica lacked unchanged lists for up to 40 s. A replica that replaced another could lack them for good.
- **Cause:** an owner sent an unchanged list only with every eighth sweep, and ignored failures. It also grouped its slots by the replicas that they had at its claim, and sent each group to the replicas of its first slot.
- **Fix:** the owner updates the replicas of its slots. The next sweep sends a list if one of them is new, has restarted, or did not receive it.
- **Tests:** `unchanged_list_is_published_again_only_if_a_replica_may_lack_it`, `owner_learns_of_a_new_replica`.
- **Cost:** while a replica is down, each sweep sends all lists of its slots. Under load, most change with each sweep anyway.
