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
| The checkers | One write for each pipeline, and correct clocks | `tercet-chaos` splits a quarter of its pipelines. `listings_follow_storage_time_despite_wrong_clocks` has two compute nodes 2 h off. Its first version failed on a key listed 1 ms after its deadline. That was no bug: a corrected clock lags by the age of a lease grant on purpose, so this run now allows 1 ms early and a lease duration late |
| Event loop time of DUMP in a script | The case was removed | Restored |
| `interruptions` | The lagging replica was restarted with a higher catch-up rate | Restored, since a catch-up now ends at any write rate |
| `many_arguments` | The bound of 20 ns per argument became a ratio | Both. Nine runs on a busy machine took 5 to 11 ns |
| Drains in `capacity` | TRYAGAIN was accepted | It is an error, also in `scale_out` |
| `client_memory` | A large GET behind 200 stalled clients may get OOM and be repeated | Restored, with all three kinds of request on one node again, since [the cause is fixed](fixes/reply-behind-stalled-clients.md) |
