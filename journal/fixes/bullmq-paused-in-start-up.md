# A timeout in its start-up leaves a BullMQ worker stuck

- **Found by** the failover test, which paused the owner 0.35 s after the first job. It now waits for `waitUntilReady` first.
- **Symptom.** The worker reports "Command timed out" for good. Pauses that early left 7 of 20 workers stuck, and later ones none of 480.
- **Cause.** BullMQ keeps the rejected promise of its initialization, and awaits it in a loop that runs no timer and sends nothing.
- **Not fixed.** A paused node cannot answer before the application's `commandTimeout`, and no later reply reaches that loop. Valkey 9.1 gives the same hang.
- **Test.** `failover::bullmq_worker_recovers_from_a_timeout_at_its_start` is expected to fail.
