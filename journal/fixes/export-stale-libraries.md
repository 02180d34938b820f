# Export wrote the libraries of a node without controllers

- **Found by** independent testing of the operator's tools (model-run).
- **Symptom.** After an acknowledged `FUNCTION LOAD REPLACE`, a file and a live export had the old code, with status 0.
- **Cause.** The tools took the first node's `FUNCTION DUMP`. `CLIENT FENCE` succeeds even if the node cannot fetch the metadata.
- **Fix.** They wait until all running nodes agree, and otherwise fail. The node that acknowledged a change has it.
- **Test.** `import::partitions::export_waits_until_every_node_has_the_current_libraries`.
