# Restarts and removals on Kubernetes

**Problem.** The raw manifests had one storage count for all zones, so lowering it deleted all three replicas of some slots at once. A rollout of the
compute Deployments stopped every pod within seconds, since a terminating pod does not count as unavailable. Storage and controller pods had to be deleted by hand.

## Pacing

| Option | Verdict |
|---|---|
| `RollingUpdate` of each zone's StatefulSet | The three do not wait for each other. With it, the client of `cargo xtask chart` got errors |
| One StatefulSet for all zones | Cannot tie an ordinal to a zone |
| A lock in `preStop` | The grace period ends the wait with a kill, so the timeout is unsafe |
| `minReadySeconds` | A timer in place of the end of a handoff |
| An operator with a custom resource | Also covers `kubectl scale`, but is a second product to install |
| **Hook jobs that evict one pod at a time** | Chosen. The job keeps no state: it compares each pod's hash with its workload's |

Compute pods belong to bare ReplicaSets. A Deployment has no `OnDelete`, and a StatefulSet does not replace the pod of a lost machine.
An evicted pod's replacement starts at once, and takes over its share.

The job's rule is that every pod is ready and `tercet check-restart` succeeds. It does not wait for `healthy`, which an expiring certificate would prevent.
That rule alone would deadlock after a faulty upgrade, so the job also replaces an outdated pod that is not running, or is the only unready one.

## Removal

A `preStop` drain cannot tell a removal from a restart, and has the same unsafe timeout. The drain is therefore a hook before the upgrade, whose failure leaves the counts unchanged.
A storage node stays drained across restarts, so a pod that returned within 10 minutes would never get slots. The hook labels the claims that it drains, and cancels only those drains.

## Testing

A control plane alone would have run neither job. A kubelet needs a container runtime and an image. The test therefore has a stand-in of 200 lines that runs each pod's
command in a network namespace, with the pod's service account. It takes about 60 s. It failed, as it should, without the drain and with `RollingUpdate`.

Run once with the same stand-in, under load and without a client error: the step from the manifests and binary of 40fbccf1, the return to that binary, `helm rollback`,
and an upgrade that kept a count which the autoscaler's target had been given.
