# A node deleted slots for a rolled-back controller

Found by independent testing (model-run). Half of all keys were lost, with intact storage disks.

**Cause.** A starting node dropped every slot that its first topology did not give it.

**Fix.** It refuses to start if it has promised an epoch that the topology lacks. This is a second defence only: it misses controllers that have already issued higher epochs.

**Test.** `topology_older_than_the_disk_is_refused`.

**Cost.** Not measured.
