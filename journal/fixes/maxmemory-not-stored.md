# CONFIG SET maxmemory stored nothing

- **Found by:** independent testing of the control plane (model-run).
- **Symptom:** the other nodes kept their limits if the value equalled the replying node's own.
- **Cause:** a value equal to the local one was skipped.
- **Fix:** only immutable parameters are skipped.
- **Test:** `maxmemory_is_stored_although_it_equals_the_limit_of_the_replying_node`.
