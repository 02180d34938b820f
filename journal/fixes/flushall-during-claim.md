# `flushall_cancels_loading` failed once under load

- **Found by:** a run of the test suite.
- **How it showed:** FLUSHALL got an error other than `TRYAGAIN`, which the test did not print.
- **Cause:** the test waited for the claim of one slot only. The log shows that half of the slots were served 89 ms
  later. At an unclaimed slot, FLUSHALL answers `ERR the command did not reach every slot`. That is correct: it has
  cleared earlier slots, and `TRYAGAIN` promises no effect.
- **Fix:** the test first waits until the controller reports all slots as served, and then checks that loading is unfinished.
- **Test:** with one slot's claim delayed by 1 s, the old test failed 3 of 3 runs with that error, and the new one none.
- **Failed attempts:** 60 plain reruns did not reproduce it. A compute node's `/ready` does not wait for its claims after a restart.
- **Cost:** none.
