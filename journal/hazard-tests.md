# A scripted test for each known hazard

Random fault runs seldom reach an interleaving that needs several exact steps. Each hazard below would break a promise, and has a test of its own.

## Fencing, recovery, leases and catch-up

Tests marked * are in `crates/tercet-sim/tests/simulation/recovery.rs`, and the others in
`crates/tercet-log/src/replica/tests/`.

| Hazard | Test |
|---|---|
| A replica takes part in recovery without being fenced | `attachment_implies_fence` |
| Recovery waits for a hung replica | `takeover_does_not_wait_for_hung_replica`* |
| A timeout counts as "absent" | `timeout_moves_long_gap_to_other_peer` |
| Copies of an older epoch's record commit it | `acknowledges_nothing_before_epoch_start` |
| An owner reads before committing in its epoch; a fenced write is taken as failed | `takeover_can_commit_write_whose_owner_was_fenced`* |
| Truncation at the commit LSN; overwriting in place | `truncates_at_divergence_point_and_not_at_commit_lsn` |
| A delayed truncation of the same epoch | `delayed_attachment_of_same_epoch_truncates_nothing` |
| A promise omits buffered appends | `promise_waits_for_fence_and_buffered_appends` |
| Unsynced data is recovered and acknowledged | `recovered_record_is_synced_before_it_is_acknowledged`* |
| Two recoveries see different tails | `later_recovery_does_not_revive_discarded_tail`* |
| A request creates a log | `request_never_creates_log` |
| A replica has an epoch's history without its records | `promise_omits_attached_history_without_records` |
| A commit LSN covers a divergent record | `commit_lsn_of_new_owner_never_covers_divergent_record`, `read_of_new_owner_does_not_commit_discarded_tail`* |
| Back-to-back takeovers skip the first lease | `third_owner_waits_for_lease_of_first` |
| A released lease is renewed | `release_is_irrevocable` |
| A restart forgets a lease | `claimant_waits_for_lease_that_restarted_replica_forgot`* |
| A restart or rollback forgets a fence | `rejects_stale_epoch_after_power_loss`, `rollback_does_not_revoke_fence`* |
| A rolled-back and a lagging replica form a quorum | `undetected_rollback_cannot_outvote_holder_of_committed_write`* |
| A partial snapshot replaces a slot | `keeps_old_state_until_snapshot_is_complete` |
| A witness's hole covers a claimant's adopted record | `witness_keeps_the_record_that_a_claimant_adopted`* |
| A witness depends on its partner after both peers have caught up | `claim_needs_no_earlier_partner_once_the_other_peer_has_caught_up`* |
| A witness forgets its obligation in a restart | `witnessed_record_survives_the_loss_of_the_partner_and_a_restart`* |

## Requests on a compute node

| Interleaving | Test |
|---|---|
| A reply is released before other connections can read the write | `acknowledged_write_is_visible_on_every_connection` |
| An error, a no-op write or an event reveals an uncommitted write | `unconfirmed_write_is_never_reported_as_retryable_or_absent` |
| A key expires at its old deadline while its renewal is uncommitted | `key_outlives_its_old_deadline_while_the_renewal_commits` |
| WATCH misses a write that is uncommitted at WATCH time | `watch_does_not_lose_a_write_that_is_uncommitted_at_watch_time` |
| One command mixes committed and uncommitted versions | `read_across_slots_does_not_see_half_of_a_transaction` |
| A blocking pop times out after its record has an LSN | `blocking_pop_does_not_time_out_while_its_record_commits` |
| A lost slot keeps its waiters or watches | `waiter_is_redirected_when_its_slot_moves`, `watch_fails_if_its_slot_moves_away_and_returns` |
| After `UNKNOWNOUTCOME`, a read misses a write that then commits | `owner_serves_nothing_until_tail_with_unknown_outcome_commits` |
| A recycled WAL segment held a fence, a truncation or an unfolded record | `matches_model_through_crashes_and_io_errors` |
| A key that is not in memory is taken as absent | `evicted_keys_are_never_taken_for_absent` |
| A late fetch or scan overwrites a newer write | `late_replies_never_overwrite_newer_writes`, `flushall_cancels_loads_in_progress` |
| A script's fetch fails after the script has written | `script_whose_fetch_fails_logs_nothing` |
| Undoing a script cancels the load that its retry needs | `undone_script_does_not_cancel_the_load_that_it_needs`, `undone_script_does_not_lose_the_streams_that_it_has_loaded` |
| A script waits for a key of a slot that its node has lost | `script_that_loads_a_large_key_releases_a_lost_slot` |
| A later write of a pipeline overtakes a refused one | `refusal_covers_the_rest_of_a_slow_pipeline` |
