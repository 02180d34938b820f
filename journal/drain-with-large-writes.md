# A drain during large writes becomes a takeover

- **Found by** independent testing of the promises (model-run).
- **Symptom.** Eight clients SET values of 2 to 20 MiB during drains, and 13 of 128 writes get UNKNOWNOUTCOME (7 of 134 at c671c9f, none
  without drains). No acknowledged write is lost.
- **Cause.** The old owner is fenced about 1 s into the handoff, before its large records have committed.
- **Fix and test.** None has been tried.
