# Distinct long values had one digest

- **Found by** independent testing (model-run).
- **Symptom.** After a crash, 4 and 15 of 24 redis-py threads had an `RPUSH` of 3 KB applied twice, without an error.
- **Cause.** The [digest](../repeated-writes.md) covered only 1 KiB of each end of an argument, and no script. New writes used up the refusals of other callers' retries.
- **Fix.** It covers whole arguments, and a script's SHA-1.
- **Cost.** Event loop time for each write with a digest: 0.06 µs for a value of 100 bytes, 0.6 µs for 3 KB, 0.2 ms for 1 MiB and 19 ms for 64 MiB (model-run, development build, best of 20). Each `EVAL` also computes one more SHA-1 of its source.
- **Tests.** `different_requests_have_different_digests`, `forms_of_one_request_have_one_digest`.
