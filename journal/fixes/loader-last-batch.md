# `ReplacementWriter` could drop its last batch

- **Found by:** review of the code (model-run).
- **Cause:** It relied on a call of `flush_batch`.
- **Fix:** Its drop queues the batch.
- **Test:** `drop_queues_the_last_batch`.
- **Cost:** not measured.
