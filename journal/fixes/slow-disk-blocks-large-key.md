# One zone's slow disk blocked commands on an evicted large key

- **Found by:** independent testing of the core (model-run).
- **How it showed:** with 300 ms per disk operation in the owner's zone, RPUSH to a list of 10 MB got TRYAGAIN for 24 s.
- **Cause:** streams chose a replica by the round trip of leases, which need no disk, and stayed with it while it reported progress.
- **Fix:** a response says if the stream's last three disk reads each took 50 ms. If no other replica of the slot has said so in the last 10 s, a first attempt starts over on another, and new streams avoid that one. The first RPUSH then took 1.2 s, and later ones under 0.1 s.
- **Rejected:** judging a stream by its rate. It is also low while the replica folds a long log or serves other streams, and a restart would then lengthen a takeover.
- **Test:** `large_key_is_loaded_from_another_replica_if_the_nearest_disk_is_slow`.
