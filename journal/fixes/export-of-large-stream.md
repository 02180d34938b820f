# A live export failed for a stream over 512 MiB

- **Found by:** exporting the largest value of each type to Valkey (model-run).
- **Symptom:** the target reset each connection, and the export failed after 60 s.
- **Cause:** a stream was one RESTORE, whose payload exceeded the target's limit on an argument.
- **Fix:** a stream over 480 MiB is written by XADD. An entry of 512 MiB then reached Valkey.
- **Test:** `large_stream_is_written_by_entries` in `tercet-export`.
- **Cost:** such a stream loses its consumers' idle times.
