# The replica port listened beyond loopback without credentials

- **Found by:** independent testing of assumptions (model-run).
- **Symptom:** `--replica-listen 0.0.0.0:PORT` served commands without AUTH.
- **Cause:** the flag skipped `check_listen_address`.
- **Fix:** the node checks it before binding, and exits.
- **Test:** `replica_port_beyond_loopback_needs_credentials`.
- **Cost:** Not measured.
