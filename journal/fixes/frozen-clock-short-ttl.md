# A write after a pause with stopped clocks got an early deadline

- **Found by:** independent testing of the core (model-run).
- **How it showed:** an owner that kept its slots through a 15 s pause acknowledged `SET EX 10`, and the key was gone at once. `restore --time` included writes from after that time.
- **Cause:** only a renewal reveals such a pause, and a write executes before one.
- **First fix:** the reply to a write with a relative TTL waits for a renewal, which overlaps its commit. If the storage nodes' time is then over 1 s ahead of the time that was used, the reply is `UNKNOWNOUTCOME`. Independent testing found that offload threads skipped this check. The write still took effect.
- **Second fix:** after 1 s without a renewal, a replica holds the owner's append messages until a renewal echoes a later grant. If that grant shows the owner a jump, it sends `ClockJump` first, and the replica closes the connection unread. Before any append connection, the owner reads that replica's clock, and ends the epoch of each claim that has uncommitted records from before a jump of the median. A command that is still executing is undone. This needs cluster version 5.
- **Rejected:** executing only after a renewal adds a serial round trip to every write, since each has a timestamp. Closing the connections after every silence would answer writes with CLUSTERDOWN after an ordinary pause.
- **Fixed later:** [a replica whose clocks stopped too](frozen-zone-short-ttl.md).
- **Tests:** `ttl_from_a_stopped_clock_is_withdrawn`, `offloaded_ttl_from_a_stopped_clock_is_withdrawn`, `restore_omits_a_later_write_of_an_owner_whose_clocks_had_stopped`.
- **Cost:** writes with a TTL cause lease renewals, as reads do. An append connection opens one round trip later, or 0.5 s later if the lease connection fails. After such a pause the slots were served again within 0.9 s; without controllers they stay unavailable.
