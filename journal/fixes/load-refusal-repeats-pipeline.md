# An evicted large key made clients repeat or reorder writes

- **Found by** independent testing of clients (model-run).
- **Symptom.** Without any fault, redis-rs repeated 53 writes in 75 pipelines, and ioredis reordered 27 of 80 pairs.
- **Cause.** A command for a key that loads slowly got TRYAGAIN in the middle of a pipeline. redis-rs repeats the whole pipeline, and
  ioredis sends each refused command to a random node.
- **Fix.** These libraries wait for the load, for up to 10 s.
- **Cost.** Their connection's other slots wait too.
- **Not fixed.** In the 10 s after a takeover they still get TRYAGAIN, because a takeover must not delay other slots.
- **Test.** `loading_keys::libraries_that_mishandle_tryagain_wait_for_a_load`.
