# A leftover `--trust-disk` or `--accept-data-loss` lost a write

- **Found by:** independent testing (model-run).
- **Symptom:** the flag stayed in a unit after one correct use. The disk was later restored from a snapshot while another zone was down, and an acknowledged write was lost.
- **Cause:** both flags applied to every start.
- **Fix:** `--trust-disk` is removed, since `tercet trust-disks` names one process. `--accept-data-loss` takes the name of the disk's last boot. A random ID on the disk would not do, because a snapshot restores it. The name has the boot count, which the controllers record and a restored disk cannot lower.
- **Test:** `leftover_flag_accepts_no_loss_of_a_restored_disk`.
- **Cost:** both are changes of the command line.
