# One silent storage node stalled a live export

- **Found by:** independent testing of the operator's tools (model-run).
- **How it showed:** after the target had expired 6,000 keys, the lag grew without end.
- **Cause:** each key was fetched from a random replica, so a third of the fetches waited 3 s.
- **Fix:** fetches prefer replicas that have not failed in the last 30 s, and then those that are not down.
- **Test:** `missing_keys_are_fetched_while_a_storage_node_is_silent`.
