# A cut-over accepted a standalone primary that Sentinel had deposed

- **Found by** independent testing of the operator's tools (model-run).
- **Cause.** Only a cluster's primaries were asked for confirmation. A standalone primary counted as one of one.
- **Fix.** The tools remember its replicas, and each must still have the primary's replication ID. They do not switch to a promoted
  replica, since an operator may have detached it on purpose.
- **Test.** `import::source_failures::refuses_the_cut_over_from_a_standalone_primary_whose_replica_was_promoted`.
