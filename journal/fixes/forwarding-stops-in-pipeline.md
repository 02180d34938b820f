# Forwarding stopped in the middle of a pipeline

- **Found by** independent testing of clients (model-run).
- **Symptom.** ioredis 5 got MOVED with 32 of 100 writes applied. A Jedis connection that had one MOVED was never forwarded again.
  After a forwarded BUSY, the rest of the pipeline got TRYAGAIN.
- **Cause.** The periodic redirect hit any chunk of input, each MOVED renewed the second without forwarding, and the owner's error
  was replaced.
- **Fix.** Once a request is forwarded, a redirect waits for the pipeline's end. The second is not renewed, and the owner's error
  is repeated.
- **Tests.** `pipeline_end::later_segment_of_a_forwarded_pipeline_is_not_redirected`,
  `pipelines_are_forwarded_again_after_a_redirect`, `refusal_from_the_owner_covers_the_pipeline_with_the_same_error`.
