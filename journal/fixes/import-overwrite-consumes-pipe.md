# `import --rdb PIPE --overwrite` failed or hung

Found by independent testing (model-run). Standard input gave "RDB data is truncated", and a named pipe no exit.

**Cause.** Only without `--overwrite` did the first pass skip pipes.

**Fix.** It always does.

**Test.** `overwrite_reads_a_pipe_once`
