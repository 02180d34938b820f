# A slow zone fails more requests than with lease reads

- **Found by:** the comparison with cluster version 4 (model-run): 70,264 timeouts against 5,874.
- **Cause:** a read confirms its owner with another zone. Until the evacuation, all requests for the slow zone's slots therefore hold a connection
  for 40 ms or more, where only writes did. The client's pool is exhausted, and requests time out in its queue.
- **Evidence:** the table has three alternating runs at 3,000 operations per second, on a busy machine. The first slots moved after 1.8 to 2.1 s in every run.
- **Not fixed.** A confirmation inside the zone does not exclude a new owner, and an earlier evacuation would follow spikes.
- **Test:** `slow_zone_delays_no_read_beyond_a_client_timeout`, which is allowed to fail.

| Build | Connections | Timeouts |
|---|---|---|
| Cluster version 4 | 48 | 0, 91, 0 |
| Default | 48 | 1,261, 911, 1,091 |
| `--read-mode lease` | 48 | 12, 0, 0 |
| Default | 480 | 0, 0, 0 |

The zone is now evacuated after about 0.35 s ([slow-zone-agreement.md](../slow-zone-agreement.md)).
