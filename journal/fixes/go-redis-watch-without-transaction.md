# go-redis's `Watch` succeeded although its transaction never ran

- **Found by:** independent testing with go-redis 9.17.2 (model-run).
- **Symptom:** a node crashed and restarted 3.4 s later. `Watch` returned no error for 12 of 12 clients in each of two runs, and for none without the restart.
- **Cause:** the library dials the failed node three times without reloading its map, and the restarted node answers the fourth attempt with `MOVED`. Following that clears the error, and no attempt is left.
- **Not fixed, and not attempted.** A restarted node could close a go-redis connection whose first command is a `WATCH` for another node's slot. The project has no Go driver to check that with, so there is no test either.
- **Remedy:** let the callback set a flag.
