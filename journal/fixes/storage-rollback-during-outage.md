# A rolled-back disk voted while another zone was down

Found by independent testing (model-run). One inverted bit in the last WAL frame lost an acknowledged write.

**Cause.** An unverified replica trusted itself whenever a peer was recorded as down.

**Fix.** That now needs a matching mark in `/dev/shm`, or `--trust-disk`. The simulator no longer excludes this pair of faults. After a reboot during another zone's outage, slots without a running owner wait. Each batch makes one more write, to tmpfs.

**Test.** `undetected_rollback_during_zone_outage_refuses_service`.

**Cost.** Not measured.
