# The failover test once left BullMQ stuck

The owner was paused 0.35 s after the first job, and the worker reported "Command timed out" for good. Pauses that early left 7 of 20 workers stuck
at 342a82c, and later ones none of 480. The test now waits for `waitUntilReady` before its first job.
