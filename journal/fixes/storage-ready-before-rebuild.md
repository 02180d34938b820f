# A replacement node was ready while it held nothing

Found by independent testing (model-run). Replacing storage machines zone by zone, waiting for `/ready`, lost every key.

**Cause.** Readiness counted a down replica only at the node's own address, or once the node was its learner.

**Fix.** Readiness covers every replica of the zone. The node polls them itself, since the controller needs seconds to record one as down. Corrupt slots and a full or stalled disk count too.

**Test.** `replacement_at_new_address_is_not_ready_while_its_zone_lacks_replicas`.

**Cost.** Not measured.
