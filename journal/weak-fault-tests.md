# Tests that passed without their safeguard

Found by a review of the project's records (model-run).

| Test | Weakness | Now |
|---|---|---|
| `power-loss` | A loop device has no volatile cache, so it passed without the WAL's sync | `wal_is_written_synchronously` reads the open flags of a real process |
| `pause-compute` | The resumed node finds its fence in a socket before it reads | `owner_with_an_expired_lease_answers_no_read_in_lease_mode` and `reply_without_a_record_waits_for_the_replicas` |
| `rebuild-in-partition` | The rebuild ends before the limit | `replaces_owner_whose_quorum_includes_rebuilding_replica` |
| Loading before the commit LSN is published | Listed as unforced | `reports_commit_lsn_before_recovery` already fixes the order, and one thread publishes both events |
| Other slots in a takeover | Its timeout was longer than its run | A 2 s timeout, and a variant whose takeover lasts longer than that |
| `Unavailable` | One acknowledged write ended a gap | An owner that keeps returning errors is a violation too |
| `promises` | One random sequence | Every sequence, with a fixed seed. No failure led to the choice of the seed |
| The checkers | One write for each pipeline, and correct clocks | `tercet-chaos` splits a quarter of its pipelines. A `listing` run with two compute nodes 2 h off was withdrawn: it listed a key 1 ms after its deadline. A corrected clock is late by up to a round trip on purpose, and that checker allows no error. Wrong clocks have only the tests in `takeover::clocks` |
| Event loop time of DUMP in a script | The case was removed | Restored |
