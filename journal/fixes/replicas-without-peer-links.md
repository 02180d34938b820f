# Loads and backups failed while no two replicas reached each other

- **Found by:** an independent review of [confirmed reads](../storage-differing-replica.md) (model-run). The last release did not have it.
- **Symptom:** with only the links between storage nodes cut, large keys got TRYAGAIN, and DBSIZE and backups failed.
- **Cause:** a storage node refuses a stream that no peer confirms, and it asked its peers only directly.
- **Fix:** a reader that gets such a refusal connects to the node and to each peer, and relays the requests for digests. The comparison is unchanged.
  A node uses a relay only if its own link is silent or fails. Cluster version 5 gains the service `DigestRelay`.
- **Failed attempt:** the first relay also passed on a lagging peer's refusal. The node then took itself for the last copy if the other peer had no relay yet,
  and served a replica that differed in 4 of 22 runs. A refusal now ends the relay, which counts as no answer.
- **Rejected:** comparing in each reader, which would repeat the storage node's logic in compute nodes and tools.
- **Tests:** `confirmed_reads_succeed_while_peer_links_are_silent`, `confirmed_reads_succeed_while_peer_connections_are_closed`.
- **Cost:** the first read fails and is repeated, and so is the first after a relay has been unused for 60 s. As in the last release, replicas
  cannot catch up or be repaired until their links return. `/ready` shows that, but the status can be `healthy`.
