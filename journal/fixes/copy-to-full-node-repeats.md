# Without room in a zone, slots were copied and discarded without end

- **Found by:** independent testing (model-run).
- **Symptom:** a survivor copied 1.7 to 3.7 GB in 30 s for a lost node of 240 MB, gained almost no slots, and counted as full every few seconds.
- **Cause:** it got all slots at once, whatever its room. A full learner has its changes cancelled and deletes the copies, so the next round gave them to it again.
- **Fix:** storage nodes report their free space. A learner gets what fits in half of it, by the mean slot size of the replicas, and more once that is done. It gets none at 95% of its capacity.
  One that fills up nevertheless is retried with a growing delay. The status names the zone, and an alert fires.
- **Rejected:** one estimate for the whole copy. The replicas' sizes include WAL and garbage, so it would refuse copies that fit.
- **Tests:** `learner_gets_only_the_slots_that_fit`, `learner_that_has_filled_its_disk_is_retried_with_growing_delays`.
- **Cost:** a copy that takes over half of the free space needs several rounds, and the last 5% of a disk are not used for one.
