# The chart's drain job moved slots to pods that Helm then deleted

- **Found by:** independent testing (model-run).
- **Symptom:** surplus storage pods that started during the job got two replicas of half the slots, which were unavailable after the upgrade.
- **Cause:** the job looked each pod up once, and skipped those that had not registered.
- **Fix:** it repeats until a pass finds no new node, and gives each surplus pod that does not run an invalid image. A pod that has not been created is skipped: the first version waited for it, and a tester showed that a quota then stops the job. Waiting for pending pods would likewise prevent the usual rollback of a scale-out that lacks machines. Scaling the StatefulSet in the job would conflict with Helm's ownership of that field.
- **Test:** the last step of `cargo xtask chart`.
- **Cost:** the job's role may patch pods.
