# A rolled-back controller lost committed changes while another was down

- **Found by:** independent testing of the project's recorded defects (model-run).
- **How it showed:** a deleted user returned, and a replica change was undone.
- **Cause:** after 1.5 s a controller with any log joined with one peer.
- **Fix:** that now needs a copy of its last vote and log ID in `/dev/shm`, written before each acknowledgement, or `--trust-disk`.
- **Test:** `rolled_back_disk_does_not_vote_while_second_controller_is_down`.
- **Cost:** after a reboot while another controller is down, there is no leader until that one returns or an operator intervenes.
