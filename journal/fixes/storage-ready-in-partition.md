# A partitioned storage node was ready

Found by independent testing of the control plane (model-run). After 15 s of a zone partition, `/ready` was 200 on a node that lacked all writes since.

**Cause.** Its topology was outdated, and a slot counts as lagging only while its owner is attached.

**Fix.** `/ready` fails if a running owner of the node's slots has not renewed for 3 s, or no peer answers. It does not depend on the controllers.

**Test.** `node_that_hears_from_no_other_zone_is_not_ready`.
