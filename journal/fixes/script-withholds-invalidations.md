# A script withheld all invalidations of its connection

- **Found by** independent testing of clients (model-run).
- **Symptom.** An invalidation for another slot came 3.8 s late, when a script ended.
- **Cause.** The fix for overtaking invalidations deferred every message.
- **Fix.** Only those for slots in which the request has tracked a key are deferred.
- **Tests.** `tracking::script_delays_no_invalidation_for_another_slot`.
