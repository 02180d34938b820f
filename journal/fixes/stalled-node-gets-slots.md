# A stalled node got another stalled node's slots

- **Found by:** independent testing (model-run).
- **Symptom:** a zone with two compute nodes lost its large packets. One lost its slots, and 120 ms later got half of the other's. That claim timed out, and the outage grew from 7.3 to 9.3 s.
- **Cause:** a stall counted against a node only for the replica set on which it was seen.
- **Fix:** a node that has stalled in the last 9 s, on replicas that work, ranks below the others for any takeover.
- **Test:** `stalled_node_gets_no_slots_of_another_although_they_have_other_replicas`.
- **Cost:** if that node is the warm successor and its stall had one link as its cause, the takeover is cold.
