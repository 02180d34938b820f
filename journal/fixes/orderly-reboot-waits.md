# An orderly reboot of a storage node can need an operator (open)

- **Found by:** independent testing (model-run).
- **Symptom:** a storage node is rebooted, or gets a new pod, while another one is down. Slots without a running owner wait for `tercet trust-disks`.
- **Cause:** the only evidence that its disk is current is in `/dev/shm`.
- **Attempt:** b64fa736 and 1307d251. At SIGTERM the node stopped all replies, and stored its last mark in the controllers' metadata. A disk with that boot count and at least those positions then voted at once.
- **Result:** reverted, because a tester lost acknowledged writes with it in two ways. Both give `TRYAGAIN` and then the right value without it.

| Trigger | Why the mark was wrong | Could it be repaired? |
|---|---|---|
| A copy of the disk stalls between its two registrations, while the original starts, acknowledges writes and crashes | Both found the mark valid, and chose the same boot count | Yes: the start must consume the mark in one commit of the controllers |
| The disk and all controllers are restored from snapshots that were taken after the SIGTERM | The restored controllers have the mark again, and no epoch has changed | Not by the controllers. It would turn "the keys survive the loss of the controllers' disks" into an assumption |
