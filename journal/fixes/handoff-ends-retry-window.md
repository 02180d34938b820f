# A restart or a planned move ended the retry window

- **Found by** independent testing (model-run).
- **Symptom.** After a crash and systemd's restart 1 s later, redis-py applied transactions twice. A GLIDE batch executed 2 s after its timeout, behind later writes.
- **Cause.** A handoff cleared the time of the takeover, so that a planned move would cause no error, and the restarted process had never seen it. The seeded test skipped such handoffs, and the test with real libraries restarted late.
  GLIDE keeps a batch that it could not write, and sends it to the same address once it has reconnected.
- **Fix.** A handoff ends only the open-ended suspicion of old maps. A process whose predecessor has failed opens a window for its preferred slots. In its first 3 s it refuses all writes of GLIDE, instead of redirecting them.
- **Cost.** That window counts from the restart, which is later than the takeover.
- **Not fixed.** Only the owner knows of a storage outage, so a handoff within seconds of one still ends that window.
- **Tests.** `window_continues_on_a_restarted_node`, `planned_move_after_a_takeover_refuses_writes_only_until_the_window_ends`, `writes_keep_their_order_through_crashes_with_prompt_restarts`.
