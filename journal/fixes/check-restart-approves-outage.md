# `check-restart` approved restarts that caused an outage

- **Found by:** independent testing (model-run).
- **Symptom:** it succeeded beside a full disk, so that the restart of another zone's node gave `DISKFULL`. It also succeeded for up to 1.2 s after a storage node or controller had exited, so a loop of restarts went on to the next zone.
- **Cause:** the condition ignored full, blocked and disputed disks. The status rests on reports that stay current for about a second.
- **Fix:** it includes those three, and must hold twice, 1.5 s apart.
- **Tests:** `restart_is_not_safe_beside_a_faulty_disk`, `restart_check_fails_while_a_controller_or_storage_node_is_down`.
- **Cost:** a successful check takes 1.5 s.
