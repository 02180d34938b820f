# An owner whose clocks were frozen served stale reads

- **Found by** reading the assumptions of P2, and reproduced by independent testing of the project's history (model-run).
- **Symptom.** A compute node was paused, its slots moved, and it resumed with the pause missing from all its clocks, as a
  virtual machine can. 20 of 20 GETs returned a value that the successor had overwritten.
- **Cause.** The default read mode trusted the lease by local clocks alone.
- **Failed attempt.** A prototype answered after the first grant of any one replica whose clock agreed that the lease still
  held, which would keep a read within its zone. It passed with the compute node frozen. With that zone's storage node frozen
  too, 20 of 20 GETs were stale in the third round. Nothing inside a zone can reveal a pause of the whole zone, so its latency was not measured.
- **Fix.** `--read-mode quorum` is the default. That mode used to wait before executing, which cost a write two round trips
  and stopped a connection's pipeline. Now a command executes under the ordinary lease, and only a reply or message without a record of
  its own waits for a later renewal. A handoff waits for one more renewal, so that it refuses no read that has executed.
- **Tests.** `takeover::clocks::reply_without_a_record_waits_for_the_replicas`. A test that froze a zone without dropping its packets
  was discarded: it passed without the fix, since the new topology was already in the node's socket.

Independent testing of the fix (model-run) found four gaps, whose tests are in `client_sessions::confirmation`:

| Gap | Fix |
|---|---|
| A watched EXEC that logged nothing got MOVED when its confirmation failed, and ioredis repeated it without WATCH | It gets a null |
| A watched slot other than the transaction's was not confirmed | EXEC waits for that before it executes |
| A script got CLUSTERDOWN after the timeout, and a late renewal still published its message | It gets UNKNOWNOUTCOME |
| The second read of a pipeline waited for other clients' commits | A reply that awaits only a confirmation does not count as a pending commit |
