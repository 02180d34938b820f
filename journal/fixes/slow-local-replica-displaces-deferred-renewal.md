# A slow local replica displaced a deferred renewal

**Symptom.** With a local replica 40 ms away and the others 0.2 and 1.2 ms away, a read could wait for the local one, or until the next read arrived. A seeded test of the lease holder found it.

**Cause.** Replicas that had been asked ranked first. The local one is always asked, and the nearer remote one's renewal is deferred, so at the end of that deferral it ranked third and was never asked.

**Fix.** Replicas rank by the time at which their answer is expected. `slow_local_replica_costs_reads_one_round_trip_to_the_other_two` fails without it.
