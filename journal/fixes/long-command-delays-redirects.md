# A long command kept its slot's clients on the former owner

- **Found by** independent testing (model-run).
- **Symptom.** After a handoff or takeover, waiting and blocked commands, sharded subscribers and client-side caches learned of it only when the command ended.
- **Cause.** The slot stopped being served, and its observers were notified, under the lock that the command held.
- **Fix.** If a slot's removal has waited for 100 ms, a flag outside the lock ends its service. All connections are woken and all caches invalidated.
- **First attempt.** It missed an owner that gets the new topology before the fence, and so waits for the command in a drain. The takeover test showed that.
- **Tests.** `pipeline_end::handoff_is_reported_during_a_long_command`, `takeover_is_reported_during_a_long_command`.
