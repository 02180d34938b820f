# Processes of an earlier cluster joined its replacement

- **Found by:** independent testing of the controllers and of backups (model-run).
- **How it showed:** after a rebuild at the same addresses, an old compute node fenced slots and truncated acknowledged writes, an old controller won an election, and a running backup archived the new cluster under the old ID.
- **Cause:** only controller sessions compared the cluster ID. Other services identified a peer by address and node ID.
- **Fix:** the preamble of every connection has the ID. A controller takes it from its log once the first `CreateCluster` is known to be committed (the applied state is empty after a restart without a snapshot), or else from its peers. Commands exit on `WrongCluster`; nodes do not, because controllers that start without their disks would stop them all.
- **Test:** `cluster_identity` in the controller tests, and `rejects_callers_of_another_cluster`.
- **Cost:** up to 10 bytes for each connection. Until the upgrade is finalized, a peer without an ID is accepted.
