# A restore refused elements that the cluster had stored

- **Found by:** independent testing (model-run).
- **Symptom:** a restore and an RDB import failed with "a request exceeds the limit" at a list element after `RENAME`, a member with a long score, a stream entry and a document with a long name. `--verify` failed at a value above the limit of a reply.
- **Cause:** an element's command can be longer than the request that stored it. A script or `SORT ... STORE` stores one without any such request.
- **Fix:** the loader pushes a request above the node's limit to a list, and `EXECPARTS` executes it in the batch's transaction. `--verify`, and an import's commands across slots, read a large value from the storage nodes.
- **Test:** `elements_above_the_request_limit_are_restored_and_imported`, `execparts_executes_only_a_permitted_write_of_its_slot`, `verify_compares_a_value_that_exceeds_a_reply`.
- **Cost:** one command, from cluster version 7. Such an element is logged twice, and costs one refused request. `--verify` reads the whole slot for each such value.

## Options that were not built

| Option | Why not |
|---|---|
| A margin on the request limit | Clients can fill the margin too. Granted to the loader alone, it still misses what a script stores |
| A script that reads the parts | A script's memory has the same limit as a request |
| No limit for the loader's connections | The memory plan relies on that limit. A list counts as keys, which the node can evict and reserve |
| Effects in parts, as for a standby | They bypass the checks of ACLs and types, and a live import has only commands |
| `--verify` with `GETRANGE`, `HSCAN` and so on | It needs code for each type, and fails at one large element |

## What remains

The tools name each key in requests of their own, so they fail at a key whose name alone fills a request. `EXECPARTS` takes at most 4,194,304 arguments, since an event loop parses them.
A document that an earlier release let exceed 64 MiB is still refused.
