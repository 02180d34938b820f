# A process with a duplicate address displaced the established node

Recorded earlier, and repeated by independent testing (model-run). After a pause of 0.7 s or a leader change, a misconfigured process was admitted, and the established node exited.

**Cause.** The leader took a momentary absence of reports for an ended process.

**Fix.** Another disk at a storage node's address, or its disk at another address, waits until that node is recorded as down. In its first 2 s, a leader
holds a compute registration unless the storage nodes have seen the previous process exit.

**Test.** `duplicate_address_waits_for_process_that_may_be_running`.

**Cost.** An empty disk at the old address registers 1.3 s later, and a compute node up to 2 s later after a restart of the whole cluster.
