# Other nodes ran a function after its replacement was acknowledged

- **Found by:** independent testing of commands (model-run).
- **Symptom:** 30% of the calls on another node ran the old code.
- **Cause:** the reply did not wait for the topology to reach the other nodes.
- **Fix:** from cluster version 5, the node asks each peer that is up to confirm the change.
- **Test:** `replaced_function_is_in_effect_on_every_node_once_it_is_acknowledged`.
- **Notes:** the first version only waited, so a peer that was cut off from the controllers made every change fail. Such
  a peer now gets the libraries directly.
