# A warm takeover took 11 s with 30% of the players online

- **Found by:** a variant of the `population` benchmark.
- **Symptom:** the successors lacked most large keys although they had free memory. With 16 GiB, they omitted some even with 10% online, and held nothing once the node's own keys in use filled it.
- **Cause:** the lists were limited to 14% of the data. The default `--max-memory` was 43% of the memory. All of a node's own keys in use preceded all followed keys.
- **Fix:** only use and memory [limit the hot set](../hot-set-size.md), `--max-memory` is [54%](../memory-plan.md#the-overcommit-permits-reserve-their-memory), and small followed keys precede the node's own of medium size.
- **Tests:** `successor_holds_all_keys_in_use_by_default`, `node_of_16_gib_holds_two_shares_of_4_gb_of_hot_keys`, `small_followed_keys_precede_own_keys_only_of_medium_size`, `node_in_a_memory_cgroup_survives_a_takeover_beside_large_commands`.
- **Cost:** 12 to 19% more resident memory on compute nodes with `game`.
