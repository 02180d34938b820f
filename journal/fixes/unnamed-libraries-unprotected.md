# Libraries without a name lacked the protections of their named form

- **Found by** independent testing (model-run).
- **Symptom.** One crash repeated and reordered the writes of iovalkey and ioredis 5.4. In a drain, ioredis 6 with `disableClientInfo` executed the writes of a transaction whose condition was false.
- **Cause.** The profiles of the unnamed forms started from that of an unknown tool, and gained only what a test had needed. ioredis 6 starts with `hello`, and was taken for go-redis.
- **Fix.** Each starts from its named profile, and drops only the self-redirect, which depends on the version. `hello` followed by `info` is ioredis 6. The connections on which ioredis asks for the map send no `info`, and are recognized by their name.
- **Cost.** Those clients now get the errors of a retry window, and so does a tool that starts with `info` in lower case.
- **Not covered.** ioredis 5 without a name and with `enableReadyCheck: false` sends nothing that identifies it.
- **Tests.** `ioredis_without_a_name_has_a_window`, and `unnamed_ioredis`, `unnamed_ioredis_6` and `unnamed_go_redis` in the seeded test.
