# Requests executed long after their client had disconnected

- **Found by:** independent testing of clients, histories and earlier defects (model-run).
- **Symptom:** a closed connection popped a job, and abandoned writes replaced acknowledged ones.
- **Cause:** only a read noticed a disconnection, and several waits do not read. A tunnel ended only on a kill.
- **Fix:** the hangup comes from `EPOLLRDHUP`. It ends a tunnel, a wait for a handoff, and a wait for commits of over 150 ms. A
  blocked connection is read up to `--max-request-buffer`, because the hangup arrives after all input.
- **Test:** `client_sessions/disconnection.rs`. The wait for a handoff has no test there.
- **Cost:** a half-closed connection is not forwarded. Speed was not measured.
