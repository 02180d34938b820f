# A witness log filled its disk, and no node could take the slots over

- **Found by:** independent testing (model-run), in a preload of 2 TB.
- **Symptom:** two replicas of 205 slots each had 10.8 GB of witness log on a 25 GB disk. Writes got `DISKFULL`. When the owner then lost its lease, the slots had no owner until one disk was enlarged.
- **Cause:** a witness acknowledges at the speed of one sequential log, so a bulk load saw no lag and outran the catch-up. The witness log is removed only after the slots' own logs have its
  records, and could take the space that this needs. A full replica then refused to witness even a claim's one small record.
- **Fix:** a bulk load gets only its least rate while a replica is a witness. The disk counts as full once the witness log has a third of the free space, which leaves room for its records and
  for a gap of that size. A full replica witnesses epoch starts and deletes, and other records when the owner asks for them, as it does for writes that were in flight.
- **Limit:** a gap that is larger than the rest of the disk still needs more space.
- **Test:** `witness_leaves_space_for_its_own_catch_up_and_for_a_takeover`, `full_disk_witnesses_the_start_of_a_claim`, `bulk_load_waits_for_a_witness_until_its_own_log_has_the_records`.
- **Cost:** with one zone down and another one lagging, `DISKFULL` comes after a third of the former volume, but it ends without an operator.
