# A restart of the archiver left times that could not be restored

- **Found by:** independent testing of earlier defects (model-run).
- **How it showed:** after SIGTERM and a new start 3 s later, `--time` in between was refused.
- **Cause:** a new command never continued the previous backup.
- **Fix:** a command that stops leaves a checkpoint and gives up its reservation. The next one appends to that backup until its own snapshot has ended.
- **Not fixed:** after a crash the old writer cannot be told from a paused one, whose late manifest would replace the successor's. A pause that outlasts the retained log also leaves a gap. Both are refused clearly.
- **Test:** `restart_leaves_no_gap`.
