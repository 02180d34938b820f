# A read of 2 KB locked its slot for over 30 s

Found by independent testing (model-run). `JSON.MGET` named one document 100 times, with a case-insensitive pattern of many `\p{Any}`.

**Cause.** The compiler folds the case of each character of a class, before the limit on the automaton applies. That took a second, and was repeated for each key and path.

**Fix.** A command compiles each pattern once. Its classes are counted before the compilation, against 2^25 steps for the whole command.

**Test.** `regular_expressions_are_compiled_once_for_a_command_and_within_a_limit`

**Cost.** The count is an upper bound, so a command with over 30 Unicode classes in case-insensitive patterns is refused even if they are small.
