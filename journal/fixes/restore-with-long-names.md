# A restore ran out of memory at a small value with long names

- **Found by:** independent testing (model-run).
- **Symptom:** a stream of 3.6 MB with 20,000 pending entries and names of 4,096 bytes got `OOM` on a node of 1 GiB. A set of small members with such a key had the same defect.
- **Cause:** the log repeats the names for each change, and the node reserves memory for them. The loader sized its commands and batches by their requests alone.
- **Fix:** repeated names count towards the size of a stream and of a part. A batch whose reservation is refused is divided.
- **Test:** `small_values_with_long_names_are_restored_and_imported`.
- **Cost:** a stream with over 32 MiB of repeated names is rebuilt by commands, so its consumers' idle times restart.
