# The chart's drain job missed a pod that was just starting

- **Found by:** CI, where `cargo xtask chart` failed after 218 s instead of passing in 95 s. It recurred in 1 of 16 runs, after 215 s.
- **Symptom:** a surplus storage pod started while the job ran, got slots, and was deleted without a drain. Its slots had two replicas for the replacement delay of 120 s, and the status named it as down.
- **Cause:** the job took a pod as blocked once it had patched the image. A kubelet that is already creating the container still starts the old one. The test's kubelet ignored images, and hit that window by chance.
- **Fix:** a pod counts as blocked only if it has no machine, or its kubelet has reported the invalid image. The job reads the cluster's status after that, and drains the pod if it has registered.
  Waiting only for `InvalidImageName` would stop at a pod whose volume cannot be mounted, so the image in the container's status counts too.
- **Wrong guess:** that 218 s was one timeout of 180 s in the first upgrade. About 70 installs and 90 rolling restarts, some with paused nodes, showed no hang.
- **Test:** the last step of `cargo xtask chart` starts one pod just after the patch, keeps one in creation, and leaves one unschedulable. It failed in both runs with the old script.
  It also no longer assumes which pod gets a free volume.
- **Cost:** one more pass. An unregistered surplus pod on an unreachable machine stops the job until that pod or machine is deleted.
