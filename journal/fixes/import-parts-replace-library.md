# The parts of an import accepted different versions of a function library

Found by independent testing (model-run). All parts exited with 0, and the last one's version stayed.

**Cause.** Each part used `FUNCTION LOAD REPLACE`, and compared only its own files.

**Fix.** Without `--overwrite`, a part loads without `REPLACE`, and accepts a refusal only if the cluster has the same code. The cluster decides, so one of two concurrent parts fails.

**Test.** `part_is_refused_if_another_has_a_different_version_of_its_library`
