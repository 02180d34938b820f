# A second process could report a missing file instead of the lock

`second_process_cannot_open_data_directory` failed once in 45 runs. Its message was not kept, so this cause is from reading.

**Cause.** A process makes the directory's files private before it takes the lock, and failed if the running node removed one meanwhile.

**Fix.** It skips such a file.

**Test.** `ignores_files_that_a_running_node_removes`.
