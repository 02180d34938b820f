# redis-rs applied part of a pipeline twice

- **Found by** reading the project's own records, and reproduced by independent testing (model-run).
- **Symptom.** A handoff inside a pipeline made redis-rs send all of it again.
- **Cause.** Its first commands executed, and the rest got MOVED.
- **Fix.** Its requests are forwarded for 0.5 s and until their pipeline ends. fred, which reorders instead, sends no library
  name. Withholding MOVED for every unnamed client would add 50 ms to each of their redirects, so that was not built. GLIDE's
  batches and ioredis's concurrent single commands are reordered after a crash (4 to 9 times in 12 crashes, before and after these
  changes). ioredis retries each command on a random node, and GLIDE's results look the same, so no node sees a pipeline.
- **Tests.** `pipeline_end::redis_rs_pipeline_is_executed_or_redirected_as_a_whole`, and the compatibility test `pipelines`, which
  no longer tolerates duplicates.
